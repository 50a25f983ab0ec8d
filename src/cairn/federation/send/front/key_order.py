"""Holding a member's message until the room keys that they sent before it are queued.

The keys are in the log of the member's shard, and the message in the room's. Either log may be read
first, above all after a restart. So the member's shard is asked for its last EDU once the message
has come, and the room waits until that is read. What waits is bounded by the logs, which keep it.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterable
from itertools import islice

from cairn.cluster.front import Front
from cairn.federation.send.front.parcels import Parcel
from cairn.protocol.errors import MatrixError
from cairn.rooms.outbox.outbound_log import last_edu
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

PATIENCE_S = 60.0
"""A shard that stays down must not silence, for good, every room in which its members spoke."""
REST_S = 0.05
"""Between two questions to one shard, so that many messages share one."""
RETRY_S = 0.2
RELEASED_PER_TURN = 100

HandOut = Callable[[Parcel, str, list[str]], None]


class KeyOrder:
    def __init__(self, front: Front, tasks: Tasks, hand_out: HandOut) -> None:
        self._front = front
        self._tasks = tasks
        self._hand_out = hand_out
        self._rooms: dict[str, deque[tuple[Parcel, list[str]]]] = {}
        self._logs = [_Log(front, tasks, index) for index in range(front.cluster.shard_count)]

    def hold(self, parcel: Parcel, room_id: str, servers: list[str]) -> bool:
        """False if the parcel can go at once. Otherwise it is handed out later, in order."""
        if not parcel.number or isinstance(parcel.row, DurableEdu):
            return False
        if room_id not in self._rooms:
            if self._shard_of_keys(parcel) is None:
                return False
            self._rooms[room_id] = deque()
            self._tasks.spawn(self._release(room_id))
        self._rooms[room_id].append((parcel, servers))
        return True

    def note_read(self, index: int, number: int) -> None:
        """A shard's EDUs up to this row have been handed out."""
        self._logs[index].note_read(number)

    def first_held(self) -> dict[int, int]:
        """By shard, the number of the earliest row that waits here."""
        firsts = sorted((each[0][0].number, each[0][0].shard) for each in self._rooms.values())
        return {shard: number for number, shard in reversed(firsts)}

    async def wait_for_keys(self, indexes: Iterable[int]) -> None:
        """Until the EDUs that these shards have committed by now are handed out."""
        if rounds := [self._logs[index].next_round() for index in indexes]:
            await asyncio.wait(rounds)

    def _shard_of_keys(self, parcel: Parcel) -> int | None:
        row = parcel.row
        if not isinstance(row, Pdu) or row.event.state_key is not None:
            return None
        index = self._front.cluster.shard_of(row.event.sender)
        return None if index == parcel.shard else index

    async def _release(self, room_id: str) -> None:
        waiting = self._rooms[room_id]
        while count := len(waiting):
            shards = {self._shard_of_keys(parcel) for parcel, _ in islice(waiting, count)}
            await self.wait_for_keys(index for index in shards if index is not None)
            for released in range(1, count + 1):
                if released % RELEASED_PER_TURN == 0:
                    await asyncio.sleep(0)
                parcel, servers = waiting.popleft()
                self._hand_out(parcel, room_id, servers)
        del self._rooms[room_id]


class _Log:
    """How far one shard's log has been read."""

    def __init__(self, front: Front, tasks: Tasks, index: int) -> None:
        self._cluster = front.cluster
        self._tasks = tasks
        self._index = index
        self._read = 0
        self._has_moved = asyncio.Event()
        self._next: asyncio.Future[None] | None = None
        self._is_asking = False

    def note_read(self, number: int) -> None:
        self._read = max(self._read, number)
        self._has_moved.set()

    def next_round(self) -> asyncio.Future[None]:
        """Not the one under way, whose answer may be older than the caller's message."""
        if self._next is None:
            self._next = asyncio.get_running_loop().create_future()
        if not self._is_asking:
            self._is_asking = True
            self._tasks.spawn(self._ask_in_rounds())
        return self._next

    async def _ask_in_rounds(self) -> None:
        while (current := self._next) is not None:
            self._next = None
            try:
                async with asyncio.timeout(PATIENCE_S):
                    await self._catch_up()
            except TimeoutError:
                logger.warning("Shard %d is away, so messages go ahead of its keys", self._index)
            current.set_result(None)
            await asyncio.sleep(REST_S)
        self._is_asking = False

    async def _catch_up(self) -> None:
        while True:
            try:
                last = await self._cluster.call(last_edu, self._index)
                break
            except (Unavailable, MatrixError):
                await asyncio.sleep(RETRY_S)
        while self._read < last:
            self._has_moved.clear()
            await self._has_moved.wait()
