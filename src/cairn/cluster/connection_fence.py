"""Keeps a call that was held up in the network from running after its shard has been elsewhere.

Its sender may have given up the connection, repeated the call at another owner and gone on to newer
writes. Nothing tells this worker so. Hence a connection's calls wait until its sender has answered
on it since the shard was opened here.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from math import inf
from weakref import WeakSet

from msgspec import Raw

from cairn.net.rpc.connection import NOTHING, Connection
from cairn.net.rpc.peers import CONNECTION_FENCE
from cairn.runtime.clock import elapsed_s


class ConnectionFence:
    def __init__(self, on_answer: Callable[[], None]) -> None:
        self._on_answer = on_answer
        self._asked: WeakSet[Connection] = WeakSet()

    def is_present(self, caller: Connection, since: float) -> bool:
        """If that is not known yet, it is asked."""
        if caller.notes.get(CONNECTION_FENCE, -inf) >= since:
            return True
        if caller not in self._asked:
            self._asked.add(caller)
            answer = caller.call(CONNECTION_FENCE, NOTHING)
            answer.add_done_callback(partial(self._note, caller, elapsed_s()))
        return False

    def _note(self, caller: Connection, asked_at: float, answer: asyncio.Future[Raw]) -> None:
        self._asked.discard(caller)
        if answer.exception() is None:
            caller.notes[CONNECTION_FENCE] = asked_at
            self._on_answer()
