"""Asking what a back-dated state event replaced. See the shard's `successions`."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.successions import Doubt, doubted_successions, note_succession
from cairn.protocol.errors import MatrixError
from cairn.rooms.model import StateVersion
from cairn.rooms.write.overtaking import FROM_LEVEL

PATIENCE_S = 10.0
"""For each server. The room's waiting events are held up meanwhile."""
MAX_STEPS = 5


async def settle_successions(
    front: Front,
    room_id: str,
    source: str,
    states: list[StateVersion],
    sources: Callable[[list[str]], list[Source]],
) -> None:
    """For the states on which a gap is about to be crossed."""
    if front.cluster.view.level < FROM_LEVEL:
        return
    failed = set[str]()
    for doubt in await front.cluster.call(doubted_successions, room_id, source, states):
        for witness in sources([server for server in doubt.servers if server not in failed]):
            with suppress(MatrixError, TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    if await _tells(front, room_id, witness, doubt):
                        break
            failed.add(witness.server)


async def _tells(front: Front, room_id: str, witness: Source, doubt: Doubt) -> bool:
    event_id = doubt.event_id
    for _ in range(MAX_STEPS):
        if (state := await witness.state_before(event_id)) is None:
            return False
        if not (earlier := await front.cluster.call(note_succession, room_id, doubt, state)):
            return True
        event_id = earlier
    return False
