"""The messages that members still need after a cut has passed them.

Those are the ones in `m.room.pinned_events` and the roots of threads with a reply after the cut.
Each stays with what gives it its meaning: its latest edit, and all its votes and reactions.
They are the only messages behind a cut that clients are given.
"""

from collections.abc import Iterable, Iterator
from itertools import chain

from cairn.cluster.shard.shard import Shard
from cairn.protocol.identifiers import is_event_id
from cairn.rooms import relations
from cairn.rooms.model import END, Cursor
from cairn.rooms.pins import is_for_members
from cairn.rooms.room import Room
from cairn.rooms.store.horizon import SPARED
from cairn.rooms.store.record import KEPT
from cairn.rooms.store.schema import NUMBER_BYTES

PINNED_EVENTS_KEY = ("m.room.pinned_events", "")


class _Walked:
    """The events whose children the latest cut has been through, with those that stay.

    It asks again with the room locked.
    """

    def __init__(self, shard: Shard) -> None:
        self._cut, self._parents = (b"", 0), dict[str, list[int]]()

    def parents_for(self, room: Room, cut: int) -> dict[str, list[int]]:
        if self._cut != (room.prefix, cut):
            self._cut, self._parents = (room.prefix, cut), {}
        return self._parents


def pinned_events(room: Room) -> set[str]:
    event = room.state_event(PINNED_EVENTS_KEY)
    pinned = event.content.get("pinned") if event else None
    return set(filter(is_event_id, pinned)) if isinstance(pinned, list) else set()


def thread_roots(room: Room, replied_since: Cursor) -> Iterator[str]:
    for cursor, root_id in relations.threads_of(room, END):
        if cursor < replied_since:
            return
        yield root_id
        room.shard.pause()


def keep(room: Room, event_ids: Iterable[str], cut: int) -> set[int]:
    """The numbers of the bodies to keep behind a cut. Their indexes are made to outlast it."""
    numbers, walked = set(), room.shard.local(_Walked).parents_for(room, cut)
    behind = dict(_behind(room, event_ids := list(event_ids), cut))
    for event_id in event_ids:
        if event_id not in walked:
            relations.keep_replies(room, event_id, cut)
            is_shown = event_id in behind and is_for_members(room, behind[event_id])
            walked[event_id] = relations.keep_responses(room, event_id, cut) if is_shown else []
    for event_id, number in behind.items():
        numbers |= {number, relations.keep_bundle(room, event_id, cut), *walked[event_id]}
    numbers = _still_shown(room, numbers, cut)
    for number in numbers:  # Before the cut is committed, so that no reader finds one missing.
        if number > room.head.cut:
            SPARED.put(room.shard, room.events.key(number), b"\1")
            room.shard.pause()
    return numbers


def would_keep(room: Room, cut: int) -> set[int]:
    """The same for all that members rely on now, without writing."""
    roots = thread_roots(room, (cut + 1).to_bytes(NUMBER_BYTES))
    numbers = set()
    for event_id, number in _behind(room, chain(pinned_events(room), roots), cut):
        bundle = relations.bundle_of(room, event_id)
        numbers |= {number, bundle.edit if bundle else 0}
        if is_for_members(room, number):
            numbers.update(each for _, each, _ in relations.responses_to(room, event_id, cut))
    return _still_shown(room, numbers, cut)


def _still_shown(room: Room, numbers: set[int], cut: int) -> set[int]:
    """A pin or a reply does not bring back a body that an earlier cut held for other servers."""
    shown = set()
    for number in sorted(numbers):
        if 0 < number <= cut and is_for_members(room, number):
            shown.add(number)
        room.shard.pause()
    return shown


def _behind(room: Room, event_ids: Iterable[str], cut: int) -> Iterator[tuple[str, int]]:
    for event_id in event_ids:
        record = room.events.find(event_id)
        if record is not None and record.number <= cut and not record.flags & KEPT:
            yield event_id, record.number
        room.shard.pause()
