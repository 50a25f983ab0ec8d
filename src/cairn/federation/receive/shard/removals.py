"""A kick or ban of our last members, whose parents nobody will give us.

A stock server answers nothing about a room to a server that is no longer in it. So such an event
would wait for ever, and its target would stay in a room that has put them out.
"""

from contextlib import suppress
from itertools import islice

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard.releasing import judge, release
from cairn.federation.judge.shard.judging import absent_parents
from cairn.protocol.auth import check_against_state
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.inbox.built_on import MOST_HEIRS, copy_of
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.membership.roll_calls import call_roll
from cairn.rooms.model import Found
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.write.arrival import authorities


@operation("federation.take_removal")
def take_removal(shard: Shard, room_id: str, event_id: str) -> bool:
    """For an event for which every server has refused the state. Whether it was such a removal."""
    room = require_room(shard, room_id)
    with room.writing():
        if room.is_joined:
            call_roll(room)  # The removal may be an earlier event, which nobody will send.
        backlog = shard.local(Inbox).backlogs.get(room_id)
        waiter = backlog.waiters.get(event_id) if backlog else None
        copy = copy_of(room, waiter) if waiter else None
        if not (backlog and waiter and copy and removes_member(room, event := copy[1])):
            return False
        later = (copy_of(room, heir) for heir in islice(backlog.heirs([event_id]), MOST_HEIRS))
        removed = {each.state_key for _, each in filter(None, later) if removes_member(room, each)}
        if len(removed | {event.state_key}) < room.joined_servers[shard.server_name]:
            return False
        # Our own state stands in for the peer's word, behind a marked gap, until that closes.
        release(room, judge(room, waiter, dict.fromkeys(absent_parents(room, event), room.current)))
        if waiter.copies:  # It cites auth events that we cannot get either.
            content = {"membership": "leave", "reason": f"Removed by {event.sender}"}
            with suppress(MatrixError):
                room.send(event.key[1], MEMBER, content, event.state_key)
    return True


def removes_member(room: Room, event: Event) -> bool:
    """One of ours, by someone whom the current state allows to."""
    user_id = event.state_key or ""
    return (
        event.membership in ("leave", "ban")
        and server_of(user_id) == room.shard.server_name
        and room.membership(user_id) == "join"
        and not is_withdrawal(room, event)
        and check_against_state(event, room.version, authorities(room, room.current)) is None
    )


def is_withdrawal(room: Room, event: Event) -> bool:
    """Of an invite that no room holds. It follows only that invite, and cites nobody's join."""
    cited = (
        each.entry.event for each in map(room.lookup, event.auth_events) if isinstance(each, Found)
    )
    follows_invite = event.membership == "leave" and set(event.prev_events) <= set(
        event.auth_events
    )
    return follows_invite and not any(each.membership == "join" for each in cited)
