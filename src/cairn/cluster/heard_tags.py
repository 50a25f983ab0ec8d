"""What a caller knows of one shard's position tags. See `cluster.shard.position_tags`."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable

from cairn.cluster.shard.position_tags import LAST_TAG, Tag
from cairn.net.rpc.connection import Connection, pack
from cairn.runtime.tasks import Tasks

TAGS_HEARD = 64
MAX_QUESTIONS = 1000
"""In one call."""

Ask = Callable[[list[Tag]], Awaitable[list[int]]]


class HeardTags:
    """All are from one history. After a rollback the caller makes a new one of these."""

    def __init__(self, index: int, ask: Ask) -> None:
        self.recent: deque[Tag] = deque(maxlen=TAGS_HEARD)
        """The last covers every position that the shard has sent."""
        self.connection: Connection | None = None
        """Its far end answers only from a history that has these tags."""
        self._index, self._ask = index, ask
        self._tasks = Tasks()
        self._turn = asyncio.Lock()
        self._next: tuple[list[Tag], asyncio.Task[list[int]]] | None = None

    def add(self, connection: Connection, tag: Tag) -> None:
        """A former owner's last tags can come late."""
        if not self.recent or tag[0] > self.recent[-1][0]:
            self.recent.append(tag)
            if connection is not self.connection:
                self.connection = None

    def switch_to(self, connection: Connection) -> None:
        """Call this ahead of the first call on a connection, whose frame the notice shares."""
        self.connection = connection
        if self.recent:
            connection.notify(LAST_TAG, pack((self._index, self.recent[-1])))

    async def judge(self, tag: Tag) -> int:
        """As `judge_tags`. One call is open at a time, and all who ask meanwhile share the next."""
        if self._next is None or len(self._next[0]) >= MAX_QUESTIONS:
            fresh: list[Tag] = []
            self._next = fresh, self._tasks.spawn(self._ask_in_turn(fresh))
        questions, verdicts = self._next
        place = len(questions)
        questions.append(tag)
        return (await asyncio.shield(verdicts))[place]

    async def _ask_in_turn(self, questions: list[Tag]) -> list[int]:
        async with self._turn:
            if self._next and self._next[0] is questions:
                self._next = None
            return await self._ask(questions)
