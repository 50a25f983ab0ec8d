"""Registration on a restored server. See `cairn.accounts.lost_names`."""

import asyncio

from cairn.accounts.lifecycle import check_name
from cairn.cluster.front import Front
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import TASKS, Task
from cairn.protocol.errors import retry_later
from cairn.rooms.registry import open_room
from cairn.rooms.write.after_restore import BEHIND, CATCH_UP, unsettled_restore
from cairn.runtime.clock import monotonic_s

PATIENCE_S, POLL_S = 10.0, 0.5
CLOSED_MS = 3_600_000
"""The longest that a room whose peers are away keeps registration closed."""


async def refuse_lost_name(front: Front, user_id: str) -> None:
    """Rooms that are catching up are about to show names. A refusal is kinder than a lock."""
    if await front.cluster.call(check_name, user_id) is None:
        return
    deadline = monotonic_s() + PATIENCE_S
    while any(await front.cluster.call_all(has_rooms_behind)):
        if monotonic_s() > deadline:
            raise retry_later(
                "This server is catching up after a restore. "
                "Try again later, or ask an admin to create the account",
                30_000,
            )
        await asyncio.sleep(POLL_S)


@operation("accounts.has_rooms_behind")
def has_rooms_behind(shard: Shard, index: int) -> bool:
    if unsettled_restore(shard) is not None:
        return True
    if next(BEHIND.under(shard), None):
        for _, task in TASKS.under(shard):
            if task.kind == CATCH_UP and _is_awaited(shard, task):
                return True
            shard.pause()
    return False


def _is_awaited(shard: Shard, catch_up: Task) -> bool:
    """A server that was only invited gets one chance: nothing shows that it ever came."""
    since_ms = BEHIND.get(shard, catch_up.subject)
    if since_ms is None or aged_ms(shard) >= since_ms + CLOSED_MS:
        return False
    room = open_room(shard, catch_up.subject)
    return room is not None and (not catch_up.failures or len(room.joined_servers) > 1)
