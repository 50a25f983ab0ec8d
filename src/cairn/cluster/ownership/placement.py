"""Which workers should own and stand by for each shard. Pure, so any worker can work it out."""

from collections import Counter
from collections.abc import Mapping

from cairn.cluster.directory import Seat, View, WorkerInfo
from cairn.cluster.ownership.balance import BUSY_CORES, LEAST_CORES, Layout

NEWCOMER_BEATS, FOUNDER_BEATS = 16, 50
"""A worker that has just joined is slow for a while, and others often follow it, which changes the
plan again. So a shard waits for it to settle, unless the owner too has only just started."""


def seniority(worker: WorkerInfo) -> int:
    """0 for a newcomer, and 2 for a worker that was there well before it."""
    return (worker.beat >= NEWCOMER_BEATS) + (worker.beat >= FOUNDER_BEATS)


def is_resizing(view: View) -> bool:
    """Whether shards move, or are about to, as a worker has come or is going, and not by load."""
    if len(view.workers) > 1 and any(worker.is_unplanned for worker in view.workers.values()):
        return True
    new = {name for name, worker in view.workers.items() if worker.beat < FOUNDER_BEATS}
    going = {name for name, worker in view.workers.items() if worker.is_draining}
    return any(s.is_moving and (s.standby in new or s.owner in going) for s in view.plan)


def replan(
    plan: list[Seat],
    workers: Mapping[str, WorkerInfo],
    shard_count: int,
    work: Mapping[int, float],
    may_balance: bool = True,
    is_steady: bool = False,
) -> list[Seat]:
    """The next plan. A shard leaves a live owner only for a standby that is warm.

    `work` has the last figure that any owner reported for each shard.
    `is_steady` says that these same workers have been balanced before.
    """
    staying = {name: workers[name] for name in sorted(workers) if not workers[name].is_draining}
    if not staying:
        return plan
    seats = [
        _promote(index, seat, workers) for index, seat in enumerate(plan or [Seat()] * shard_count)
    ]
    for index in _handovers_to_postpone(plan, seats, workers, work):
        seats[index] = plan[index]
    layout = Layout(staying, work)
    homeless: list[int] = []
    for index, seat in enumerate(seats):
        layout.held.get(_heir(seat), homeless).append(index)
    for index in sorted(homeless, key=lambda index: -work.get(index, 0.0)):
        name = layout.best_place(index)
        layout.held[name].append(index)
        seats[index] = _bound_for(seats[index], name)
    if may_balance:
        for index, name in layout.rebalance(BUSY_CORES if is_steady else 0.0):
            seats[index] = _bound_for(seats[index], name)
    _choose_standbys(seats, list(staying), workers)
    return seats


def handovers_in(
    plan: list[Seat], following: list[Seat], workers: Mapping[str, WorkerInfo]
) -> dict[int, Seat]:
    """The shards that the next plan takes from owners who serve them, each as a move under way."""
    return {
        index: _bound_for(old, new.owner)
        for index, (old, new) in enumerate(zip(plan, following, strict=False))
        if new.owner != old.owner and old.owner in workers and index in workers[old.owner].serving
    }


def _bound_for(seat: Seat, heir: str) -> Seat:
    return Seat(heir) if seat.owner in ("", heir) else Seat(seat.owner, heir, True)


def _heir(seat: Seat) -> str:
    return seat.standby if seat.is_moving else seat.owner


def _handovers_to_postpone(
    plan: list[Seat],
    seats: list[Seat],
    workers: Mapping[str, WorkerInfo],
    work: Mapping[int, float],
) -> list[int]:
    """Busy shards leave live owners one at a time, as each pauses and then brings a backlog."""
    optional = [
        index
        for index, (old, new) in enumerate(zip(plan, seats, strict=False))
        if (owner := workers.get(old.owner))
        and new.owner != old.owner
        and not owner.is_draining
        and work.get(index, 0.0) * owner.load.pace_s > LEAST_CORES
    ]
    is_occupied = any(worker.is_settling for worker in workers.values()) or any(
        seat.owner and index not in optional and index not in workers[seat.owner].serving
        for index, seat in enumerate(seats)
    )
    return optional if is_occupied else optional[1:]


def _promote(index: int, seat: Seat, workers: Mapping[str, WorkerInfo]) -> Seat:
    standby = workers.get(seat.standby)
    if standby is None or standby.is_draining:
        return Seat(seat.owner) if seat.owner in workers else Seat()
    if seat.owner not in workers:
        return Seat(standby.name)
    owner = workers[seat.owner]
    is_due = seat.is_moving and seniority(owner) - seniority(standby) < 2
    if index in standby.warm and (is_due or owner.is_draining):
        is_useful = owner.node != standby.node and not owner.is_draining
        return Seat(standby.name, owner.name if is_useful else "")
    return seat


def _choose_standbys(
    seats: list[Seat], staying: list[str], workers: Mapping[str, WorkerInfo]
) -> None:
    """Spread each owner's standbys, so that no one worker inherits all of its shards.

    They go to another zone if there is one, so that a shard keeps a copy when a zone is lost.
    """
    load = Counter(seat.standby for seat in seats)
    pairs = Counter((seat.owner, seat.standby) for seat in seats)
    for index, seat in enumerate(seats):
        others = [name for name in staying if workers[name].node != workers[seat.owner].node]
        if seat.is_moving or not others:
            continue
        zone = workers[seat.owner].zone
        others = [name for name in others if workers[name].zone != zone] or others
        best = min(others, key=lambda name: (load[name] + pairs[seat.owner, name], load[name]))
        if seat.standby not in others or load[seat.standby] > load[best] + 2:
            seats[index] = Seat(seat.owner, best)
            load.update({best: 1, seat.standby: -1})
            pairs.update({(seat.owner, best): 1, (seat.owner, seat.standby): -1})
