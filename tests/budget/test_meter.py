"""The governor, over scripted nodes and shards."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from cairn.cluster.budget.pacing import Lane
from cairn.cluster.deployment.allowances import log_reserve
from cairn.cluster.deployment.reports import Absences
from cairn.cluster.directory import DIVIDED_KEY, View
from cairn.cluster.roster import Roster
from cairn.cluster.settings import Settings
from cairn.protocol.errors import MatrixError
from cairn.services.budget import freeing, governor, meter
from cairn.services.budget.declaring import own_shares
from cairn.services.budget.owned import Rows, Survey
from tests.budget.scripted_cluster import node_named

GB = 10**9
DEFAULTS = own_shares(Settings({}))


class Charter(msgspec.Struct):
    budget_bytes: int
    roster: object
    has_etcd: bool = True
    engine: str = "rocksdb"
    shard_count: int = 1


class Log:
    rows = None

    async def commit(self, changes):
        self.rows = changes[0].put

    async def read(self, spans):
        return [self.rows or []]


@pytest.fixture
def cluster(monkeypatch):
    """Three nodes with 45 GB of lasting data, a little under what 100 GB has room for."""
    reports = {name: report(vault=12, engines=3) for name in ("n1", "n2", "n3")}
    surveys = [Survey(sealed_bytes=23 * GB, rows=Rows(3 * GB, 2 * GB))]

    async def gather_reports(access):
        return reports

    async def call_all(operation, *arguments):
        return [] if arguments else surveys  # Only the members' holdings take any.

    monkeypatch.setattr(meter, "gather_reports", gather_reports)
    monkeypatch.setattr(meter, "allowances", lambda charter: SimpleNamespace(process_logs=0))
    monkeypatch.setattr(meter, "log_reserve", lambda charter, size: size)
    monkeypatch.setattr(View, "is_settled", lambda view: True)
    roster = Roster(1, [node_named(name) for name in reports])
    access = SimpleNamespace(
        charter=Charter(100 * GB, roster),
        log=Log(),
    )
    front = SimpleNamespace(
        service=lambda kind: SimpleNamespace(access=access),
        settings=Settings({}),
        cluster=SimpleNamespace(
            view=View(budget_bytes=100 * GB, is_divided=True, granted_shares=DEFAULTS),
            call_all=call_all,
            node="n1",
        ),
    )
    return SimpleNamespace(front=front, reports=reports, surveys=surveys, access=access)


def report(**parts):
    return SimpleNamespace(disk={k: size * GB for k, size in parts.items()}, shard_workers=[])


def governor_of(cluster, disk):
    front, budget_bytes = cluster.front, cluster.front.cluster.view.budget_bytes
    service = SimpleNamespace(meter=disk, budget_bytes=budget_bytes, access=cluster.access)
    front.service = lambda kind: service
    front.tasks = SimpleNamespace(repeat=lambda step, interval_s: None)
    return governor.Governor(front)


async def read(disk):
    await disk.survey()
    return await disk.read()


async def test_a_node_that_answers_late_is_not_taken_for_growth(cluster):
    late, cluster.reports["n3"] = cluster.reports["n3"], None
    disk = meter.Meter.of(cluster.front)
    await read(disk)
    cluster.reports["n3"] = late
    gauge = await read(disk)
    assert (gauge.data, gauge.excess()) == (45 * GB, 0)
    cluster.reports["n3"] = report(vault=42, engines=3)
    cluster.surveys[0].sealed_bytes += 20 * GB
    assert (await read(disk)).excess() > 0


async def test_an_outage_and_its_end_cost_no_history(cluster):
    disk = meter.Meter.of(cluster.front)
    await read(disk)
    swollen = report(vault=25, engines=5)
    for third in None, cluster.reports["n3"]:
        cluster.reports.update(n1=swollen, n2=swollen, n3=third)
        gauge = await read(disk)
        assert (gauge.data, gauge.lasting(), gauge.excess()) == (75 * GB, 45 * GB, 0)


async def test_a_frozen_workers_engines_are_not_counted_beside_their_copies(cluster):
    disk = meter.Meter.of(cluster.front)
    await read(disk)
    cluster.reports.update(n1=report(vault=12, engines=4.5), n2=report(vault=12, engines=4.5))
    cluster.reports["n3"].shard_workers = ["not in the view"]
    gauge = await read(disk)
    assert (gauge.lasting(), gauge.excess()) == (45 * GB, 0)


async def test_no_garbage_or_queue_takes_room_from_history(cluster):
    disk, (shard,) = meter.Meter.of(cluster.front), cluster.surveys
    calm = await read(disk)
    cluster.reports.update(dict.fromkeys(cluster.reports, report(vault=15, engines=9, log=3)))
    shard.snapshot_bytes, shard.hot_bytes, shard.reserved = 5 * GB, GB, {"inbox": GB // 2}
    swollen = await read(disk)
    assert (swollen.lasting(), swollen.room()) == (calm.lasting(), calm.room())


async def test_a_lowered_budget_is_not_charged_the_overhead_of_the_old_one(cluster, monkeypatch):
    monkeypatch.setattr(meter, "log_reserve", log_reserve)
    cluster.front.cluster.view = View(budget_bytes=10 * GB, is_divided=True)
    before = await read(meter.Meter.of(cluster.front))
    cluster.access.charter.budget_bytes = 10 * GB
    assert before.space == (await read(meter.Meter.of(cluster.front))).space == 9.1 * GB


async def test_swollen_logs_slow_writes_at_once_and_cost_no_history(cluster):
    disk = meter.Meter.of(cluster.front)
    await read(disk)
    cluster.reports.update(dict.fromkeys(cluster.reports, report(vault=12, engines=3, log=17)))
    gauge = await read(disk)
    assert (gauge.excess(), gauge.pace((1, 1, 1), False)) == (0, (0, 0, 0))


@pytest.mark.parametrize(
    ("rows", "sealed", "hot", "fits"),
    [(2, 22, 0, True), (6, 22, 0, False), (2, 36, 0, False), (2, 22, 9, False)],
)
async def test_shares_are_set_aside_only_on_a_reading_that_cannot_be_too_low(
    cluster, rows, sealed, hot, fits
):
    """Engines are small just after a start, and a replaced node's vault is empty."""
    front, disk = cluster.front, meter.Meter.of(cluster.front)
    front.cluster.view = View(budget_bytes=100 * GB)
    cluster.surveys[0] = Survey(sealed * GB, hot_bytes=hot * GB, rows=Rows(rows * GB, rows * GB))
    cluster.reports.update(dict.fromkeys(cluster.reports, report(vault=8, engines=0)))
    await read(disk)
    await governor_of(cluster, disk)._divide_if_harmless()
    assert cluster.access.log.rows == ([(DIVIDED_KEY, b"1")] if fits else None)


