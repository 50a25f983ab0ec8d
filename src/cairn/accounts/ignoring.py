"""Whom a user ignores, whether they block invites, and what they are owed when they stop."""

from cairn.accounts.memberships import memberships_of, show_again
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import decode_object

IGNORED_USERS = "m.ignored_user_list"
INVITE_PERMISSION = "m.invite_permission_config"


def ignored_in(stored: bytes | None, user_id: str) -> frozenset[str]:
    users = decode_object(stored or b"{}").get("ignored_users")
    return frozenset(users) - {user_id} if isinstance(users, dict) else frozenset()


def blocks_invites(stored: bytes | None) -> bool:
    return decode_object(stored or b"{}").get("default_action") == "block"


def reveal_invites(shard: Shard, user_id: str, kind: str, old: bytes, new: bytes) -> None:
    """For a change of global account data. Devices' tokens have passed the invites that it hid."""
    is_unblocked = kind == INVITE_PERMISSION and blocks_invites(old) and not blocks_invites(new)
    pardoned = ignored_in(old, user_id) - ignored_in(new, user_id) if kind == IGNORED_USERS else ()
    if is_unblocked or pardoned:
        for room_id, held in list(memberships_of(shard, user_id)):
            if held.membership == "invite" and (is_unblocked or held.sender in pardoned):
                show_again(shard, user_id, room_id, held)
