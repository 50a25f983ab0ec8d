"""The ends of invites and knocks, which reach us although we are not in their room."""

from cairn.accounts.memberships import end_early_knock, end_pending
from cairn.cluster.outbox import post
from cairn.cluster.shard.shard import Shard
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.rooms.membership.rows import open_knock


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
