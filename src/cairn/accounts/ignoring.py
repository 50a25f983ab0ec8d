"""Whom a user ignores, and what they are owed when they stop."""

from cairn.accounts.memberships import memberships_of, show_again
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import decode_object

IGNORED_USERS = "m.ignored_user_list"


def ignored_in(stored: bytes | None, user_id: str) -> frozenset[str]:
    users = decode_object(stored or b"{}").get("ignored_users")
    return frozenset(users) - {user_id} if isinstance(users, dict) else frozenset()


def reveal_invites(shard: Shard, user_id: str, old_list: bytes, new_list: bytes) -> None:
    """Devices' tokens have passed the invites that the old list hid."""
    if pardoned := ignored_in(old_list, user_id) - ignored_in(new_list, user_id):
        for room_id, held in list(memberships_of(shard, user_id)):
            if held.membership == "invite" and held.sender in pardoned:
                show_again(shard, user_id, room_id, held)
