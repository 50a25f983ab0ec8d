"""The message bodies that stay behind a cut.

A stock server accepts an event across a gap only if it can fetch that event's parents, and their
parents in turn. So a cut keeps two generations behind anything we may still push, and one
generation, the boundary layer, behind everything that stays in the timeline.
"""

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

from cairn.cluster.shard import now_ms
from cairn.rooms.admission import NEAR
from cairn.rooms.schema import FAR_CHILDREN, PINNED, PINS

if TYPE_CHECKING:
    from cairn.rooms.room import Room

OWED: list[Callable[["Room"], Callable[[], Iterable[str]]]] = []
"""Each makes a source of the events that a peer may ask for, in order to accept what is on its way
to it. A source that is called again gives only what has come since."""


def add(room: "Room", event_ids: Iterable[str], for_s: int) -> None:
    until = (now_ms() // 1000 + for_s).to_bytes(8)
    for record in filter(None, map(room.events.find, event_ids)):
        key = room.events.key(record.number)
        PINS.put(room.shard, key, max(until, PINS.get(room.shard, key) or b""))


class Needs:
    """The events at or before a cut whose bodies must stay. Forgets the reasons that have ended.

    A peer that is away can need thousands. So they are found while the room goes on, and then
    `more` is called again with the room held, which takes time only for what has changed.
    """

    def __init__(self, room: "Room", cut: int, extremities: list[int]) -> None:
        self._room = room
        self._cut = cut
        self._extremities = extremities
        self._owed = [make_source(room) for make_source in OWED]
        self._far = _with_far_children(room, cut)
        """Found once. A child that comes later is like one that comes just after the cut."""
        self._listed: set[int] = set()
        self._given: set[int] = set()

    def more(self) -> set[int]:
        room, cut, head = self._room, self._cut, self._room.head
        pushed = {tip.number for tip in (*head.tips, head.own_tip) if tip is not None}
        pushed.update(self._extremities, _lasting(room))
        records = (room.events.find(event_id) for source in self._owed for event_id in source())
        parents = _parents(room, pushed) | {record.number for record in records if record}
        listed = parents.union(range(cut + 1, min(cut + NEAR, head.last) + 1)) - self._listed
        self._listed |= listed
        kept = pushed | parents | _parents(room, listed) | self._far
        new = {number for number in kept if number <= cut} - self._given
        self._given |= new
        return new


def held(room: "Room") -> list[int]:
    return [int.from_bytes(key[-8:]) for key, _ in PINNED.under(room.shard, room.prefix)]


def _lasting(room: "Room") -> list[int]:
    numbers = []
    for key, until in PINS.under(room.shard, room.prefix):
        if int.from_bytes(until) * 1000 > now_ms():
            numbers.append(int.from_bytes(key[-8:]))
        else:
            PINS.delete(room.shard, key)
        room.shard.pause()
    return numbers


def _parents(room: "Room", numbers: set[int]) -> set[int]:
    parents: set[int] = set()
    for entry in filter(None, map(room.entry, sorted(numbers))):
        records = map(room.events.find, entry.event.prev_events)
        parents.update(record.number for record in records if record is not None)
        room.shard.pause()
    return parents


def _with_far_children(room: "Room", cut: int) -> set[int]:
    parents: set[int] = set()
    for key, child in FAR_CHILDREN.under(room.shard, room.prefix):
        if (parent := int.from_bytes(key[-8:])) > cut:
            break
        if int.from_bytes(child) > cut:
            parents.add(parent)
        room.shard.pause()
    return parents
