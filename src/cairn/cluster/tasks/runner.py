"""Running the tasks that shards leave. The fronts share the shards out among them."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import count

from cairn.cluster.duties import Duties
from cairn.cluster.front import Front, standing
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.cluster.tasks.queue import (
    DOORBELL,
    Task,
    finish_task,
    note_failure,
    pending_tasks,
)
from cairn.protocol.errors import MatrixError
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

Runner = Callable[[Front, Task], Awaitable[None]]

MAX_RUNNING = 64
MAX_HELD = 10_000
"""With those that rest or wait for their turn, which must keep no other from running."""
RETRIES = Backoff(0.5, 300.0)

_RUNNERS: dict[str, Runner] = {}
_UNORDERED: set[str] = set()
_SLOW: set[str] = set()
_STORED_RETRIES: dict[str, Backoff] = {}


def runs(
    kind: str, *, in_order: bool = True, is_slow: bool = False, retries: Backoff | None = None
) -> Callable[[Runner], Runner]:
    """Say how a kind of task is done. It must be harmless to repeat, even at the same time.

    The tasks of a slow kind, which may all be waiting for dead servers, have turns of their own.
    `retries` is for a kind that may fail for days. Each failure then schedules the task again on
    its shard. Any other kind rests in its front's memory, so a new front tries it at once.
    """

    def register(runner: Runner) -> Runner:
        _RUNNERS[kind] = runner
        if not in_order:
            _UNORDERED.add(kind)
        if is_slow:
            _SLOW.add(kind)
        if retries:
            _STORED_RETRIES[kind] = retries
        return runner

    return register


@standing
class TaskRunner:
    def __init__(self, front: Front) -> None:
        self._front = front
        shards = front.cluster.shard_count
        self._keys = [key_on_shard(index, shards) for index in range(shards)]
        self._bells = {key: asyncio.Event() for key in self._keys}
        self._slots = asyncio.Semaphore(MAX_HELD)
        self._turns = asyncio.Semaphore(MAX_RUNNING)
        self._slow_turns = {kind: asyncio.Semaphore(MAX_RUNNING) for kind in _SLOW}
        self._last: dict[tuple[str, str], asyncio.Task[None]] = {}
        self._feed = front.feeds.open(DOORBELL, lambda key, *_: self._ring(key), self._ring)
        front.service(Duties).add(self._watch)

    def _ring(self, key: str) -> None:
        self._bells[key].set()

    async def _watch(self, index: int) -> None:
        key, started = self._keys[index], 0
        try:
            while True:
                await self._feed.follow([key])
                self._bells[key].clear()
                while page := await self._front.cluster.call(pending_tasks, index, started):
                    for pending in page:
                        await self._slots.acquire()
                        self._start(pending)
                    started = page[-1].number
                await self._bells[key].wait()
        finally:
            self._feed.drop(key)

    def _start(self, pending: Task) -> None:
        """One user's tasks of one kind run in order, unless the kind needs none."""
        lane = (pending.subject, pending.kind)
        work = self._run(pending, None if pending.kind in _UNORDERED else self._last.get(lane))
        task = self._last[lane] = self._front.tasks.spawn(work)

        def finished(_: object) -> None:
            self._slots.release()
            if self._last.get(lane) is task:
                del self._last[lane]

        task.add_done_callback(finished)

    async def _run(self, pending: Task, previous: asyncio.Task[None] | None) -> None:
        if previous is not None:
            await asyncio.wait([previous])
        call, what = self._front.cluster.call, (pending.kind, pending.subject)
        for failures in count(1):
            try:
                async with self._slow_turns.get(pending.kind, self._turns):
                    await _RUNNERS[pending.kind](self._front, pending)
                await call(finish_task, pending.subject, pending.number)
                return
            except Exception as error:
                if isinstance(error, Unavailable | MatrixError):
                    logger.info("Will try again to %s of %s: %s", *what, error)
                else:
                    logger.exception("Could not %s of %s, and will try again", *what)
                retries = _STORED_RETRIES.get(pending.kind)
                delay_s = retries.delay_s(pending.failures + 1) if retries else None
                with suppress(Unavailable, MatrixError):
                    await call(note_failure, pending.subject, pending.number, str(error), delay_s)
                    if retries:
                        return
            await RETRIES.wait(failures)
