"""Where what a cut drops differs from the ancestors of its checkpoint. See `doubts`.

A message that was pardoned, parked, overtaken or stranded is shown, and is no ancestor. And where
an event came without a parent, ancestors were never here.
"""

from collections.abc import Iterator

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.tables import Keep, Retention
from cairn.rooms.model import ACCEPTED
from cairn.rooms.store.record import KEPT, KIND, MESSAGE
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import links, moments

FROM_LEVEL = 8
KEY_BYTES = 8

LOOSE_ENDS = SealedTable(
    2163,
    "loose ends of compacted history",
    Retention(Keep.FLOOR, "Eight bytes for each such message or parent."),
)
"""A keyed hash of an event ID, or of those of a child and its missing parent."""


def has(room: StoredRoom, event_id: str) -> bool:
    return LOOSE_ENDS.get(room.shard, _key(room, event_id)) is not None


def came_without(room: StoredRoom, child_id: str, parent_id: str) -> bool:
    """Whether that child has never had that parent here.

    A gap does not show that, since a message can expire, and come again without its parent.
    """
    waiting = room.order.waiting_children(room.events.fingerprint(parent_id))
    record = room.events.find(child_id) if waiting else None
    if record and record.flags & KEPT:
        return record.number in waiting
    return any(has(room, _link(number, child_id, parent_id)) for number in waiting)


def _link(number: int, child_id: str, parent_id: str) -> str:
    return f"{number}\0{child_id}\0{parent_id}"


def note_cut(room: StoredRoom, cut: int) -> None:
    """Before the cut is made. Pauses."""
    start, end = room.cut, room.order.boundary_after(cut)
    while gaps := room.order.gaps(start, end):
        for parent_id in (each for gap in gaps for each in gap.missing):
            waiting = room.order.waiting_children(room.events.fingerprint(parent_id))
            for child in filter(None, map(room.entry, waiting)):
                link = _link(child.number, child.event.event_id, parent_id)
                LOOSE_ENDS.put(room.shard, _key(room, link), b"")
            room.shard.pause()
        start = gaps[-1].cursor + b"\0"
    for number in _unreached(room, cut):
        record = room.events.record(number)
        is_message = record and record.flags & KIND == MESSAGE and record.has_place
        if is_message and (entry := room.entry(number)) and entry.verdict is ACCEPTED:
            LOOSE_ENDS.put(room.shard, _key(room, entry.event.event_id), b"")
        room.shard.pause()


def _unreached(room: StoredRoom, cut: int) -> Iterator[int]:
    """A fetched ancestor has a higher number than its children, so paths can pass the cut."""
    first = room.head.cut + 1
    is_reached = bytearray(room.head.last + 1 - first)
    pending = list(filter(None, map(room.events.record, moments.extremities_at(room, cut))))
    while pending:
        at = (record := pending.pop()).number - first
        if 0 <= at < len(is_reached) and not is_reached[at]:
            is_reached[at] = True
            pending += links.parents_of(room, record)
            room.shard.pause()
    at = -1
    while (at := is_reached.find(0, at + 1, cut + 1 - first)) >= 0:
        yield first + at


def _key(room: StoredRoom, event_id: str) -> bytes:
    return room.events.fingerprint(event_id)[:KEY_BYTES]
