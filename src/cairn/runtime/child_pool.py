"""Child processes for work that would hold up an event loop.

A thread would fight the loop for the interpreter's lock. `multiprocessing` would add another
child and leave semaphores behind when a node is killed. These end when their input does.
"""

import asyncio
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from queue import LifoQueue
from typing import IO, TypeVar, cast

from cairn.runtime.errors import Unavailable
from cairn.runtime.priority import give_way_to_shards

T = TypeVar("T")

_MAIN = f"import sys; sys.path[:] = sys.argv[2:]; from {__name__} import serve; serve(%d)"
_Reply = tuple[object, Exception | None]


class OutOfTime(Exception):
    """The work used up its limit, and its child was ended."""


class ChildPool:
    """Each child starts when work first finds the others busy."""

    def __init__(self, name: str, children: int = 1, niceness: int = 0) -> None:
        self._threads = ThreadPoolExecutor(children, name)
        self._name, self._main = name, _MAIN % niceness
        self._idle: LifoQueue[subprocess.Popen[bytes] | None] = LifoQueue()
        for _ in range(children):
            self._idle.put(None)

    async def run(self, work: Callable[[], T], limit_s: float = 0) -> T:
        """`work` and its result must pickle. Any limit is on the processor's time."""
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._threads, self._exchange, work, limit_s)

    def _exchange(self, work: Callable[[], T], limit_s: float) -> T:
        child, survivor = self._idle.get(), None
        try:
            child = child or self._start()
            result, error = _ask(child, work, limit_s)
            survivor = child
        finally:
            self._idle.put(survivor)
            if child and not survivor:
                with suppress(OSError), child:
                    child.kill()
        if error is not None:
            raise error
        return cast(T, result)

    def _start(self) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-c", self._main, self._name, *sys.path]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def _ask(child: subprocess.Popen[bytes], work: Callable[[], object], limit_s: float) -> _Reply:
    requests, replies = cast(IO[bytes], child.stdin), cast(IO[bytes], child.stdout)
    try:
        # Straight to the pipe, as each write lets the event loop have the interpreter.
        pickle.dump((work, limit_s), requests, pickle.HIGHEST_PROTOCOL)
        requests.flush()
        return cast(_Reply, pickle.load(replies))
    except (OSError, EOFError, pickle.UnpicklingError) as failure:
        child.kill()
        if child.wait() == -signal.SIGPROF:
            raise OutOfTime from None
        raise Unavailable("A child process ended") from failure


def serve(niceness: int) -> None:
    give_way_to_shards()
    os.nice(niceness)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    requests, replies, sys.stdout = sys.stdin.buffer, sys.stdout.buffer, sys.stderr
    while requests.peek(1):  # type: ignore[union-attr]
        work, limit_s = pickle.load(requests)
        signal.setitimer(signal.ITIMER_PROF, limit_s)
        reply: _Reply
        try:
            reply = work(), None
        except Exception as error:
            reply = None, error
        signal.setitimer(signal.ITIMER_PROF, 0)
        pickle.dump(reply, replies)
        replies.flush()
        del work, reply
