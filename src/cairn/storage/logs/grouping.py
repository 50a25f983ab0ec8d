"""Many callers' calls as one, since etcd's cost follows its calls far more than their bytes."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import unwatched
from cairn.storage.engine import Row
from cairn.storage.log import MAX_COMMIT_OPERATIONS, Change, Log, Span
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S, measure_commit

FULL_GROUP_BYTES = 512 << 10
"""Small, as etcd keeps its last 5,000 transactions in memory. A larger commit goes alone."""
GROUPS_IN_FLIGHT = 5
GATHER_S = 0.04
"""How long heartbeats wait for each other. They leave together, by clocks that differ a little."""
SPACING_S = 0.01
"""The least time between the starts of two groups. A lone caller does not wait for it."""


@dataclass(slots=True)
class _Entry:
    changes: Sequence[Change]
    size: int
    keys: set[bytes]
    """Those that it writes."""
    guarded: set[bytes]
    stale_at: float
    outcome: asyncio.Future[list[bool]]


class GroupCommit:
    """Holds no state that matters: each change still stands or falls by its own guards."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._waiting: deque[_Entry] = deque()
        self._lanes: set[asyncio.Task[None]] = set()
        self._next_start = 0.0
        self._was_shared = False
        self._gathering: asyncio.Task[None] | None = None

    async def commit_with_others(self, changes: Sequence[Change]) -> list[bool]:
        """For changes that many callers make at about the same time."""
        if self._gathering is None or self._gathering.done():
            self._gathering = asyncio.create_task(asyncio.sleep(GATHER_S))
        await asyncio.shield(self._gathering)
        return await self.commit(changes)

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        """As `Log.commit`, for changes that delete nothing."""
        if any(change.delete for change in changes):
            raise ValueError("A grouped commit cannot delete")
        entry = _Entry(
            changes,
            measure_commit(changes),
            {key for change in changes for key, _ in change.put},
            {key for change in changes for key, _ in change.expect},
            monotonic_s() + ANSWER_TIMEOUT_S,
            asyncio.get_running_loop().create_future(),
        )
        self._waiting.append(entry)
        if len(self._lanes) < GROUPS_IN_FLIGHT:
            self._lanes.add(asyncio.create_task(self._run_lane()))
        return await entry.outcome

    async def _run_lane(self) -> None:
        try:
            while self._waiting:
                is_shared = self._was_shared or len(self._lanes) > 1
                if is_shared and (early_s := self._next_start - monotonic_s()) > 0:
                    await asyncio.sleep(max(early_s, 0.001))
                elif group := self._take_group():
                    self._next_start = monotonic_s() + SPACING_S
                    self._was_shared = len(group) > 1
                    await self._send(group)
        finally:
            self._lanes.discard(asyncio.current_task())

    def _take_group(self) -> list[_Entry]:
        """Guards see the log as it was before the group, so no member may touch another's keys.

        One that would waits for the next group, and holds back only those that touch its own.
        """
        group: list[_Entry] = []
        passed_over: list[_Entry] = []
        written: set[bytes] = set()
        touched: set[bytes] = set()
        size = operations = 0
        while self._waiting:
            entry = self._waiting[0]
            if monotonic_s() > entry.stale_at:
                _fail([self._waiting.popleft()], Unavailable("The log is behind"))
                continue
            if entry.keys & touched or entry.guarded & written:
                passed_over.append(self._waiting.popleft())
            else:
                size += entry.size
                operations += sum(1 + len(each.expect) + len(each.put) for each in entry.changes)
                if group and (size > FULL_GROUP_BYTES or operations > MAX_COMMIT_OPERATIONS):
                    break
                group.append(self._waiting.popleft())
            written |= entry.keys
            touched |= entry.keys | entry.guarded
        self._waiting.extendleft(reversed(passed_over))
        return group

    async def _send(self, group: list[_Entry]) -> None:
        try:
            applied = iter(await self._log.commit([c for entry in group for c in entry.changes]))
        except Exception as error:
            _fail(group, error)
            return
        for entry in group:
            own = [next(applied) for _ in entry.changes]
            if not entry.outcome.done():
                entry.outcome.set_result(own)


class GroupRead:
    """Callers share the next read to start, and never one that began before they called."""

    def __init__(self, log: Log) -> None:
        self._log = log
        self._turn = asyncio.Lock()
        self._spans: set[Span] = set()
        self._next: asyncio.Task[dict[Span, list[Row]]] | None = None

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        if self._next is None:
            self._next = unwatched(self._read_for_all())
        self._spans.update(spans)
        found = await asyncio.shield(self._next)
        return [found[span] for span in spans]

    async def _read_for_all(self) -> dict[Span, list[Row]]:
        async with self._turn:
            spans, self._spans, self._next = list(self._spans), set(), None
            return dict(zip(spans, await self._log.read(spans), strict=True))


class SameTurnRead:
    """Reads that start in one turn of the loop share a call, and wait for no earlier call."""

    def __init__(self, read: Callable[[list[Span]], Awaitable[list[list[Row]]]]) -> None:
        self._read = read
        self._spans: list[Span] = []
        self._next: asyncio.Task[list[list[Row]]] | None = None

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        if self._next is None:
            self._next = unwatched(self._read_for_all())
        first = len(self._spans)
        self._spans += spans
        return (await asyncio.shield(self._next))[first : first + len(spans)]

    async def _read_for_all(self) -> list[list[Row]]:
        spans, self._spans, self._next = self._spans, [], None
        return await self._read(spans)


def _fail(entries: list[_Entry], error: Exception) -> None:
    for entry in entries:
        if not entry.outcome.done():
            entry.outcome.set_exception(error)
