"""Leaving a restored room that all our members have left since the backup.

Peers show a server with no member nothing, not even that leave, so there is only their word. It is
taken if none disagrees, and one of them could have kicked those members anyway.
"""

import asyncio
from http import HTTPStatus
from itertools import islice

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused
from cairn.federation.inbound.room_keys import standing_in
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject
from cairn.protocol.names import MEMBER
from cairn.rooms.registry import require_room
from cairn.rooms.write.after_restore import BEHIND

MAX_MEMBERS = 20
MAX_ANSWER_BYTES = 1 << 20
REASON = "No longer a member when this server was restored from a backup"
_NOT_A_MEMBER = HTTPStatus.FORBIDDEN, "M_FORBIDDEN"
_WRONG_VERSION = HTTPStatus.BAD_REQUEST, "M_INCOMPATIBLE_ROOM_VERSION"


async def follow_lost_leaves(front: Front, room_id: str, servers: list[str]) -> None:
    """For a room of which these peers show us nothing. Raises if one gives no verdict yet."""
    members, superiors = await front.cluster.call(members_and_superiors, room_id)
    if set(superiors).isdisjoint(servers):
        return
    asking = (_has_none_of(front, server, room_id, [*members]) for server in servers)
    verdicts = dict(zip(servers, await asyncio.gather(*asking), strict=True))
    if False not in verdicts.values() and any(map(verdicts.get, superiors)):
        await front.cluster.call(leave_again, room_id, members)


async def _has_none_of(front: Front, server: str, room_id: str, members: list[str]) -> bool | None:
    """None if it does not know the room."""

    async def refusal_of(uri: str) -> tuple[int, str]:
        try:
            await remote(front).call(server, "GET", uri, JsonObject, limit=MAX_ANSWER_BYTES)
        except Refused as refusal:
            if refusal.is_passing:
                raise
            return refusal.remote_status, refusal.errcode
        return HTTPStatus.OK, ""

    # An ACL gives the same 403 as a leave, and may be lifted. It is checked before the version.
    uri = endpoint("v1/make_join/{}/{}", room_id, members[0], query={"ver": ["none"]})
    if (answer := await refusal_of(uri)) != _WRONG_VERSION:
        return None if answer[0] == HTTPStatus.NOT_FOUND else False
    for member in members:
        if await refusal_of(endpoint("v1/make_leave/{}/{}", room_id, member)) != _NOT_A_MEMBER:
            return False
    return True


@operation
def members_and_superiors(shard: Shard, room_id: str) -> tuple[dict[str, int], list[str]]:
    """Our members with the numbers of their joins, and the servers that may kick them all."""
    room, ranks = require_room(shard, room_id), standing_in(shard, room_id).ranks
    members = dict(islice(room.members("join", shard.server_name), MAX_MEMBERS + 1))
    if not 0 < len(members) <= MAX_MEMBERS:
        return {}, []
    levels = room.power_levels()
    highest, needed = max(map(levels.user, members)), levels.needed("kick")
    return members, [server for server, rank in ranks.items() if rank > highest and rank >= needed]


@operation
def leave_again(shard: Shard, room_id: str, members: dict[str, int]) -> None:
    """Each but those who have joined anew since the peers were asked."""
    room = require_room(shard, room_id)
    with room.writing():
        BEHIND.delete(shard, room_id)
        for user_id, number in members.items():
            if room.state_number((MEMBER, user_id)) == number:
                room.send(user_id, MEMBER, {"membership": "leave", "reason": REASON}, user_id)