@pytest.mark.parametrize("parts", [{"vault": 37}, {"vault": 12, "log": 25}], ids=str)
async def test_an_outage_that_uses_up_its_space_holds_sends_and_never_costs_history(
    cluster, monkeypatch, parts
):
    async def share_out(_):
        cuts.extend(filter(None, [disk.gauge().excess()]))

    monkeypatch.setattr(governor.Governor, "_share_out", share_out)
    monkeypatch.setattr(governor.Governor, "_record_room", AsyncMock(return_value=True))
    monkeypatch.setattr(governor.Governor, "_is_survey_due", lambda _: True)
    cuts, disk = [], meter.Meter.of(cluster.front)
    deciding, third = governor_of(cluster, disk), cluster.reports["n3"]
    await read(disk)
    swollen = report(engines=3, **parts)
    cluster.reports.update(n1=swollen, n2=swollen)
    for state in None, third:
        cluster.reports["n3"] = state
        gauge = await read(disk)
        await deciding._govern()
        assert (gauge.pace((1, 1, 1), False)[Lane.WRITES], cuts) == (0, [])


async def test_a_new_governor_counts_what_a_dead_node_held(cluster):
    first = meter.Meter.of(cluster.front)
    await first.read()
    await first.save()
    cluster.reports["n1"] = None
    assert (await meter.Meter.of(cluster.front).read()).data == 45 * GB


