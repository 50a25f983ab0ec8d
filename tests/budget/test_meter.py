"""The governor, over scripted nodes and shards."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster.ownership.directory import View
from cairn.cluster.settings import Settings
from cairn.protocol.errors import MatrixError
from cairn.services.budget import freeing, governor, meter
from cairn.services.budget.holdings import Survey

GB = 10**9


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
    surveys = [Survey(0, 24 * GB, GB, 0, {})]

    async def gather_reports(access):
        return reports

    async def call_all(operation):
        return surveys

    monkeypatch.setattr(meter, "gather_reports", gather_reports)
    monkeypatch.setattr(meter, "allowances", lambda charter: SimpleNamespace(process_logs=0))
    monkeypatch.setattr(meter, "log_reserve", lambda charter, size: 0)
    monkeypatch.setattr(View, "is_settled", lambda view: True)
    nodes = [SimpleNamespace(name=name) for name in reports]
    access = SimpleNamespace(
        charter=SimpleNamespace(roster=SimpleNamespace(storage=lambda: nodes)),
        vault=SimpleNamespace(parity_cost=lambda: 1.5),
        log=Log(),
    )
    front = SimpleNamespace(
        service=lambda kind: SimpleNamespace(access=access),
        settings=Settings({}),
        cluster=SimpleNamespace(
            view=View(budget_bytes=100 * GB, is_divided=True), call_all=call_all
        ),
    )
    return SimpleNamespace(front=front, reports=reports, surveys=surveys)


def report(**parts):
    return SimpleNamespace(disk={part: size * GB for part, size in parts.items()})


async def read(disk):
    await disk.survey()
    return await disk.read()


async def test_a_node_that_answers_late_is_not_taken_for_growth(cluster):
    late, cluster.reports["n3"] = cluster.reports["n3"], None
    disk = meter.Meter(cluster.front)
    await read(disk)
    cluster.reports["n3"] = late
    gauge = await read(disk)
    assert (gauge.data, gauge.excess()) == (45 * GB, 0)
    cluster.reports["n3"] = report(vault=42, engines=3)
    cluster.surveys[0].blob_bytes += 20 * GB
    assert (await read(disk)).excess() > 0


async def test_an_outage_and_its_end_cost_no_history(cluster):
    disk = meter.Meter(cluster.front)
    await read(disk)
    swollen = report(vault=25, engines=5)
    for third in None, cluster.reports["n3"]:
        cluster.reports.update(n1=swollen, n2=swollen, n3=third)
        gauge = await read(disk)
        assert (gauge.data, gauge.lasting(), gauge.excess()) == (75 * GB, 45 * GB, 0)


async def test_a_new_governor_counts_what_a_dead_node_held(cluster):
    first = meter.Meter(cluster.front)
    await first.read()
    await first.save()
    cluster.reports["n1"] = None
    assert (await meter.Meter(cluster.front).read()).data == 45 * GB


async def test_a_room_that_fails_does_not_stop_the_others():
    async def cut(room_id):
        if room_id == "!broken":
            raise MatrixError(500, "M_UNKNOWN", "Internal server error")
        return 1

    front = SimpleNamespace(cluster=SimpleNamespace(by_shard=lambda rooms: {0: rooms}))
    assert await freeing._in_rooms(front, ["!a", "!broken", "!b"], cut) == 2


async def test_a_round_that_fails_still_waits_for_the_space_to_come_back(cluster, monkeypatch):
    async def fail(*_):
        raise RuntimeError("The round failed")

    async def settle(_):
        settled.set()

    settled, front, disk = asyncio.Event(), cluster.front, meter.Meter(cluster.front)
    monkeypatch.setattr(governor, "cut_history", fail)
    monkeypatch.setattr(governor.Governor, "_settle", settle)
    front.cluster.view = View(budget_bytes=50 * GB, is_divided=True)
    await disk.read()
    front.service = lambda kind: SimpleNamespace(meter=disk, budget_bytes=50 * GB)
    front.tasks = SimpleNamespace(repeat=lambda step, interval_s: None)
    with pytest.raises(RuntimeError):
        await governor.Governor(front)._govern()
    assert settled.is_set()
