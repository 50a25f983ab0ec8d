"""A child process that packs rows, so that a shard worker's event loop does not.

A thread would fight the loop for the interpreter's lock. `multiprocessing` would add a second
child and leave semaphores behind when a node is killed. This child ends when its input does.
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

_MAIN = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import serve; serve(%d)"
_Reply = tuple[object, Exception | None]


class Packer:
    """Each child starts when work first finds the others busy."""

    def __init__(self, children: int = 1, niceness: int = 0) -> None:
        self._threads = ThreadPoolExecutor(children, "packer")
        self._niceness = niceness
        self._idle: LifoQueue[subprocess.Popen[bytes] | None] = LifoQueue()
        for _ in range(children):
            self._idle.put(None)

    async def run(self, work: Callable[[], T]) -> T:
        """`work` and its result must pickle."""
        return await asyncio.get_running_loop().run_in_executor(self._threads, self._exchange, work)

    def _exchange(self, work: Callable[[], T]) -> T:
        child, survivor = self._idle.get(), None
        try:
            child = child or self._start()
            result, error = _ask(child, work)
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
        command = [sys.executable, "-c", _MAIN % self._niceness, *sys.path]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def _ask(child: subprocess.Popen[bytes], work: Callable[[], object]) -> _Reply:
    requests, replies = cast(IO[bytes], child.stdin), cast(IO[bytes], child.stdout)
    try:
        # Straight to the pipe, as each write lets the event loop have the interpreter.
        pickle.dump(work, requests, pickle.HIGHEST_PROTOCOL)
        requests.flush()
        return cast(_Reply, pickle.load(replies))
    except (OSError, EOFError, pickle.UnpicklingError) as failure:
        raise Unavailable("The packing process ended") from failure


def serve(niceness: int) -> None:
    give_way_to_shards()
    os.nice(niceness)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    requests, replies, sys.stdout = sys.stdin.buffer, sys.stdout.buffer, sys.stderr
    while requests.peek(1):  # type: ignore[union-attr]
        work = pickle.load(requests)
        reply: _Reply
        try:
            reply = work(), None
        except Exception as error:
            reply = None, error
        pickle.dump(reply, replies)
        replies.flush()


PACKER = Packer()
UNPACKER = Packer(children=2, niceness=5)
"""For background reads, which should not queue behind a merge."""
