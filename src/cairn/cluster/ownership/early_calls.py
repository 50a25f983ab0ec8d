"""Calls that reach a shard's new owner before it has opened the shard.

Refused, each would come again ten times a second, and answering those would take more of the
worker's time than the opening does.
"""

import asyncio

from msgspec import Raw

from cairn.net.rpc.connection import Connection, Handler
from cairn.runtime.errors import Unavailable

LONGEST_WAIT_S = 1.0
"""Then the caller is sent back to look at the plan, which may have changed."""


class EarlyCalls:
    def __init__(self) -> None:
        self._waiting: list[tuple[Handler, Connection, int, Raw]] = []
        self._expiry: asyncio.TimerHandle | None = None

    def add(self, handler: Handler, caller: Connection, number: int, body: Raw) -> None:
        if not self._waiting:
            self._expiry = asyncio.get_running_loop().call_later(LONGEST_WAIT_S, self._refuse)
        # A copy, as the body would keep alive the whole frame that it came in.
        self._waiting.append((handler, caller, number, body.copy()))

    def start(self) -> None:
        for handler, caller, number, body in self._take():
            try:
                if caller.is_open:
                    handler(caller, number, body)
            except Exception as error:
                caller.refuse(number, error)

    def _refuse(self) -> None:
        for _, caller, number, _ in self._take():
            caller.refuse(number, Unavailable("The shard is not open yet"))

    def _take(self) -> list[tuple[Handler, Connection, int, Raw]]:
        if self._expiry is not None:
            self._expiry.cancel()
        waiting, self._waiting = self._waiting, []
        return waiting
