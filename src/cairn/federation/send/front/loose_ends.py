"""Asking a returning server about its extremities. See the shard's `loose_ends`."""

import asyncio
from contextlib import suppress

import msgspec

from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.gaps import plan_backfill
from cairn.federation.send.shard.bridges import LOOK, Watch
from cairn.federation.send.shard.loose_ends import (
    BETWEEN_LOOKS,
    end_look,
    plan_look,
    take_expired_end,
    unknown_ends,
)
from cairn.protocol.building import MAX_PREV_EVENTS

PATIENCE_S = 30.0
"""Synapse waits a minute for the answer to a pull."""


async def fetch_expired_ends(front: Front, room_id: str, server: str, ends: list[str]) -> None:
    """Gives them anchors again, so that a bridge can cite them."""
    call = front.cluster.call
    if not (unknown := await call(unknown_ends, room_id, server, ends[:MAX_PREV_EVENTS])):
        return
    survey, _ = await call(plan_backfill, room_id)
    source = Source(front, server, room_id, survey)
    with suppress(RemoteError, TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            for end in await source.events(unknown):
                is_expired = await call(take_expired_end, room_id, server, end, None)
                if is_expired and (state := await source.state_before(end.event_id)) is not None:
                    await call(take_expired_end, room_id, server, end, state)


@runs(LOOK, in_order=False, is_slow=True, retries=BETWEEN_LOOKS)
async def look(front: Front, task: Task) -> None:
    call, room_id = front.cluster.call, task.subject
    server, ends = msgspec.msgpack.decode(task.details, type=Watch).server, None
    if (user_id := await call(plan_look, room_id, server)) is None:
        return
    survey, _ = await call(plan_backfill, room_id)
    with suppress(RemoteError):
        cited, _ = await Source(front, server, room_id, survey).cited_for(user_id)
        ends = cited[:MAX_PREV_EVENTS]
        await fetch_expired_ends(front, room_id, server, ends if ends[1:] else [])
    await call(end_look, room_id, task, ends)
