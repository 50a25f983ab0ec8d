"""Letting members read the messages that have waited too long behind a missing event.

They stay in the inbox for their verdicts, unless their origin needs the space.
"""

from cairn.cluster.shard.shard import Shard
from cairn.federation.inbound.built_on import copy_of
from cairn.federation.inbound.edu_barriers import Escorted
from cairn.federation.inbound.inbox import Inbox
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.runtime import clock

AFTER_REFUSAL_S = 10.0
"""If the origin has said no. A way past, on some server's word for a state, is tried sooner."""
AFTER_SILENCE_S = 60.0


def show_stranded(shard: Shard, room_id: str) -> None:
    room, began_s = require_room(shard, room_id), clock.monotonic_s()
    if (backlog := shard.local(Inbox).backlogs.get(room_id)) is None or not room.is_joined:
        return
    # What is set aside will come by itself, after the room keys that were sent before it.
    aside, new = shard.local(Escorted).event_ids, []
    for heir in backlog.heirs(h.event_id for h in backlog.overdue() if h.event_id not in aside):
        if heir.copies and not heir.was_offered:
            new.append((heir.copies[0][1], heir))
        shard.pause()
    for _, heir in sorted(new, key=lambda each: each[0]):
        room = require_room(shard, room_id)
        with room.writing():
            if heir.lacks and (copy := copy_of(room, heir)) is not None:
                if room.show_stranded(copy[1], copy[0]) and heir.copies:
                    backlog.shown[heir] = None
                heir.was_offered = True
        shard.pause()
    backlog.offered_at = began_s


def was_dropped(room: Room, event_id: str) -> bool:
    """It is shown, and has given up its space. It is not taken back while the room is stuck."""
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    if backlog is None or event_id in backlog.waiters or not backlog.overdue():
        return False
    return (record := room.events.find(event_id)) is not None and record.is_stranded
