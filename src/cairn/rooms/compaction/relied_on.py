"""The messages that members still need after a cut has passed them.

Those are the ones in `m.room.pinned_events` and the roots of threads with a reply after the cut,
each with its latest edit.
"""

from collections.abc import Iterable, Iterator
from itertools import chain

from cairn.cluster.shard.shard import Shard
from cairn.protocol.identifiers import is_event_id
from cairn.rooms import relations
from cairn.rooms.model import END, Cursor
from cairn.rooms.room import Room
from cairn.rooms.store.record import KEPT
from cairn.rooms.store.schema import NUMBER_BYTES

PINNED_EVENTS_KEY = ("m.room.pinned_events", "")


class _Walked:
    """The threads that the latest cut has been through. It asks again with the room locked."""

    def __init__(self, shard: Shard) -> None:
        self._cut, self._roots = (b"", 0), set[str]()

    def roots_for(self, room: Room, cut: int) -> set[str]:
        if self._cut != (room.prefix, cut):
            self._cut, self._roots = (room.prefix, cut), set()
        return self._roots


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
    """The numbers of the bodies to keep behind a cut. Their bundles are made to outlast it."""
    numbers, walked = set(), room.shard.local(_Walked).roots_for(room, cut)
    for event_id in (event_ids := list(event_ids)):
        if event_id not in walked:
            relations.keep_replies(room, event_id, cut)
            walked.add(event_id)
    for event_id, number in _behind(room, event_ids, cut):
        numbers |= {number, relations.keep_bundle(room, event_id, cut)}
    return {number for number in numbers if 0 < number <= cut}


def would_keep(room: Room, cut: int) -> set[int]:
    """The same for all that members rely on now, without writing."""
    roots = thread_roots(room, (cut + 1).to_bytes(NUMBER_BYTES))
    numbers = set()
    for event_id, number in _behind(room, chain(pinned_events(room), roots), cut):
        bundle = relations.bundle_of(room, event_id)
        numbers |= {number, bundle.edit if bundle else 0}
    return {number for number in numbers if 0 < number <= cut}


def _behind(room: Room, event_ids: Iterable[str], cut: int) -> Iterator[tuple[str, int]]:
    for event_id in event_ids:
        record = room.events.find(event_id)
        if record is not None and record.number <= cut and not record.flags & KEPT:
            yield event_id, record.number
        room.shard.pause()
