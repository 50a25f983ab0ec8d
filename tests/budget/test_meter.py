"""The governor, over scripted nodes and shards."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from cairn.cluster.budget.pacing import Lane
from cairn.cluster.deployment.allowances import log_reserve
from cairn.cluster.ownership.directory import DIVIDED_KEY, View
from cairn.cluster.settings import Settings
from cairn.protocol.errors import MatrixError
from cairn.services.budget import freeing, governor, meter
from cairn.services.budget.holdings import Survey

GB = 10**9


class Charter(msgspec.Struct):
    budget_bytes: int
    roster: object
    has_etcd: bool = True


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
    surveys, time = [Survey(0, 24 * GB, GB, 0, {})], SimpleNamespace(now_s=0)

    async def gather_reports(access):
        return reports

    async def call_all(operation):
        return surveys

    async def is_repacked_already(_):
        return False

    monkeypatch.setattr(governor.Governor, "_repack", is_repacked_already)
    monkeypatch.setattr(meter, "gather_reports", gather_reports)
    monkeypatch.setattr(meter, "allowances", lambda charter: SimpleNamespace(process_logs=0))
    monkeypatch.setattr(meter, "log_reserve", lambda charter, size: size)
    monkeypatch.setattr(meter, "clock", SimpleNamespace(monotonic_s=lambda: time.now_s))
    monkeypatch.setattr(View, "is_settled", lambda view: True)
    nodes = [SimpleNamespace(name=name) for name in reports]
    access = SimpleNamespace(
        charter=Charter(100 * GB, SimpleNamespace(storage=lambda: nodes)),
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
    return SimpleNamespace(front=front, reports=reports, surveys=surveys, time=time, access=access)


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
    cluster.surveys[0].blob_bytes += 20 * GB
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
    for _ in range(3):
        cluster.time.now_s += 3600
        gauge = await read(disk)
        assert (gauge.lasting(), gauge.excess()) == (45 * GB, 0)


async def test_a_lowered_budget_is_not_charged_the_overhead_of_the_old_one(cluster, monkeypatch):
    monkeypatch.setattr(meter, "log_reserve", log_reserve)
    cluster.front.cluster.view = View(budget_bytes=10 * GB, is_divided=True)
    before = await read(meter.Meter.of(cluster.front))
    cluster.access.charter.budget_bytes = 10 * GB
    assert before.space == (await read(meter.Meter.of(cluster.front))).space == 9.1 * GB


async def test_swollen_logs_slow_writes_at_once_and_cost_history_only_if_they_last(cluster):
    disk = meter.Meter.of(cluster.front)
    await read(disk)
    cluster.reports.update(dict.fromkeys(cluster.reports, report(vault=12, engines=3, log=17)))
    gauge = await read(disk)
    assert (gauge.excess(), gauge.pace((1, 1, 1), False)) == (0, (0, 0, 0))
    cluster.time.now_s += 3600
    assert (await read(disk)).excess() > 0


@pytest.mark.parametrize(
    ("engines", "vault", "blobs", "fits"),
    [(3, 12, 24, True), (9, 12, 24, False), (3, 8, 36, False)],
)
async def test_shares_are_set_aside_only_on_a_reading_that_cannot_be_too_low(
    cluster, engines, vault, blobs, fits
):
    """Engines count for nothing just after a start, and a replaced node's vault is empty."""
    front, disk = cluster.front, meter.Meter.of(cluster.front)
    front.cluster.view, cluster.surveys[0].blob_bytes = View(budget_bytes=100 * GB), blobs * GB
    cluster.reports.update(dict.fromkeys(cluster.reports, report(vault=vault, engines=engines)))
    disk.distrust_sizes()
    deciding = governor_of(cluster, disk)
    for expected in None, [(DIVIDED_KEY, b"1")] if fits else None:
        await read(disk)
        await deciding._divide_if_harmless()
        assert cluster.access.log.rows == expected
        cluster.time.now_s += 3600


@pytest.mark.parametrize("parts", [{"vault": 37}, {"vault": 12, "log": 25}], ids=str)
async def test_an_outage_that_uses_up_its_space_holds_sends_and_never_costs_history(
    cluster, monkeypatch, parts
):
    async def settle(_):
        pass

    async def cut_history(front, disk, wanted):
        cuts.append(wanted)

    monkeypatch.setattr(governor.Governor, "_settle", settle)
    monkeypatch.setattr(governor, "cut_history", cut_history)
    monkeypatch.setattr(governor.Governor, "_is_survey_due", lambda _: True)
    cuts, disk = [], meter.Meter.of(cluster.front)
    deciding, third = governor_of(cluster, disk), cluster.reports["n3"]
    await read(disk)
    swollen = report(engines=3, **parts)
    cluster.reports.update(n1=swollen, n2=swollen)
    for rest_s, state in (60, None), (7200, None), (30 * 86_400, None), (1, third):
        cluster.time.now_s += rest_s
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
    earlier.distrust_sizes()
    assert (await earlier.read()).data == 53 * GB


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

    settled, front, disk = asyncio.Event(), cluster.front, meter.Meter.of(cluster.front)
    monkeypatch.setattr(governor, "cut_history", fail)
    monkeypatch.setattr(governor.Governor, "_settle", settle)
    front.cluster.view = View(budget_bytes=50 * GB, is_divided=True)
    await disk.read()
    with pytest.raises(RuntimeError):
        await governor_of(cluster, disk)._govern()
    assert settled.is_set()


@pytest.mark.parametrize(
    ("shares", "at_once", "when_calm"),
    [
        ({"uploads": 0.6}, (0.2, 0.02), (0.2, 0.02)),
        ({"uploads": 0.201}, (0.2, 0.02), (0.201, 0.02)),
        ({"uploads": 0.1, "to_device": 0.12}, (0.1, 0.12), (0.1, 0.12)),
        ({"uploads": 0.1, "to_device": 0.5}, (0.1, 0.02), (0.1, 0.02)),
    ],
)
async def test_a_raised_share_is_granted_only_where_it_costs_no_history(
    cluster, shares, at_once, when_calm
):
    front, log = cluster.front, cluster.access.log

    async def govern(disk):
        await read(disk)
        await governor_of(cluster, disk)._grant_shares()
        granted = msgspec.msgpack.decode(log.rows[0][1])
        front.cluster.view = msgspec.structs.replace(front.cluster.view, granted_shares=granted)
        assert disk.gauge().excess() == 0
        return granted["uploads"], granted["to-device"]

    assert await govern(meter.Meter.of(front)) == (0.2, 0.02)
    front.settings = Settings({"shares": shares})
    disk = meter.Meter.of(front)
    disk.distrust_sizes()
    assert await govern(disk) == at_once
    cluster.time.now_s += 3600
    assert await govern(disk) == when_calm
