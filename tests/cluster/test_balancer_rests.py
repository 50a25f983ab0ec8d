"""A shard's figures are noisy, and highest just after it has moved. That must not move it again."""

import random
from types import SimpleNamespace

import pytest

from cairn.cluster import directory
from cairn.cluster.directory import LoadReport, Seat, View, WorkerInfo
from cairn.cluster.ownership import heartbeat

NAMES = [f"w{number}" for number in range(8)]
SHARDS = 32


class AgreeingLog:
    async def commit(self, changes):
        return [True]


def view_of(plan, work):
    workers = {}
    for name in NAMES:
        owned = {index: 0 for index, seat in enumerate(plan) if seat.owner == name}
        load = LoadReport(1.0, {index: work(index) for index in owned})
        workers[name] = WorkerInfo(name, name, "", "", "", 99, 1, False, [], owned, [], load=load)
    return View(workers=workers, plan=plan)


def planner_for(log):
    planner = heartbeat.Heartbeat(
        "w0", log, log, SimpleNamespace(shard_count=SHARDS, dialer=None), bool
    )
    planner.is_unplanned = False
    return planner


async def seconds_with_moves(monkeypatch, work):
    """The cluster is quiet for its first second. Each move takes one."""
    log, plan, found = AgreeingLog(), [Seat(NAMES[i % len(NAMES)]) for i in range(SHARDS)], []
    planner = planner_for(log)
    for second in range(100):
        monkeypatch.setattr(heartbeat, "elapsed_s", lambda second=second: second)
        for _ in range(2):
            view = view_of(plan, work if second else lambda _: 0.0)
            plan = (await planner._replan(view, directory.encode(plan))).plan
        found += [second] * any(seat.is_moving for seat in plan)
        plan = [Seat(seat.standby, seat.owner) if seat.is_moving else seat for seat in plan]
    return found


@pytest.mark.parametrize(("most_cores", "rounds_of_moves"), [(0.13, {0}), (0.4, {1, 2, 3, 4})])
async def test_noise_moves_shards_seldom_and_only_off_busy_workers(
    monkeypatch, most_cores, rounds_of_moves
):
    chance = random.Random(1)
    found = await seconds_with_moves(monkeypatch, lambda _: chance.uniform(0.04, most_cores))
    assert len(found) in rounds_of_moves


@pytest.mark.parametrize(("heirs_cores", "expected"), [(0.11, []), (0.2, [20])])
async def test_after_a_loss_only_a_busy_heir_is_relieved_and_with_no_rest(
    monkeypatch, heirs_cores, expected
):
    """Shards are closed for the first 3 s. The heir's figures show its load only after 20."""
    log, plan, found = AgreeingLog(), [Seat(NAMES[i % len(NAMES)]) for i in range(SHARDS)], []
    planner = planner_for(log)
    planner._lost_at = 0
    for second in range(25):
        monkeypatch.setattr(heartbeat, "elapsed_s", lambda second=second: second)
        heavy = heirs_cores if second >= 20 else 0.11
        view = view_of(plan, lambda index, heavy=heavy: 0.04 if index % len(NAMES) else heavy)
        if second < 3:
            view.workers["w0"].serving.clear()
        plan = (await planner._replan(view, directory.encode(plan))).plan
        found += [second] * any(seat.is_moving for seat in plan)
        plan = [Seat(seat.standby, seat.owner) if seat.is_moving else seat for seat in plan]
    assert found == pytest.approx(expected, abs=heartbeat.BALANCE_INTERVAL_S)
