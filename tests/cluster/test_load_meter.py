"""What a worker tells the balancer that its shards cost."""

from dataclasses import dataclass

import pytest
from msgspec.structs import replace

from cairn.cluster.directory import LoadReport, View, WorkerInfo
from cairn.cluster.ownership import load_report, starvation
from cairn.cluster.ownership.load_report import LoadMeter
from cairn.runtime.clock import cpu_s
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


@dataclass(eq=False)
class TimedShard:
    index: int
    busy_s: float = 0.0
    background_s: float = 0.0


def view_of(*loads):
    infos = (
        WorkerInfo(n, n, "", "", "", 0, 1, False, [], {}, [f"{n}/front0"], load=load)
        for n, load in zip("abcdefgh", loads, strict=False)
    )
    return View({info.name: info for info in infos})


class Machine:
    """One worker with two shards of equal traffic, on made-up clocks."""

    def __init__(self, monkeypatch):
        self.now = self.used = self.wanted = self.background = self.stolen = 0.0
        clocks = {
            "monotonic_s": lambda: self.now,
            "_loop_clocks": lambda: (self.used, self.wanted, self.background),
            "_machine_times": lambda: (4 * self.now - self.stolen, self.stolen),
            "machine_idle_s": lambda: 1 + 2 * self.now - self.used - self.stolen,
            "cores_mark": lambda: 7,
            "_measure_pace_s": lambda: 1e-4,
        }
        for name, clock in clocks.items():
            monkeypatch.setattr(load_report, name, clock)
        monkeypatch.setattr(starvation, "monotonic_s", clocks["monotonic_s"])
        self.shards, self.meter = [TimedShard(0), TimedShard(1)], LoadMeter()
        self.view = view_of(*[LoadReport(1e-4)] * 3)

    def run(self, seconds, live, background=0.0, waiting=0.0, stolen_cores=0.0):
        """Returns the cores that each shard is then said to need."""
        for _ in range(seconds):
            self.now += 1
            self.used += live + background
            self.wanted += live + background + waiting
            self.background += background
            self.stolen += stolen_cores
            self.shards[0].background_s += background
            self.shards[0].busy_s += live / 2 + background
            self.shards[1].busy_s += live / 2
            self.meter.review(self.shards, self.meter.report.work, self.view)
        return [work * self.meter.report.pace_s for work in self.meter.report.work.values()]


@pytest.fixture
def machine(monkeypatch):
    (machine := Machine(monkeypatch)).run(200, live=0.5)
    return machine


def test_room_is_what_other_work_the_host_and_waits_for_a_core_leave(machine):
    def figures():
        return machine.meter.report.idle_cores, machine.meter.report.room_cores

    assert figures() == pytest.approx((1.5, 2.0), abs=0.02)
    machine.run(100, live=0.1)
    assert figures() == pytest.approx((1.9, 2.0), abs=0.02)
    machine.run(100, live=0.1, stolen_cores=1.0, waiting=0.2)
    assert figures() == pytest.approx((0.9, 0.8), abs=0.02)


def test_background_work_is_not_a_shards_load(machine):
    assert machine.run(100, live=0.5, background=0.45) == pytest.approx([0.25, 0.25], abs=0.01)


@pytest.mark.parametrize("slowing", [{"waiting": 0.5}, {"stolen_cores": 2.0}])
def test_a_worker_that_is_slowed_until_it_is_full_says_so_in_seconds(machine, slowing):
    assert sum(machine.run(7, live=0.5, **slowing)) == pytest.approx(1.0, abs=0.1)
    slowed_pace_s = machine.meter.report.pace_s
    machine.run(5, live=0.25)
    assert machine.meter.report.pace_s > 0.9 * slowed_pace_s, "Its shards would come straight back"


@pytest.mark.parametrize(("seconds", "waiting"), [(1, 0.5), (100, 0.2)])
def test_a_brief_or_harmless_wait_for_a_core_changes_nothing(machine, seconds, waiting):
    assert sum(machine.run(seconds, live=0.5, waiting=waiting)) == pytest.approx(0.5, abs=0.01)


