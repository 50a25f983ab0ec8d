"""The ends of invites and knocks, which must reach a server that is not in their room."""

from cairn.accounts.memberships import PENDING, Doubt, end_early_knock, end_pending
from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.rooms.membership.machine import Doubted, Ended
from cairn.rooms.membership.rows import advance, open_knock
from cairn.rooms.model import StateChange
from cairn.rooms.room import Room

RELAY_END = "relay the end of an invite or knock"
RELAYS_FROM_LEVEL = 8


def withdrawn_user(event: Event, server_name: str) -> str | None:
    """Our user whose invite or knock it may end."""
    user_id = event.state_key or ""
    is_end = event.membership in ("leave", "ban") and is_user_id(user_id)
    return user_id if is_end and server_of(user_id) == server_name else None


def pass_on_withdrawal(shard: Shard, event: Event) -> None:
    """Call this for any event that no room will judge."""
    if user_id := withdrawn_user(event, shard.server_name):
        knock = open_knock(shard, event.room_id, user_id)
        if knock and knock.event.event_id in event.auth_events:
            post(shard, end_early_knock, user_id, event, knock.version, knock.held_id)
        post(shard, end_pending, user_id, event)


def note_ended_invites(room: Room, changes: list[StateChange]) -> None:
    ours = room.shard.server_name
    for change in changes:
        if change.old_membership not in PENDING or change.new_membership in ("invite", "join"):
            continue
        server = server_of(change.key[1])
        if server == ours or server in room.joined_servers or is_importing(room.shard):
            continue
        pending, end = room.event(change.old), room.event(change.new) if change.new else None
        if pending.membership == "invite":
            withdraw_unless_believed(room, pending, end)
        if end and _needs_relay(pending, end, ours) and level_of(room.shard) >= RELAYS_FROM_LEVEL:
            schedule_task(room.shard, Task(RELAY_END, room.room_id, end.event_id.encode()))


def _needs_relay(pending: Event, end: Event, ours: str) -> bool:
    """A Synapse sends a server outside the room only an inviter's own kick."""
    is_sent = server_of(end.sender) in (ours, server_of(end.key[1])) or (
        end.membership == "leave" and end.sender == pending.sender
    )
    is_withdrawn = server_of(pending.sender) == ours
    is_end = end.membership in ("leave", "ban") and pending.event_id in end.auth_events
    return is_end and not (is_sent or is_withdrawn)


def withdraw_unless_believed(room: Room, invite: Event, end: Event | None) -> None:
    """Outside a room, Synapse believes only the inviter's kick. Other ends need a withdrawal."""
    invitee = invite.key[1]
    is_believed = (
        end is not None
        and end.membership == "leave"
        and invite.event_id in end.auth_events
        and end.sender in (invite.sender, invitee)
    )
    if server_of(invite.sender) == room.shard.server_name and not is_believed:
        advance(room.shard, room.room_id, invitee, Ended(invite.event_id))


def doubt_knocks(room: Room, changes: list[StateChange]) -> None:
    """Once our last member has left, a Synapse will not say that it has refused one of these."""
    ours, servers = room.shard.server_name, room.joined_servers
    if room.is_joined or not servers or is_importing(room.shard):
        return
    if any(each.old_membership == "join" and server_of(each.key[1]) == ours for each in changes):
        server = max(servers, key=servers.__getitem__)
        for user_id, number in list(room.members("knock", ours)):
            doubt = Doubt(room.room_id, room.event_id(number), "", 0, server)
            advance(room.shard, room.room_id, user_id, Doubted(doubt))
