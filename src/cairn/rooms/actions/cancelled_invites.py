"""Repeating a kick, if another server adds the invite that it cancelled.

Such a kick cannot cite the invite, which the room lacks until the invitee's server has signed it.
That server may add its own copy, and resolution then applies the kick first.
"""

from http import HTTPStatus

from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.actions.taking_over import most_powerful_member
from cairn.rooms.model import StateChange
from cairn.rooms.past.member_events import member_events_from
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room


def watch_kicks(room: Room, changes: list[StateChange]) -> None:
    shard = room.shard
    for change in changes:
        is_back = change.old_membership == "leave" and change.new_membership in ("invite", "join")
        if not is_back or server_of(change.key[1]) == shard.server_name:
            continue
        is_live = not (is_importing(shard) or room.head.join)
        if is_live and _is_undone(room, change.old, change.new):
            post(shard, repeat_kick, room.room_id, change.old)


@operation("membership.repeat_kick", is_postable=True)
def repeat_kick(shard: Shard, room_id: str, number: int) -> None:
    room = require_room(shard, room_id)
    with room.writing():
        kick = room.event(number)
        is_undone = _is_undone(room, number, room.state_number(kick.key))
        if is_undone and not _repeat(room, kick, kick.sender):
            _repeat(room, kick, most_powerful_member(room) or kick.sender)


def _repeat(room: Room, kick: Event, sender: str) -> bool:
    """False if this sender has left, or lacks the power."""
    try:
        room.send(sender, MEMBER, dict(kick.content), kick.key[1])
    except MatrixError as refusal:
        if refusal.status != HTTPStatus.FORBIDDEN:
            raise
        return False
    return True


def _is_undone(room: Room, leave: int, now: int) -> bool:
    """Whether our kick gave way to an invite that we made before it, and that arrived after it.

    Every remote rejoin asks. The leave and its anchor may be old and packed, so they are read last.
    """
    if now <= leave or leave in room.graph.node(now).auth:
        return False
    newer = (each.event for each in member_events_from(room, now, after=leave))
    invite, ours = next((e for e in newer if e.membership != "join"), None), room.shard.server_name
    if not (invite and invite.membership == "invite" and server_of(invite.sender) == ours):
        return False
    kick = room.event(leave)
    return (
        server_of(kick.sender) == ours
        and kick.event_id not in invite.auth_events
        and invite.depth <= kick.depth
    )
