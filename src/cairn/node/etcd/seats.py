"""Changing etcd's membership one step at a time. Pure: no I/O and no clock.

A node that returns gives up its old seat and takes a new one as a learner. The voters never fall
more than one below the storage nodes, so that a quorum always outnumbers the largest minority.
"""

from collections.abc import Sequence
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
    address: str
    is_learner: bool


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


def admission_step(seats: Sequence[Seat], addresses: Sequence[str], joiner: str) -> Step:
    """The next step to a learner's seat for the joiner. Any present learner has given up."""
    if learner := next((seat for seat in seats if seat.is_learner), None):
        return Remove(learner.member_id)
    if old := next((seat for seat in seats if seat.address == joiner), None):
        return _vacate(old, seats, addresses)
    return Add(joiner, is_learner=True)


def tidying_step(seats: Sequence[Seat], addresses: Sequence[str]) -> Step | None:
    """The next step to be rid of seats whose nodes have left or moved."""
    stray = next((seat for seat in seats if seat.address not in addresses), None)
    if stray is None:
        return None
    return Remove(stray.member_id) if stray.is_learner else _vacate(stray, seats, addresses)


def padding_step(seats: Sequence[Seat], addresses: Sequence[str], live_voters: int) -> Step | None:
    """A placeholder that enlarges the quorum, if the live voters can still make one."""
    unseated = _unseated(seats, addresses)
    if unseated and live_voters >= quorum(_voters(seats) + 1):
        return Add(unseated[0], is_learner=False)
    return None


def is_durable(seats: Sequence[Seat], addresses: Sequence[str]) -> bool:
    """Whether a committed write would outlive any minority of the storage nodes."""
    return _voters(seats) >= len(addresses) - 1


def _vacate(seat: Seat, seats: Sequence[Seat], addresses: Sequence[str]) -> Step:
    unseated = _unseated(seats, addresses)
    if unseated and _voters(seats) <= len(addresses) - (seat.address in addresses):
        return Readdress(seat.member_id, unseated[0])
    return Remove(seat.member_id)


def _unseated(seats: Sequence[Seat], addresses: Sequence[str]) -> list[str]:
    taken = {seat.address for seat in seats}
    return [address for address in addresses if address not in taken]


def _voters(seats: Sequence[Seat]) -> int:
    return sum(not seat.is_learner for seat in seats)
