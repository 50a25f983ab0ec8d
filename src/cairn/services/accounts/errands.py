"""Running the errands that account shards leave. The fronts share the shards out among them."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from cairn.accounts.errands import (
    DOORBELL,
    Errand,
    finish_errand,
    pending_errands,
)
from cairn.cluster.front import Front, standing
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

Runner = Callable[[Front, Errand], Awaitable[None]]

MAX_RUNNING = 64
MAX_HELD = 10_000
"""With those that rest or wait for their turn, which must keep no other from running."""
ADOPT_INTERVAL_S = 0.25
FIRST_RETRY_S, LAST_RETRY_S = 0.5, 300.0

_RUNNERS: dict[str, Runner] = {}
_UNORDERED: set[str] = set()
_SLOW: set[str] = set()


def errand(
    kind: str, *, in_order: bool = True, is_slow: bool = False
) -> Callable[[Runner], Runner]:
    """Say how a kind of errand is done. It must be harmless to repeat, even at the same time.

    Slow kinds, which may all be waiting for dead servers, take turns only with each other.
    """

    def register(runner: Runner) -> Runner:
        _RUNNERS[kind] = runner
        if not in_order:
            _UNORDERED.add(kind)
        if is_slow:
            _SLOW.add(kind)
        return runner

    return register


@standing
class Errands:
    def __init__(self, front: Front) -> None:
        self._front = front
        count = front.cluster.shard_count
        self._shards = {key_on_shard(index, count): index for index in range(count)}
        self._bells = {key: asyncio.Event() for key in self._shards}
        self._watchers: dict[str, asyncio.Task[None]] = {}
        self._slots = asyncio.Semaphore(MAX_HELD)
        self._turns = asyncio.Semaphore(MAX_RUNNING)
        self._slow_turns = asyncio.Semaphore(MAX_RUNNING)
        self._last: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._feed = front.feeds.open(DOORBELL, lambda key, *_: self._ring(key), self._ring)
        front.tasks.repeat(self._adopt, ADOPT_INTERVAL_S)

    def _ring(self, key: str) -> None:
        self._bells[key].set()

    async def _adopt(self) -> None:
        for key, index in self._shards.items():
            is_ours = self._front.is_in_charge(index)
            watcher = self._watchers.get(key)
            if is_ours and (watcher is None or watcher.done()):
                self._watchers[key] = self._front.tasks.spawn(self._watch(key, index))
            elif watcher is not None and not is_ours:
                self._watchers.pop(key).cancel()
                self._feed.drop(key)

    async def _watch(self, key: str, index: int) -> None:
        started = 0
        while True:
            await self._feed.follow([key])
            self._bells[key].clear()
            while page := await self._front.cluster.call(pending_errands, index, started):
                for pending in page:
                    await self._slots.acquire()
                    self._start(pending)
                started = page[-1].number
            await self._bells[key].wait()

    def _start(self, pending: Errand) -> None:
        """One user's errands of one kind run in order, unless the kind needs none."""
        lane = (pending.user_id, pending.kind)
        work = self._run(pending, None if pending.kind in _UNORDERED else self._last.get(lane))
        task = self._last[lane] = self._front.tasks.spawn(work)

        def finished(_: object) -> None:
            self._slots.release()
            if self._last.get(lane) is task:
                del self._last[lane]

        task.add_done_callback(finished)

    async def _run(self, pending: Errand, previous: asyncio.Task[None] | None) -> None:
        if previous is not None:
            await asyncio.wait([previous])
        rest_s = FIRST_RETRY_S
        while True:
            try:
                async with self._slow_turns if pending.kind in _SLOW else self._turns:
                    await _RUNNERS[pending.kind](self._front, pending)
                await self._front.cluster.call(finish_errand, pending.user_id, pending.number)
                return
            except (Unavailable, MatrixError) as error:
                logger.info("Will try again to %s of %s: %s", pending.kind, pending.user_id, error)
            await asyncio.sleep(rest_s)
            rest_s = min(2 * rest_s, LAST_RETRY_S)
