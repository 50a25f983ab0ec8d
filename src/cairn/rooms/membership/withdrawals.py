"""The ends of invites and knocks, which must reach a server that is not in their room."""

from cairn.accounts.memberships import Doubt, end_early_knock, end_pending
from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.shard import Shard
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.rooms.membership.machine import Doubted, Ended
from cairn.rooms.membership.rows import advance, open_knock
from cairn.rooms.model import StateChange
from cairn.rooms.room import Room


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
        if change.old_membership != "invite" or change.new_membership in ("invite", "join"):
            continue
        server = server_of(change.key[1])
        if server == ours or server in room.joined_servers or is_importing(room.shard):
            continue
        end = room.event(change.new) if change.new_membership == "leave" else None
        withdraw_unless_believed(room, room.event(change.old), end)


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
