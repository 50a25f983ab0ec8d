"""The embedded log, as a node's supervisor serves it to the node's workers."""

import asyncio
from collections.abc import Awaitable, Sequence
from typing import TypeVar

from cairn.net.rpc.peers import Dialer, Server, remote
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Change, Log, Span
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S, measure_commit

T = TypeVar("T")


@remote("cluster.commit")
async def commit(log: Log, changes: Sequence[Change]) -> tuple[list[bool], bool]:
    return await log.commit(changes), log.is_crowded()


@remote("cluster.read")
async def read(log: Log, spans: Sequence[Span]) -> tuple[list[list[Row]], bool]:
    return await log.read(spans), log.is_crowded()


def serve_log(server: Server, log: Log) -> None:
    server.provide(log, commit, read)


class RemoteLog:
    def __init__(self, dialer: Dialer, address: str) -> None:
        self._dialer = dialer
        self._address = address
        self._is_crowded = False

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        measure_commit(changes)
        return await self._answer(self._dialer.call(self._address, commit, changes))

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        return await self._answer(self._dialer.call(self._address, read, spans))

    async def glance(self, spans: Sequence[Span]) -> list[list[Row]]:
        return await self.read(spans)

    def is_led_here(self) -> bool:
        return False

    def is_crowded(self) -> bool:
        """As of the latest answer to any call."""
        return self._is_crowded

    async def close(self) -> None:
        """The dialer is its owner's to close."""

    async def _answer(self, call: Awaitable[tuple[T, bool]]) -> T:
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                result, self._is_crowded = await call
        except TimeoutError:
            raise Unavailable("The log did not answer") from None
        return result
