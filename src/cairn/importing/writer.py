"""Calls from the importing command to the shards, no faster than the budget has room for."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from itertools import takewhile
from typing import ParamSpec, TypeVar, cast

import msgspec

from cairn.cluster.budget.pacing import Lane
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.ownership.viewing import POLL_INTERVAL_S, ViewFollower
from cairn.cluster.shard.operations import Operation, shard_of
from cairn.importing.shard.ending import set_deferred
from cairn.importing.shard.phase import call_in_run, count_posts
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks

P = ParamSpec("P")
R = TypeVar("R")
T = TypeVar("T")

BATCH_BYTES = 256 << 10
MAX_ITEM_BYTES = 3 << 20
"""With the rest of its batch, it must fit in one step of a shard."""
AT_ONCE = 32
PATIENCE_S = 120.0
FULL_PATIENCE_S = 600.0
"""Several of the governor's longest rounds."""
BURST_S = 0.1
POSTS_POLL_S = 0.02
RETRY_S = 0.2


class Stalled(Exception):
    """The budget has no room, and the caller may not wait for it now."""


class Writer:
    def __init__(self, access: Access, bytes_per_s: float, run: int, writers: int = 1) -> None:
        """So many `writers` share the rate."""
        self.access = access
        self._writers = writers
        self.run = run
        self.cluster = Cluster("", access.charter.shard_count, access.dialer)
        self._lane = Lane.WRITES
        self.bytes_per_s = bytes_per_s
        self.may_wait: Callable[[], bool] = lambda: True
        self._room_at = self._rate_at = 0.0
        """When the budget's pace, and the operator's rate, allow what was written."""
        self._turn = asyncio.Lock()
        self._tasks = Tasks()
        seeds = [node.worker_address(0) for node in access.charter.roster.storage()]
        self._views = ViewFollower(self.cluster, "", seeds)

    async def __aenter__(self) -> "Writer":
        await persist(self._views.refresh, POLL_INTERVAL_S, PATIENCE_S)
        self._tasks.repeat(self._views.keep_up, POLL_INTERVAL_S)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._tasks.cancel()

    @property
    def is_waiting_for_room(self) -> bool:
        view = self.cluster.view
        return view.is_divided and not (view.pace and view.pace[self._lane])

    async def write(self, operation: Operation[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        await self.make_room(len(msgspec.msgpack.encode(args)), Lane.WRITES)
        return await self.call(operation, *args, **kwargs)

    async def call(self, operation: Operation[P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Like `write`, for what takes no room."""
        index = shard_of(cast(str | int, args[0]), self.cluster.shard_count)
        call = operation.name, bytes(operation.encode_arguments(args, kwargs))
        result = await self.cluster.call(call_in_run, index, self.run, *call)
        return operation.decode_result(msgspec.Raw(result))

    def deferred(
        self, operation: Operation[P, None], /, *args: P.args, **kwargs: P.kwargs
    ) -> bytes:
        """A call for `defer`."""
        return bytes(operation.encode_arguments(args, kwargs))

    async def defer(self, name: str, subject: str, calls: dict[str, bytes]) -> None:
        """Calls of an operation, by item, for the end of the import. An empty one is withdrawn."""
        for batch in in_batches(calls.items()):
            await self.write(set_deferred, subject, name, batch)

    async def make_room(self, size: int, lane: Lane) -> None:
        """The governor compacts, and publishes the rate that the disks have room for."""
        async with self._turn:
            pace, shared = await self._open_rate(lane), size * self._writers
            earliest = monotonic_s() - BURST_S
            self._room_at = max(self._room_at, earliest) + shared / pace
            self._rate_at = max(self._rate_at, earliest) + shared / self.bytes_per_s
            await asyncio.sleep(max(0.0, self._room_at - monotonic_s()))
            await self.keep_to_rate()

    async def keep_to_rate(self) -> None:
        """A wait that the caller cannot afford now is left for its next call."""
        while (left_s := self._rate_at - monotonic_s()) > 0 and self.may_wait():
            await asyncio.sleep(min(left_s, POLL_INTERVAL_S))

    async def await_room(self) -> None:
        """For the write that was stalled."""
        await self._open_rate(self._lane)

    async def await_posts(self) -> None:
        """Until the shards have applied all that they have posted to each other."""
        before = None
        while None in (counts := await self.cluster.call_all(count_posts)) or counts != before:
            if None in (before := counts):
                await asyncio.sleep(POSTS_POLL_S)

    async def _open_rate(self, lane: Lane) -> int:
        began_s, self._lane = monotonic_s(), lane
        while True:
            view = self.cluster.view
            if view.is_divided and view.pace and view.pace[lane]:
                return view.pace[lane]
            if not self.may_wait():
                raise Stalled
            if monotonic_s() > self.cluster.heard_at + PATIENCE_S:
                raise Unavailable("No shard worker answers")
            if monotonic_s() > began_s + FULL_PATIENCE_S:
                raise SetupError(
                    "The budget is full, and compaction frees nothing more. "
                    "Raise it with cairn budget set, and run this command again."
                )
            await asyncio.sleep(POLL_INTERVAL_S)


async def patiently(step: Callable[[], Awaitable[T]]) -> T:
    return await persist(step, RETRY_S, PATIENCE_S)


def fits(item: object, beside: int = 0) -> bool:
    """In one step of a shard, beside so many like it. The comparison names one that does not."""
    return len(msgspec.msgpack.encode(item)) <= MAX_ITEM_BYTES // (beside + 1)


def in_fitting_batches(items: Iterable[T]) -> Iterator[list[T]]:
    return in_batches(filter(fits, items))


def in_batches(items: Iterable[T]) -> Iterator[list[T]]:
    """Each small enough for one call."""
    batch, size = list[T](), 0
    for item in items:
        batch.append(item)
        if (size := size + len(msgspec.msgpack.encode(item))) > BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


async def several_at_once(items: Iterable[T], work: Callable[[T], Awaitable[None]]) -> None:
    """The first failure ends them all.

    A stall cancels nothing, as a call that is on its way could land after its repetition.
    """
    waiting, is_stalled = iter(items), False

    async def take_turns() -> None:
        nonlocal is_stalled
        try:
            for item in takewhile(lambda _: not is_stalled, waiting):
                await work(item)
        except Stalled:
            is_stalled = True

    try:
        async with asyncio.TaskGroup() as group:
            for _ in range(AT_ONCE):
                group.create_task(take_turns())
    except ExceptionGroup as failures:
        raise failures.exceptions[0] from None
    if is_stalled:
        raise Stalled
