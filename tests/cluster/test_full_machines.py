"""Work leaves a machine that is fuller than the rest, and stays put while all are full."""

from collections import Counter

import pytest
from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.directory import LoadReport, Seat, View, WorkerInfo
from cairn.cluster.ownership import heartbeat
from cairn.cluster.ownership.machines import Crowding, are_all_full
from cairn.cluster.ownership.placement import replan
from tests.cluster.test_balancer_rests import AgreeingLog, planner_for
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

NAMES = [f"w{number}" for number in range(8)]
EVEN = [Seat(NAMES[index % 8], NAMES[(index + 1) % 8]) for index in range(32)]


def view_of(plan, work, others, crowded=(), machine=NAMES.index):
    """Of 4-core machines. `others` has the cores that go to all else, where that is not 1.8."""
    workers = {}
    for name in NAMES:
        held = {index: work[index] for index, seat in enumerate(plan) if seat.owner == name}
        warm = [index for index, seat in enumerate(plan) if seat.standby == name]
        room = 4 - others.get(name, 1.8)
        idle = max(0, room - sum(held.values()))
        load = LoadReport(1.0, held, 1.0, machine(name), False, idle, 4, room, name in crowded)
        serving, fronts = dict.fromkeys(held, 0), [f"{name}/front0"]
        info = WorkerInfo(name, name, "", "", "", 99, 1, False, warm, serving, fronts, load=load)
        workers[name] = info
    return View(workers, plan, level=directory.CROWDING_FROM_LEVEL)


def settled(work, others, **options):
    plan = EVEN
    for _ in range(50):
        workers = view_of(plan, work, others, **options).workers
        before, plan = plan, replan(plan, workers, len(plan), work, is_steady=True)
        if plan == before:
            return plan
        assert sum(old.owner != new.owner for old, new in zip(before, plan, strict=True)) <= 1
    raise AssertionError("The plan never settled")


def each(cores):
    return dict.fromkeys(range(32), cores)


def test_shards_leave_a_full_machine_one_at_a_time_and_stay_away():
    held = Counter(seat.owner for seat in settled(each(0.11), {"w3": 3.3}))
    assert held["w3"] <= 2
    assert max(held.values()) == 5


def test_a_hot_shard_leaves_it_too():
    assert settled(each(0.05) | {3: 0.6}, {"w3": 3.3})[3].owner != "w3"


@pytest.mark.parametrize(
    ("cores", "others", "machine"),
    [
        (0.0, {"w3": 4.0}, NAMES.index),
        (0.11, dict.fromkeys(NAMES, 3.3), NAMES.index),
        (0.11, {"w3": 3.3}, len),
    ],
    ids=["quiet", "all-alike", "one-machine"],
)
def test_nothing_moves_where_that_would_not_help(cores, others, machine):
    assert settled(each(cores), others, machine=machine) == EVEN


@pytest.mark.parametrize(("others", "is_balanced"), [(1.8, True), (3.5, False)])
async def test_a_busy_worker_is_relieved_unless_all_machines_are_full(others, is_balanced):
    work = each(0.1) | {0: 0.3, 8: 0.3, 16: 0.3}
    view = view_of(EVEN, work, dict.fromkeys(NAMES, others))
    planner = planner_for(AgreeingLog())
    planner._balanced_among, planner.are_machines_full = NAMES, are_all_full(view)
    assert ((await planner._replan(view, b"")).plan != EVEN) == is_balanced


def test_one_machine_or_a_quiet_cluster_is_never_full():
    others = dict.fromkeys(NAMES, 4.0)
    assert are_all_full(view_of(EVEN, each(0.1), others))
    assert not are_all_full(view_of(EVEN, each(0.1), others, machine=len))
    assert not are_all_full(view_of(EVEN, each(0.0), others))


def changes_of_crowding(others_at, seconds):
    """When the set of crowded nodes changed, and to what."""
    judges, crowded, changes = {name: Crowding() for name in NAMES}, set(), {}
    for now in range(seconds):
        view = view_of(EVEN, each(0.1), others_at(now), crowded)
        loads = {name: worker.load for name, worker in view.workers.items()}
        if (found := {n for n in NAMES if judges[n].judge(view, loads[n], now)}) != crowded:
            crowded = changes[now] = found
    return changes


def test_machines_that_stay_full_stop_sending_in_turn_and_start_again():
    full = {"w1": 3.3, "w2": 3.5, "w3": 3.4}
    changes = changes_of_crowding(lambda now: full if now < 200 else {}, 400)
    assert list(changes.items())[:2] == [(20, {"w2"}), (41, {"w2", "w3"})]
    assert list(changes.values())[-1] == set()
    assert sorted(changes)[2] >= 260


@pytest.mark.parametrize(
    "others_at",
    [lambda now: {"w1": 4.0} if now % 20 < 10 else {}, lambda now: dict.fromkeys(NAMES, 3.6)],
    ids=["brief", "all"],
)
def test_no_sending_moves_for_brief_spells_or_while_all_are_full(others_at):
    assert not changes_of_crowding(others_at, 300)


def test_a_crowded_node_goes_on_sending_beside_an_older_release():
    view = view_of(EVEN, each(0.1), {}, crowded={"w2"})
    assert "w2/front0" not in view.outward_fronts()
    assert "w2/front0" in replace(view, level=view.level - 1).outward_fronts()


async def test_new_standbys_wait_until_some_machine_has_room(tmp_path, monkeypatch):
    def cold():
        view = local.cluster.view
        standbys = {index: view.workers.get(seat.standby) for index, seat in enumerate(view.plan)}
        return [index for index, worker in standbys.items() if worker and index not in worker.warm]

    def beats():
        return min(worker.beat for worker in local.cluster.view.workers.values())

    async with LocalCluster(tmp_path, workers=3, shards=6) as local:
        await eventually(lambda: local.cluster.view.is_settled() and not cold())
        with monkeypatch.context() as patch:
            patch.setattr(heartbeat, "are_all_full", lambda view: True)
            await local.crash("w0")
            await eventually(lambda: "w0" not in local.cluster.view.workers)
            await eventually(lambda: local.cluster.view.is_served())
            served_at = beats()
            await eventually(lambda: beats() > served_at + 6)
            assert cold()
        await eventually(lambda: not cold())
