"""Whether a cut would free more than it takes.

A cut copies the bodies that must stay. Senders choose those: pins, threads' roots, distant parents,
the ancestors of extremities, and those of events that an absent server is owed. A cut for space
that would mostly copy is refused, and the governor is told that the room's messages cannot be cut
before a point where it pays. A cut on the operator's order is made anyway, in steps.
"""

import zlib
from collections.abc import Iterator
from dataclasses import dataclass

from cairn.cluster.sealed.groups import sealed_by_group
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.rooms import pins
from cairn.rooms.compaction import relied_on
from cairn.rooms.compaction.cutting import USUAL_ANCESTRY_BYTES, cut_up_to, freed_bytes
from cairn.rooms.compaction.doubted_sizes import doubted_runs
from cairn.rooms.room import Room
from cairn.rooms.store import schema
from cairn.rooms.store.record import KEPT
from cairn.rooms.write import moments
from cairn.runtime.clock import monotonic_s

HARMLESS, LEAST_HARMLESS_BYTES = 0.005, 256 << 10
"""Of the space for data: what all cuts together may copy in a day, without paying for it."""
DAY_S, NEGLIGIBLE_BYTES = 86_400, 4096
REVIEW_S = 10.0
STEP, MOST_STEP_BYTES = 0.01, 64 << 20
"""Of the space for data: what one cut may copy before the originals are freed."""


class NotWorthIt(MatrixError):
    def __init__(self) -> None:
        message = (
            "This cut would take more disk than it frees, as so many of its messages must stay: "
            "pins, and roots of threads. Cut further, unpin some, or raise the budget"
        )
        super().__init__(403, "M_FORBIDDEN", message)


@dataclass(slots=True)
class _Refusal:
    refused_cut: int
    paying_cut: int | None
    reviewed_at: float
    is_steady: bool = False
    """That cut still paid at a review, so the room is not being kept just out of reach."""


class _Refusals(dict[str, _Refusal]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


class _Unpaid:
    """What the shard's cuts have lately copied beyond their savings."""

    def __init__(self, shard: Shard) -> None:
        self._shard, self._size, self._at = shard, 0.0, monotonic_s()

    def room_after(self, size: int = 0) -> float:
        most, now = _harmless(self._shard) / self._shard.host.shard_count, monotonic_s()
        self._size, self._at = max(0, self._size - most * (now - self._at) / DAY_S) + size, now
        return most - self._size


def _harmless(shard: Shard) -> float:
    return max(LEAST_HARMLESS_BYTES, HARMLESS * shard.host.budget_bytes / ROW_COST)


def require_worth(room: Room, cut: int) -> None:
    """Pauses."""
    refusals = room.shard.local(_Refusals)
    if (unpaid := _unpaid_bytes(room, cut)) is None:
        refusals[room.room_id] = _Refusal(cut, _paying_cut(room, cut), monotonic_s())
        raise NotWorthIt
    room.shard.local(_Unpaid).room_after(unpaid)


def next_step(room: Room, goal: int) -> tuple[int, bool]:
    """The next cut on the way there, and whether its copies are to be packed. Pauses."""
    most = min(max(STEP * room.shard.host.budget_bytes, LEAST_HARMLESS_BYTES), MOST_STEP_BYTES)
    while True:
        size = 0
        for number, length, _ in _copies(room, goal):
            if (size := size + length) > most and room.head.cut < cut_up_to(room, number) < goal:
                goal = cut_up_to(room, number)  # An earlier cut may keep other roots.
                break
        else:
            return goal, size > NEGLIGIBLE_BYTES


def forget_refusal(room: Room) -> None:
    room.shard.local(_Refusals).pop(room.room_id, None)


def least_cut(room: Room) -> int | None:
    """How far the next cut must reach. None if none is known to pay. Pauses."""
    if (refusal := room.shard.local(_Refusals).get(room.room_id)) is None:
        return 0
    if monotonic_s() > refusal.reviewed_at + REVIEW_S:
        if _pays(room, refusal.refused_cut):
            forget_refusal(room)
            return 0
        cut = refusal.paying_cut or room.head.last
        refusal.is_steady = _pays(room, cut)
        refusal.paying_cut = cut if refusal.is_steady else _paying_cut(room, cut)
        refusal.reviewed_at = monotonic_s()
    return refusal.paying_cut if refusal.is_steady else None


def _paying_cut(room: Room, refused: int) -> int | None:
    cut, first, last = refused, room.head.cut, room.head.last
    while cut < last:
        if _pays(room, cut := min(last, cut + max(1, cut - first))):
            return cut
    return None


def _pays(room: Room, cut: int) -> bool:
    return _unpaid_bytes(room, cut) is not None


def _unpaid_bytes(room: Room, cut: int) -> int | None:
    """None if they are too many. A small copy is judged by the length of what is freed."""
    most, size, cost, freed = _harmless(room.shard), 0, 0, None
    cost -= sum(price for _, last, price in doubted_runs(room) if last <= cut)
    for _, length, its_cost in _copies(room, cut):
        size, cost = size + length, cost + its_cost
        if size > most and cost > (freed := freed or _sealed_bytes(room, cut)):
            return None
    if not NEGLIGIBLE_BYTES < size <= most or cost <= freed_bytes(room, cut):
        return 0
    return size if size <= room.shard.local(_Unpaid).room_after() else None


def _copies(room: Room, cut: int) -> Iterator[tuple[int, int, int]]:
    """The number, length and cost of each body that senders have chosen, in order. Pauses.

    Most rooms have a dead server, which must not bar their cuts. Copies are packed, so what is
    owed to it costs only a quarter more than it packs to.
    """
    kept = relied_on.would_keep(room, cut) | pins.with_far_children(room, cut)
    kept |= _wide_ancestry(room, cut)
    packer = zlib.compressobj()
    for record in filter(None, map(room.events.record, sorted(kept | pins.owed(room, cut)))):
        if record.number > room.head.cut and not record.flags & KEPT:
            body = room.events.stored_body(record) or b""
            cost = len(body) * ROW_COST
            if record.number not in kept:
                cost = len(packer.compress(body) + packer.flush(zlib.Z_SYNC_FLUSH)) * 5 // 4
            yield record.number, len(body), cost
        room.shard.pause()


def _wide_ancestry(room: Room, cut: int) -> set[int]:
    """What stays for the extremities and the events after the cut, beyond what any cut keeps."""
    extremities, size = list(filter(None, moments.extremities_at(room, cut))), 0
    numbers = sorted(pins.needed_lately(room, cut, extremities))
    while numbers and numbers[-1] > room.head.cut:
        if (record := room.events.record(numbers[-1])) and not record.flags & KEPT:
            size += len(room.events.stored_body(record) or b"")
        if size > USUAL_ANCESTRY_BYTES:
            return set(numbers)
        numbers.pop()
        room.shard.pause()
    return set()


def _sealed_bytes(room: Room, cut: int) -> int:
    """Measured, as messages that pack to nothing would pass for a large saving."""
    tree, head = schema.MESSAGES.tree(room.shard), room.head
    whole = sealed_by_group(tree, schema.PREFIX_BYTES, lambda _: 1)[room.prefix]
    return whole * (cut - head.cut) // max(1, head.last - head.cut)
