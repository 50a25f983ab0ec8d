"""Changing etcd's membership one step at a time. Pure: no I/O and no clock.

A node that returns gives up its old seat and takes a new one as a learner. A quorum of the voters
stays a majority of the storage nodes throughout. So in an even cluster the old seat stays, empty
and at a spare address, until the new one votes.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from cairn.node.etcd.recovery import quorum


@dataclass(frozen=True, slots=True)
class Seat:
    member_id: int
    address: str
    is_learner: bool


@dataclass(frozen=True, slots=True)
class Remove:
    member_id: int


@dataclass(frozen=True, slots=True)
class Readdress:
    """Keep an empty seat as a placeholder for a node that has none."""

    member_id: int
    address: str


@dataclass(frozen=True, slots=True)
class Add:
    """A learner."""

    address: str


Step = Remove | Readdress | Add


@dataclass(frozen=True, slots=True)
class Removal:
    """Stored in the log before a seat is removed, since etcd takes no guard on that call.

    A warden that stalls may make the call at any later time. But etcd removes a seat only once, so
    the call is harmless if every later warden first finishes the removal itself.
    """

    serial: int = 0
    member_id: int = 0
    voters: tuple[int, ...] = ()


def next_removal(last: Removal, seats: Sequence[Seat], step: Remove) -> Removal:
    voters = tuple(seat.member_id for seat in seats if not seat.is_learner)
    return Removal(last.serial + 1, step.member_id, voters)


def is_unfinished(removal: Removal, seats: Sequence[Seat]) -> bool:
    """One from before the membership was rebuilt is void, even if its seat became the seed."""
    return {removal.member_id, *removal.voters} <= {seat.member_id for seat in seats}


def admission_step(seats: Sequence[Seat], addresses: Mapping[str, str], joiner: str) -> Step:
    """The next step to a learner's seat for the joiner. Any present learner has given up.

    `addresses` maps each storage node's address to its spare one, at which nothing answers.
    """
    if learner := next((seat for seat in seats if seat.is_learner), None):
        return Remove(learner.member_id)
    if old := next((seat for seat in seats if seat.address == joiner), None):
        return _vacate(old, seats, addresses)
    return Add(joiner)


def tidying_step(seats: Sequence[Seat], addresses: Mapping[str, str]) -> Step | None:
    """The next step to be rid of seats whose nodes have left or moved, and of needless spares."""
    for stray in [seat for seat in seats if seat.address not in addresses]:
        step = Remove(stray.member_id) if stray.is_learner else _vacate(stray, seats, addresses)
        if isinstance(step, Remove) or not {stray.address, step.address} <= {*addresses.values()}:
            return step
    return None


def _vacate(seat: Seat, seats: Sequence[Seat], addresses: Mapping[str, str]) -> Remove | Readdress:
    taken, voters = {each.address for each in seats}, _voters(seats)
    free = [address for address in (*addresses, *addresses.values()) if address not in taken]
    is_wanted = bool(addresses.keys() - taken) and voters <= len(addresses.keys() - {seat.address})
    if is_wanted or quorum(voters - 1) < quorum(len(addresses)):
        return Readdress(seat.member_id, free[0])
    return Remove(seat.member_id)


def _voters(seats: Sequence[Seat]) -> int:
    return sum(not seat.is_learner for seat in seats)
