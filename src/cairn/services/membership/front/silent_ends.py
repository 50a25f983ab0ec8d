"""Asking about members' invites and knocks in rooms that this server is not in.

Synapse sends no word of a ban, or of another moderator's kick, to a server outside the room.
"""

import asyncio
import logging
from collections import defaultdict

from cairn.accounts.hidden_invites import Unanswered, list_unanswered, show_unanswered
from cairn.accounts.memberships import Membership
from cairn.cluster.duties import Duties
from cairn.cluster.front import Front, standing
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions.members import other_servers
from cairn.rooms.membership import rows
from cairn.rooms.registry import open_room
from cairn.runtime.clock import now_ms
from cairn.services.membership.front import requests

logger = logging.getLogger(__name__)

ROUND_S = 1800.0
FRESH_MS = 300_000
"""A newer invite is not asked about, as its sender stores it only after we have shown it."""
MAX_SERVERS = 3
BATCH = 256
"""A round reads on until it has this many to ask about."""


@operation("membership.last_known_servers")
def last_known_servers(shard: Shard, room_id: str, user_id: str) -> list[str] | None:
    """None if our copy of the room, or the member's handshake, will tell of the membership."""
    room, row = open_room(shard, room_id), rows.read(shard, room_id, user_id)
    if (room and room.is_joined) or row.doubt or row.signed or row.strays:
        return None
    return other_servers(room) if room else []


@standing
class SilentEnds:
    def __init__(self, front: Front) -> None:
        self._front, self._call = front, front.cluster.call
        front.service(Duties).add(self._watch)

    async def _watch(self, index: int) -> None:
        while True:
            await self._ask_round(index)
            await asyncio.sleep(ROUND_S)

    async def _ask_round(self, index: int) -> None:
        """Servers are asked side by side, so that the mute ones time out together."""
        start, failed, batch = b"", set[str](), list[Unanswered]()
        while True:
            page, start = await self._call(list_unanswered, index, start)
            batch += [each for each in page if abs(now_ms() - each[2].recorded_ms) > FRESH_MS]
            if len(batch) >= BATCH or not start:
                lanes = defaultdict[str, list[Unanswered]](list)
                for each in batch:
                    lanes[self._first_server(each[2])].append(each)
                await asyncio.gather(*(self._check_each(lane, failed) for lane in lanes.values()))
                batch = []
            if not start:
                return

    def _first_server(self, held: Membership) -> str:
        return next(iter(held.servers_besides(self._front.server_name)), "")

    async def _check_each(self, lane: list[Unanswered], failed: set[str]) -> None:
        for user_id, room_id, pending in lane:
            try:
                await self._check(user_id, room_id, pending, failed)
            except Exception as error:  # One damaged room must not restart the round.
                logger.info("Could not ask about %s in %s: %r", user_id, room_id, error)

    async def _check(self, user_id: str, room_id: str, held: Membership, failed: set[str]) -> None:
        """`failed` collects the servers that are not asked again in this round."""
        front = self._front
        if (last_known := await self._call(last_known_servers, room_id, user_id)) is None:
            return
        servers = [server_of(held.sender)]
        if front.is_local(held.sender):
            servers = last_known if held.room_position else held.servers_besides(front.server_name)
        answers = []
        for server in (servers := servers[:MAX_SERVERS]):
            try:
                if server not in failed:
                    answers.append(await requests.cited_by(front, server, room_id, user_id))
            except MatrixError:
                failed.add(server)
        stands = any(cited and held.event_id in cited for cited in answers)
        if stands or (None in answers and failed.isdisjoint(servers)):
            await self._call(show_unanswered, user_id, room_id, held.event_id, stands)