async def test_so_does_one_that_was_in_charge_once_before(cluster):
    earlier, later = meter.Meter.of(cluster.front), meter.Meter.of(cluster.front)
    await earlier.read()
    cluster.reports["n1"] = report(vault=20, engines=3)
    await later.read()
    await later.save()
    cluster.reports["n1"] = None
    earlier.forget_disks()
    assert (await earlier.read()).data == 53 * GB


async def test_a_room_that_fails_does_not_stop_the_others():
    async def cut(room_id):
        if room_id == "!broken":
            raise MatrixError(500, "M_UNKNOWN", "Internal server error")
        return 1

    front = SimpleNamespace(cluster=SimpleNamespace(by_shard=lambda rooms: {0: rooms}))
    assert await freeing._in_rooms(front, ["!a", "!broken", "!b"], cut) == 2


@pytest.mark.parametrize(
    ("shares", "expected"),
    [
        ({"uploads": 0.6}, (0.2, 0.02)),
        ({"uploads": 0.201}, (0.201, 0.02)),
        ({"uploads": 0.1, "to_device": 0.12}, (0.1, 0.12)),
        ({"uploads": 0.1, "to_device": 0.5}, (0.1, 0.02)),
    ],
)
async def test_a_raised_share_is_granted_only_where_it_costs_no_history(cluster, shares, expected):
    cluster.front.settings = Settings({"shares": shares})
    granted = await grant(cluster)
    assert (granted["uploads"], granted["to-device"]) == expected


async def grant(cluster, **view):
    front, log, disk = cluster.front, cluster.access.log, meter.Meter.of(cluster.front)
    front.cluster.view = msgspec.structs.replace(front.cluster.view, **view)
    assert (await read(disk)).excess() == 0
    await governor_of(cluster, disk)._grant_shares()
    granted = msgspec.msgpack.decode(log.rows[0][1]) if log.rows else DEFAULTS
    front.cluster.view = msgspec.structs.replace(front.cluster.view, granted_shares=granted)
    assert disk.gauge().excess() == 0
    return granted


async def test_so_is_one_that_was_raised_with_the_upgrade_from_a_release_that_kept_no_record(
    cluster,
):
    cluster.front.settings = Settings({"shares": {"uploads": 0.6}})
    granted = await grant(cluster, granted_shares={})
    assert granted == DEFAULTS | {"uploads": pytest.approx(0.24, abs=0.04)}


async def test_one_machine_cannot_lower_a_share(cluster):
    cluster.front.settings = Settings({"shares": {"outbound": 0.001}})
    others = {"n2": msgspec.msgpack.encode({"shares.outbound": 0.03})}
    assert await grant(cluster, declarations=others) == DEFAULTS


async def test_a_disk_that_is_written_off_gives_up_its_logs_part_too(cluster, monkeypatch):
    monkeypatch.setattr(meter, "log_reserve", lambda charter, size: GB)
    monkeypatch.setattr(meter, "read_absences", AsyncMock(return_value=Absences({}, "", ["n3"])))
    disk = meter.Meter.of(cluster.front)
    whole = await read(disk)
    cluster.reports["n3"] = None
    gauge = await read(disk)
    assert (gauge.space - gauge.data, gauge.room()) == ((100 - 2 * 16) * GB, whole.room())
    monkeypatch.setattr(disk, "stored", AsyncMock(return_value=[]))
    assert (await disk.layers())["logs"] == 0
