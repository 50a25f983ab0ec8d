"""Which workers should own and stand by for each shard. Pure, so any worker can work it out."""

from collections import Counter
from collections.abc import Mapping
from functools import partial

from cairn.cluster.ownership.directory import Seat, WorkerInfo
from cairn.cluster.ownership.strain import is_slow

NEWCOMER_BEATS, FOUNDER_BEATS = 16, 50
"""A worker that has just joined is slow for a while, and others often follow it, which changes the
plan again. So a shard waits for it to settle, unless the owner too has only just started."""


def seniority(worker: WorkerInfo) -> int:
    """0 for a newcomer, and 2 for a worker that was there well before it."""
    return (worker.beat >= NEWCOMER_BEATS) + (worker.beat >= FOUNDER_BEATS)


def replan(
    plan: list[Seat], workers: Mapping[str, WorkerInfo], shard_count: int, may_balance: bool = True
) -> list[Seat]:
    """The next plan. A shard leaves a live owner only for a standby that is warm."""
    staying = sorted(name for name, worker in workers.items() if not worker.is_draining)
    if not staying:
        return plan
    seats = [
        _promote(index, seat, workers) for index, seat in enumerate(plan or [Seat()] * shard_count)
    ]
    load = Counter(dict.fromkeys(staying, 0))
    load.update(_heir(seat) for seat in seats if _heir(seat) in load)
    for index, seat in enumerate(seats):
        if _heir(seat) not in load:
            # A worker that is at its quota would restore the shard only to pass it on.
            willing = _with_room(load, workers) or staying
            name = min(willing, key=lambda name: (load[name], index not in workers[name].warm))
            seats[index] = Seat(seat.owner, name, True) if seat.owner else Seat(name)
            load[name] += 1
    _relieve(seats, load, workers)
    if may_balance:
        _balance(seats, load, workers)
    _choose_standbys(seats, staying, workers)
    return seats


def _heir(seat: Seat) -> str:
    return seat.standby if seat.is_moving else seat.owner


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


def _relieve(seats: list[Seat], load: Counter[str], workers: Mapping[str, WorkerInfo]) -> None:
    """Take the lightest shards from each worker that is over its quota."""
    strains = [worker.strain for worker in workers.values()]

    def unfitness(index: int, name: str) -> tuple[int, float]:
        """A warm copy spares a restore, which would come just when there is no time for one."""
        strain, is_cold = workers[name].strain, index not in workers[name].warm
        return load[name] + 2 * is_slow(strain, strains) + 2 * is_cold, strain.pace_s

    for name in load:
        quota = workers[name].strain.quota
        for index in workers[name].serving:
            if quota is None or load[name] <= quota:
                break
            if _heir(seats[index]) == name and (others := _with_room(load, workers)):
                _send(seats, index, min(others, key=partial(unfitness, index)), load)


def _balance(seats: list[Seat], load: Counter[str], workers: Mapping[str, WorkerInfo]) -> None:
    while True:
        busiest = max(load, key=load.__getitem__)
        idlest = min(_with_room(load, workers), key=load.__getitem__, default=busiest)
        if load[busiest] <= load[idlest] + 1:
            return
        held = [index for index, seat in enumerate(seats) if _heir(seat) == busiest]
        heaviest = next(reversed(workers[busiest].serving), None)
        index = max(
            (index for index in held if index != heaviest),
            key=lambda index: (seats[index].owner == idlest, index in workers[idlest].warm),
        )
        _send(seats, index, idlest, load)


def _with_room(load: Counter[str], workers: Mapping[str, WorkerInfo]) -> list[str]:
    quotas = {name: workers[name].strain.quota for name in load}
    return [name for name, quota in quotas.items() if quota is None or load[name] < quota]


def _send(seats: list[Seat], index: int, heir: str, load: Counter[str]) -> None:
    load.update({_heir(seats[index]): -1, heir: 1})
    owner = seats[index].owner
    seats[index] = Seat(owner) if owner == heir else Seat(owner, heir, True)


def _choose_standbys(
    seats: list[Seat], staying: list[str], workers: Mapping[str, WorkerInfo]
) -> None:
    """Spread each owner's standbys, so that no one worker inherits all of its shards."""
    load = Counter(seat.standby for seat in seats)
    pairs = Counter((seat.owner, seat.standby) for seat in seats)
    for index, seat in enumerate(seats):
        others = [name for name in staying if workers[name].node != workers[seat.owner].node]
        if seat.is_moving or not others:
            continue
        others = [name for name in others if workers[name].strain.quota != 0] or others
        best = min(others, key=lambda name: (load[name] + pairs[seat.owner, name], load[name]))
        if seat.standby not in others or load[seat.standby] > load[best] + 2:
            seats[index] = Seat(seat.owner, best)
            load.update({best: 1, seat.standby: -1})
            pairs.update({(seat.owner, best): 1, (seat.owner, seat.standby): -1})
