"""Finding the descendants of an event that rests on a peer's word, also behind the cut.

After the cut, the timeline has them in causal order. Behind it there is no timeline, and a late
link moves nothing, so a descendant can have an earlier slot than its ancestor. Each word therefore
notes the earliest slot that rests on it, and from there the order is found by following links.
"""

from collections.abc import Iterable, Iterator
from typing import Protocol

from msgspec import Struct

from cairn.rooms.model import Cursor
from cairn.rooms.store.record import PLACED, Record
from cairn.rooms.store.schema import NUMBER_BYTES, PLACES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import links, provisional
from cairn.rooms.write.provisional import Given


def slot_of(room: StoredRoom, number: int) -> int:
    return int.from_bytes(room.order.cursor_of(number)[:NUMBER_BYTES])


def first_slot(room: StoredRoom, number: int, given: Given) -> int:
    """Of the event and its descendants. Zero if that was not noted."""
    slot = 0 if given.is_fixed else slot_of(room, number)
    return min(slot, given.earliest or slot)


def start_of(room: StoredRoom, number: int, given: Given) -> Cursor:
    """No descendant that can be corrected lies earlier."""
    if (slot := first_slot(room, number, given)) > room.head.cut:
        return room.order.cursor_of(number)
    return max(slot, links.lost_through(room) + 1).to_bytes(NUMBER_BYTES)


def is_fixed(room: StoredRoom, number: int, given: Given) -> bool:
    """Whether no correction could reach all that rest on the word."""
    return first_slot(room, number, given) <= links.lost_through(room)


def parents_of(room: StoredRoom, number: int) -> list[Record]:
    """Those that have their verdicts."""
    if given := provisional.given_for(room, number):
        found: Iterable[Record | None] = map(room.events.find, given.parents)
    else:
        found = links.exact_parents(room, room.events.kept_record(number)) or ()
    return [each for each in found if each and each.flags & PLACED]


def ancestors(room: StoredRoom, parents: Iterable[Record], slot: int) -> Iterator[Record]:
    """These and their ancestors, as far back as a slot and as links are sure to be kept. Pauses."""
    pending, seen, lost = list(parents), set[int](), links.lost_through(room)
    while pending:
        room.shard.pause()
        if (number := (record := pending.pop()).number) not in seen and record.flags & PLACED:
            seen.add(number)
            if (own := slot_of(room, number)) >= slot and max(own, number) > lost:
                yield record
                pending += parents_of(room, number)


def note_compacted(room: StoredRoom, slot: int, parents: Iterable[Record]) -> None:
    """An event in this slot, behind the cut, has proved to have these parents. Pauses."""
    is_lost = slot <= links.lost_through(room)
    for record in ancestors(room, parents, slot):
        if given := provisional.given_for(room, record.number):
            if is_lost:
                given.is_fixed = True
            else:
                given.earliest = min(slot, given.earliest or slot)
            provisional.save(room, record.number, given)


class Walk(Struct, array_like=True):
    """Through the events in the slots from `first` to `last`, which lie behind the cut.

    It takes them by number, and makes a detour to any parent that it has yet to come to.
    """

    first: int
    last: int
    next: int
    """Of the numbers from `first` to `last`."""
    next_displaced: int = 0
    """Of all the others, which `PLACES` lists."""
    at: int = 0
    """The event that is waiting for its parents, or 0."""


class Detours(Protocol):
    """The events that a walk has reached out of turn, each with the child that waits for it."""

    def get(self, number: int, /) -> int | None: ...
    def __setitem__(self, number: int, child: int, /) -> None: ...


def parents_first(room: StoredRoom, walk: Walk, detours: Detours) -> Iterator[int]:
    """Each event once, and 0 for a step that gives none. It may be left after any step. Pauses."""

    def is_due(number: int) -> bool:
        slot = slot_of(room, number)
        has_had_turn = walk.first <= number < walk.next and slot <= walk.last
        return slot >= walk.first and not has_had_turn and detours.get(number) is None

    def starts_detour(number: int) -> bool:
        record = room.events.record(number)
        is_placed = record is not None and bool(record.flags & PLACED)
        return is_placed and slot_of(room, number) <= walk.last and is_due(number)

    displaced = PLACES.under(room.shard, room.prefix, room.events.key(walk.next_displaced))
    while True:
        room.shard.pause()
        found = 0
        if walk.at:
            parents = (each.number for each in parents_of(room, walk.at))
            if parent := next(filter(is_due, parents), 0):
                detours[parent], walk.at = walk.at, parent
            else:
                found, walk.at = walk.at, detours.get(walk.at) or 0
        elif walk.next <= walk.last:
            walk.at = walk.next if starts_detour(walk.next) else 0
            walk.next += 1
        elif row := next(displaced, None):
            walk.next_displaced = (number := int.from_bytes(row[0][-8:])) + 1
            is_inside = walk.first <= int.from_bytes(row[1][:NUMBER_BYTES]) <= walk.last
            if is_inside and not walk.first <= number <= walk.last and starts_detour(number):
                detours[number], walk.at = 0, number
        else:
            return
        yield found
