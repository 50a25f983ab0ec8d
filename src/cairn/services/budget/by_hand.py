"""`cairn compact`. Nothing is short of space, so it is spread out and live traffic goes first.

Either call may be cancelled. A shard then finishes what it has begun, and begins no more.
"""

import asyncio
from weakref import WeakValueDictionary

from cairn.cluster.front import Front
from cairn.rooms.compaction.auditing import free_space_now, records_written
from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.compaction.operations import Compaction
from cairn.rooms.compaction.retention import compact_with_all

LONGEST_TURN_S = 1.0
"""A large room's cut is mostly a background read, and other rooms need not wait for its end."""
WORKERS_PER_RECLAIM = 16
LOOK_S = 0.2
"""For a busy shard to show itself as one."""


class ByHand:
    def __init__(self, front: Front) -> None:
        self._cluster = front.cluster
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def compact(
        self,
        room_id: str,
        keep_newest: int | None,
        before_ms: int | None,
        dry_run: bool,
        unless_exempt: bool = False,
    ) -> Compaction:
        """One room at a time on each worker, which so has a rest while each cut is committed."""
        cluster, plan = self._cluster, self._cluster.view.plan
        owner = plan[cluster.shard_of(room_id)].owner if plan else ""
        cut = compact_with_all if unless_exempt else compact_one_room
        async with self._turns.setdefault(owner, asyncio.Lock()):
            cutting = asyncio.create_task(
                cluster.call(cut, room_id, keep_newest, before_ms, dry_run)
            )
            try:
                await asyncio.wait([cutting], timeout=LONGEST_TURN_S)
            except asyncio.CancelledError:
                cutting.cancel()
                raise
        return await cutting

    async def reclaim(self) -> None:
        """A few shards at a time, as each writes to every node's disk, beside the log."""
        waiting = enumerate(await self._cluster.call_all(records_written))
        await asyncio.sleep(LOOK_S)

        async def work_through() -> None:
            for index, written in waiting:
                await self._cluster.call(free_space_now, index, written)

        at_once = 1 + len(self._cluster.view.workers) // WORKERS_PER_RECLAIM
        await asyncio.gather(*(work_through() for _ in range(at_once)))
