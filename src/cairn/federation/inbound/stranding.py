"""Letting members read the messages that have waited too long behind a missing event.

They stay in the inbox for their verdicts, unless their origin needs the space.
"""

from cairn.cluster.shard.shard import Shard
from cairn.federation.inbound.backlog import Backlog, Hole, Waiter
from cairn.federation.inbound.built_on import copy_of
from cairn.federation.inbound.edu_barriers import Escorted
from cairn.federation.inbound.inbox import Inbox
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import HISTORY_VISIBILITY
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
    new = _not_yet_offered(shard, backlog)
    private = _with_unknown_readers(room, backlog) if new else set()
    for _, heir, hole in sorted((e for e in new if e[1] not in private), key=lambda e: e[0]):
        room = require_room(shard, room_id)
        with room.writing():
            if heir.lacks and (copy := copy_of(room, heir)) is not None:
                if room.show_stranded(copy[1], copy[0]) and heir.copies:
                    backlog.shown[heir] = hole
                heir.was_offered = True
        shard.pause()
    backlog.offered_at = began_s


def _not_yet_offered(shard: Shard, backlog: Backlog) -> list[tuple[int, Waiter, Hole]]:
    """Each with its depth, and an overdue hole that it is behind. Pauses."""
    # What is set aside will come by itself, after the room keys that were sent before it.
    aside, new = shard.local(Escorted).event_ids, []
    behind = {hole.event_id: hole for hole in backlog.overdue() if hole.event_id not in aside}
    for hole in list(backlog.holes.values()):
        if first := shard.local(Inbox).dropped_behind(backlog.room_id, hole.event_id):
            backlog.note_overdue(hole)
            behind[hole.event_id] = first
        shard.pause()
    for heir in backlog.heirs(list(behind)):
        if found := next(filter(None, map(behind.get, heir.lacks)), None):
            behind[heir.event_id] = found
            if heir in backlog.shown:
                backlog.shown[heir] = found
            elif heir.copies and not heir.was_offered:
                new.append((heir.copies[0][1], heir, found))
        shard.pause()
    return new


def _with_unknown_readers(room: Room, backlog: Backlog) -> set[Waiter]:
    """Those that may follow a waiting change of visibility, or removal of our member. Pauses."""
    inbox, starts = room.shard.local(Inbox), []
    for waiter in list(backlog.waiters.values()):
        if waiter.shuts_out is None and (copy := copy_of(room, waiter)) is not None:
            event = copy[1]
            is_ours = server_of(event.state_key or "") == room.shard.server_name
            is_removal = is_ours and event.membership in ("leave", "ban")
            is_setting = event.type == HISTORY_VISIBILITY and event.state_key == ""
            waiter.shuts_out = is_removal or is_setting
        starts += [waiter.event_id] if waiter.shuts_out else []
        room.shard.pause()
    if starts:  # What has given up its space may have led back to one.
        starts += [each for each in backlog.holes if inbox.dropped_behind(room.room_id, each)]
    found = set()
    for heir in backlog.heirs(starts):
        found.add(heir)
        room.shard.pause()
    return found
