"""Telling a device of the redactions that its timelines leave out.

One may lie in a `limited` sync's gap, which a client need never fill, or behind a cut. The device
may hold the text of any target that its member may see: from a sync, a fetch or a push. So each
redaction that applies leaves its target's ID until the anchor horizon, and a sync has a stand-in
for each that it does not show.
"""

from collections.abc import Container, Iterator
from copy import copy

import msgspec

from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.identifiers import server_of
from cairn.rooms import relations
from cairn.rooms.model import Compacted, Entry, Found
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.cards import card_of
from cairn.rooms.views.filters import MAX_LIMIT
from cairn.rooms.views.news import Missed, News
from cairn.rooms.views.sight import Sight, is_withheld
from cairn.rooms.views.updates import ROOM, Start
from cairn.rooms.write.redaction_targets import Target, note_target, targets_from

MAX_STAND_INS = MAX_LIMIT
"""For one room in one reply. The next reply goes on."""
MAX_AT_DEPARTURE = 100_000
"""The same for a room that was left, of which a front of 0.7.0 asks only once."""
SEEK_SENDER = "ask who sent a redacted event"
"""A task, with an `Unproven` as its details. `front.forgotten_senders` runs it."""


class Owed(msgspec.Struct, array_like=True, frozen=True):
    """Which redactions a device must be told of, by two positions."""

    after: int
    held_to: int
    """The device was sent no event that came later."""


UNKNOWN = 2**62
"""As `held_to`: the device's token does not say what it has of the room, as after a restore."""
NOTHING = -1
"""As `held_to`: no sync has given the device any of the room."""


class Unproven(msgspec.Struct, array_like=True):
    """A redaction that applies only if its server also sent the target, which we have forgotten."""

    number: int
    server: str
    target_id: str
    came_ms: int


def note_redaction(room: Room, entry: Entry) -> None:
    if target_id := _effective_target(room, entry):
        target = room.events.find(target_id)
        _put(room, room.position, entry.number, target.position if target else 0, target_id)


def note_redaction_in_gap(room: Room, entry: Entry) -> None:
    """Syncs have passed its place. No reader can hold a target that has come in the same page."""
    if not (target_id := _effective_target(room, entry)):
        return
    target = room.events.find(target_id)
    place = room.order.cursor_of(target.number) if target else b""
    is_new = target and room.page_after is not None and target.number > room.page_after
    if not is_new or place[:NUMBER_BYTES] != (entry.cursor or b"")[:NUMBER_BYTES]:
        announce(room, entry.number, target_id)
    else:
        note_redaction(room, entry)


def announce(room: Room, number: int, target_id: str) -> None:
    """Tell every device that has synced the room, though no event joins the end of the timeline."""
    _put(room, position := room.shard.next_position(), number, 0, target_id)
    ROOM.add(room.shard, room.room_id, Start(position, copy(card_of(room))))


def add_missed(
    room: Room,
    news: News,
    owed: Owed,
    through: int,
    shown: Container[int],
    most: int,
    sight: Sight | None = None,
) -> None:
    """Leaving out the redactions whose numbers are in `shown`. Pauses."""
    found = news.redactions
    for position, number, came_at, target_id in targets_from(room, owed.after + 1):
        if position > through:
            break
        is_synced = came_at <= owed.held_to and not (sight and owed.held_to == UNKNOWN)
        if number not in shown and (is_synced or (sight and _may_see(sight, target_id))):
            if len(found) >= most and position > found[-1].position:
                news.has_more_redactions = True
                break
            found.append(Missed(position, target_id, room.head.received_s * 1000))


def targets_in(room: Room) -> Iterator[str]:
    """Of the redactions that have applied since the anchor horizon. Pauses."""
    return (each.event_id for each in targets_from(room, 0))


def _may_see(sight: Sight, event_id: str) -> bool:
    found = sight.room.lookup(event_id)
    if isinstance(found, Found):
        return sight.sees(found.entry)
    return not isinstance(found, Compacted) or sight.could_have_seen(found)


def _effective_target(room: Room, entry: Entry) -> str | None:
    """If that depends on a forgotten sender, the search for the sender begins."""
    if not (target_id := entry.event.redacts):
        return None
    if not (room.head.horizon or room.events.find(target_id)):
        return None
    if not is_withheld(room, entry):
        return target_id
    if room.sender_of(target_id) is None:
        shard, server = room.shard, server_of(entry.event.sender)
        details = msgspec.msgpack.encode(Unproven(entry.number, server, target_id, stamp_ms(shard)))
        schedule_task(shard, Task(SEEK_SENDER, room.room_id, details))
    return None


def _put(room: Room, position: int, number: int, came_at: int, target_id: str) -> None:
    relations.hide_edits(room, target_id)
    note_target(room, Target(position, number, came_at, target_id))
