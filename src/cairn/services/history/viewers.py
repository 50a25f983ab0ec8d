"""Who is reading, with what their account says about how rooms look to them."""

import asyncio

from cairn.accounts.account_data import GLOBAL, read_account_data
from cairn.accounts.ignoring import IGNORED_USERS, ignored_in
from cairn.accounts.memberships import membership_in
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.views.default_rules import PUSH_RULES
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import not_in_room


async def read_ignored(front: Front, user_id: str) -> frozenset[str]:
    stored = await front.cluster.call(read_account_data, user_id, GLOBAL, IGNORED_USERS)
    return ignored_in(stored, user_id)


@operation("history.preferences")
def _preferences(shard: Shard, user_id: str) -> list[bytes | None]:
    return [read_account_data(shard, user_id, GLOBAL, kind) for kind in (IGNORED_USERS, PUSH_RULES)]


async def read_preferences(front: Front, user_id: str) -> tuple[frozenset[str], bytes]:
    """Whom the user ignores, and their push rules if they have changed any."""
    ignored, rules = await front.cluster.call(_preferences, user_id)
    return ignored_in(ignored, user_id), rules or b""


async def viewer_of(front: Front, user_id: str, device_id: str, room_id: str) -> Viewer:
    """Refuses a room that the user has forgotten."""
    ignored, _ = await asyncio.gather(
        read_ignored(front, user_id), check_remembered(front, user_id, room_id)
    )
    return Viewer(user_id, device_id, ignored)


async def check_remembered(front: Front, user_id: str, room_id: str) -> None:
    held = await front.cluster.call(membership_in, user_id, room_id)
    if held is not None and held.is_forgotten:
        raise not_in_room()
