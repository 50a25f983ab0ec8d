"""The real log, governor and commands, over shards whose sizes the test sets."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

from msgspec.structs import replace

from cairn.accounts.pool import members_holdings
from cairn.cluster import directory
from cairn.cluster.deployment.home import Charter
from cairn.cluster.levels import NEWEST_LEVEL, encode_level
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.cluster.settings import Settings
from cairn.node import changes
from cairn.rooms.compaction.surveying import stored_layers
from cairn.services.budget import governor, loss, meter
from cairn.services.budget.declaring import Declarer
from cairn.services.budget.owned import Rows, Survey
from cairn.storage.log import Change, read_key
from cairn.storage.logs.embedded import EmbeddedLog

MB = 10**6


def node_named(name, is_storage=True):
    return NodeEntry(name, f"{name}.test", 7400, 8008, 8448, is_storage)


class Process:
    """Stands for a front, its `Cluster` and its `Access`. It hears of changes only when told to."""

    def __init__(self, scripted, node="a", settings=None):
        self._scripted, self.log, self.charter = scripted, scripted.log, scripted.charter
        self.node, self.settings, self.view = node, Settings(settings or {}), directory.View()
        self.cluster = self.access = self
        self.level = NEWEST_LEVEL
        self.home = SimpleNamespace(read_charter=lambda: self.charter, nodes=scripted.path)
        self.tasks = SimpleNamespace(repeat=lambda *_: None)
        self.meter, self.budget_bytes = meter.Meter.of(self), self.charter.budget_bytes
        self._governor = governor.Governor(self)

    def service(self, kind):
        return self

    def is_in_charge(self):
        return True

    async def look(self):
        self.view = directory.parse_view((await self.log.read([directory.VIEW_SPAN]))[0])

    async def catch_up(self):
        await self.remember(directory.decode(await read_key(self.log, ROSTER_KEY), type=Roster), 0)

    async def remember(self, roster, _):
        self.charter = replace(self.charter, roster=roster)

    async def call_all(self, operation, *_):
        await asyncio.sleep(0)
        if operation is members_holdings:
            return []
        size = self._scripted.message_bytes
        if operation is stored_layers:
            return [{"messages": SimpleNamespace(sealed=size, hot=0)}]
        return [Survey(sealed_bytes=size, rows=Rows(2 * MB, MB))]

    async def tick(self):
        await self._governor._govern()

    async def declare(self):
        await self.look()
        await self.catch_up()
        await Declarer(self)._declare()
        await self.look()

    async def settle(self):
        """Run until the governor has nothing more to do."""
        before = None
        while before != (before := (self.view, self._scripted.message_bytes)):
            await self.declare()
            await self.tick()
            await self.look()


class ScriptedCluster:
    def __init__(self, path, names, budget_bytes):
        self.path, self.log, self.message_bytes = path, EmbeddedLog(path / "log", 1 << 30), 0
        self.charter = Charter(
            **dict.fromkeys(("cluster_id", "server_name", "engine"), "sqlite"),
            shard_count=1,
            budget_bytes=budget_bytes,
            roster=Roster(1, [node_named(name) for name in names]),
            has_etcd=True,
            is_local=True,
            is_standby=False,
            founders=[],
        )
        self.front, self.disks = Process(self), {}

    async def put(self, rows):
        await self.log.commit([Change(put=list(rows.items()))])

    async def fill(self, part):
        """Have history take that part of its room."""
        await self.front.settle()
        gauge = self.front.meter.gauge()
        more = part * gauge.room() - gauge.lasting()
        self.message_bytes += int(more / self.front.meter.parity_cost())
        return self.message_bytes


@asynccontextmanager
async def scripted_cluster(path, monkeypatch, names="abcd", budget_bytes=2000 * MB):
    cluster = ScriptedCluster(path, names, budget_bytes)

    async def nothing(*_):
        pass

    async def gather_reports(access):
        nodes = access.charter.roster.nodes
        return {node.name: SimpleNamespace(disk=cluster.disks.get(node.name, {})) for node in nodes}

    async def weigh_rooms(front, reading):
        await reading.survey()
        excess = reading.gauge().excess() / reading.parity_cost()
        idle = {"frozen": set, "nearly_frozen": set, "excused": int, "spared": 0}
        return [], SimpleNamespace(cut=lambda: excess, **idle)

    async def cut_history(front, size):
        cluster.message_bytes = max(0, cluster.message_bytes - int(size))
        return True

    @asynccontextmanager
    async def measured(access):
        await access.catch_up()
        await access.look()
        await access.meter.survey()
        yield access.meter

    monkeypatch.setattr(directory.View, "is_settled", lambda _: True)
    monkeypatch.setattr(governor.Governor, "_is_survey_due", lambda _: True)
    monkeypatch.setattr(governor.Governor, "_is_weighing_due", lambda *_: True)
    monkeypatch.setattr(governor, "weigh_rooms", weigh_rooms)
    monkeypatch.setattr(governor, "cut_history", cut_history)
    monkeypatch.setattr(governor, "save_nearly_frozen", nothing)
    monkeypatch.setattr(loss, "measured", measured)
    for module in changes, meter:
        monkeypatch.setattr(module, "gather_reports", gather_reports)
    for name in "await_departure", "_await_quorum_without", "_erase":
        monkeypatch.setattr(changes, name, nothing)
    monkeypatch.setattr(changes, "revoking", lambda home, roster, names: roster)
    await cluster.put(
        {
            ROSTER_KEY: directory.encode(cluster.charter.roster),
            directory.BUDGET_KEY: b"%d" % budget_bytes,
            directory.LEVEL_KEY: encode_level(NEWEST_LEVEL),
            directory.DIVIDED_KEY: b"1",
        }
    )
    try:
        yield cluster
    finally:
        await cluster.log.close()