def test_a_burst_that_fills_a_sound_worker_is_averaged_as_usual(machine):
    assert sum(machine.run(5, live=1.0)) < 0.7


def test_a_machine_is_starved_until_a_while_after_its_host_has_stopped_stealing(machine):
    machine.run(12, live=0.55, stolen_cores=1.7)  # The documented 10 s, once the meter shows it.
    assert machine.meter.report.is_starved
    machine.run(300, live=0, stolen_cores=1.7)
    machine.run(60, live=0)
    assert machine.meter.report.is_starved
    machine.run(70, live=0)
    assert not machine.meter.report.is_starved


@pytest.mark.parametrize(
    ("live", "stolen_cores", "others"),
    [(0.95, 0, "sound"), (0.2, 1.7, "sound"), (0.55, 1.7, "as slow"), (0.55, 1.7, "same cores")],
)
def test_a_machine_keeps_work_that_others_would_do_no_better(machine, live, stolen_cores, others):
    fields = {"sound": {}, "as slow": {"slowness": 1.7}, "same cores": {"cores": 7}}
    machine.view = view_of(*[LoadReport(1e-4, **fields[others])] * 3)
    machine.run(30, live=live, stolen_cores=stolen_cores)
    assert not machine.meter.report.is_starved


def test_spells_of_stolen_time_neither_begin_nor_prolong_starvation(machine):
    def spells(count):
        for _ in range(count):
            machine.run(6, live=0.55, stolen_cores=1.7)
            machine.run(14, live=0.55)

    spells(3)
    assert not machine.meter.report.is_starved
    machine.run(15, live=0.55, stolen_cores=1.7)
    spells(8)
    assert not machine.meter.report.is_starved


def test_only_a_few_starved_nodes_are_spared():
    starved = LoadReport(is_starved=True)
    assert view_of(starved, LoadReport()).starved_nodes() == []
    assert view_of(*[starved] * 8).outward_fronts() == [f"{n}/front0" for n in "cdefgh"]


@pytest.mark.parametrize(("down", "spared"), [(0, 2), (1, 1), (2, 0), (3, 0)])
def test_nodes_that_are_down_count_among_those_spared(down, spared):
    view = view_of(*[LoadReport(is_starved=True)] * (8 - down))
    view = replace(view, declarations=dict.fromkeys("abcdefgh", b""))
    assert len(view.starved_nodes()) == spared


def test_a_front_node_is_not_taken_for_one_that_is_down():
    view = view_of(LoadReport(is_starved=True), LoadReport(), LoadReport())
    workers = view.workers | {"b": replace(view.workers["b"], fronts=["b/front0", "d/front0"])}
    view = View(workers, declarations=dict.fromkeys("abcd", b""))
    assert view.starved_nodes() == ["a"]


def test_a_machine_that_a_lost_nodes_clients_crowd_keeps_its_work_unless_that_lasts(machine):
    machine.view = view_of(*[LoadReport(1e-4)] * 4)
    machine.run(1, live=0.5)
    machine.view = view_of(*[LoadReport(1e-4)] * 3)
    machine.run(25, live=0.5, waiting=0.5)
    assert not machine.meter.report.is_starved
    machine.run(25, live=0.5, waiting=0.5)
    assert machine.meter.report.is_starved


async def test_a_starved_node_holds_no_shard_until_it_has_recovered(tmp_path):
    def is_holding():
        return any("w0" in (seat.owner, seat.standby) for seat in local.cluster.view.plan)

    async with LocalCluster(tmp_path, workers=3, shards=3) as local:
        await eventually(is_holding)
        starvation = local.running["w0"].worker._meter._starvation
        starvation.judge = lambda *_: True
        await eventually(lambda: not is_holding())
        del starvation.judge
        await eventually(is_holding)


async def test_a_shard_and_its_loop_count_the_time_of_background_work(tmp_path):
    def work(shard):
        with shard.in_background():
            end = cpu_s() + 0.02
            while cpu_s() < end:
                pass
        return shard

    async with LocalCluster(tmp_path, shards=1) as local:
        assert (await local.on_shard(0, work)).background_s > 0.015
        assert load_report._loop_clocks()[2] > 0.015
