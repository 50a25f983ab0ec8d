"""A child process that packs rows, so that a shard worker's event loop does not.

A thread would fight the loop for the interpreter's lock. `multiprocessing` would add a second
child and leave semaphores behind when a node is killed. This child ends when its input does.
"""

import asyncio
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import IO, TypeVar, cast

from cairn.storage.errors import Unavailable

T = TypeVar("T")

_MAIN = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import serve; serve()"


class Packer:
    def __init__(self) -> None:
        self._thread = ThreadPoolExecutor(1, "packer")
        self._child: subprocess.Popen[bytes] | None = None

    async def run(self, work: Callable[[], T]) -> T:
        """`work` and its result must pickle."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, self._exchange, work)

    def _exchange(self, work: Callable[[], T]) -> T:
        request = pickle.dumps(work)
        if self._child is None:
            command = [sys.executable, "-c", _MAIN, *sys.path]
            self._child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        child = self._child
        requests, replies = cast(IO[bytes], child.stdin), cast(IO[bytes], child.stdout)
        try:
            requests.write(request)
            requests.flush()
            result, error = pickle.load(replies)
        except (OSError, EOFError, pickle.UnpicklingError) as failure:
            self._child = None
            with suppress(OSError), child:
                child.kill()
            raise Unavailable("The packing process ended") from failure
        if error is not None:
            raise error
        return cast(T, result)


def serve() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    requests, replies, sys.stdout = sys.stdin.buffer, sys.stdout.buffer, sys.stderr
    while requests.peek(1):  # type: ignore[union-attr]
        work = pickle.load(requests)
        reply: tuple[object, Exception | None]
        try:
            reply = work(), None
        except Exception as error:
            reply = None, error
        pickle.dump(reply, replies)
        replies.flush()


PACKER = Packer()
UNPACKER = Packer()
"""For background reads, which should not queue behind a merge. It starts when first needed."""
