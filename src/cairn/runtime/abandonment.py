"""A request whose client has hung up never starts its first write. One that has is seen through.

Such a client repeats its request elsewhere, and goes on to newer writes, which a late one would
undo. Until the request has written, its calls are withdrawn as soon as the client leaves, and later
ones are sent as withdrawn. The far end then answers `Abandoned`, unless it has begun to write.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context, ContextVar, copy_context
from dataclasses import dataclass, field
from typing import Any, TypeVar

from cairn.runtime.errors import Unavailable

T = TypeVar("T")


class Abandoned(Unavailable):
    """Nobody waits for this call any more, so it has done nothing."""


@dataclass(slots=True)
class _Guard:
    has_left: Callable[[], bool]
    sender: Callable[[], str]
    upstream: bytes
    is_lifted: bool = False
    calls: dict[asyncio.Future[Any], Callable[[], None]] = field(default_factory=dict)
    """The replies that are awaited, each with the way to withdraw its call."""

    def withdraw_calls(self) -> None:
        if not self.is_lifted:
            for withdraw in self.calls.values():
                withdraw()


_guard: ContextVar[_Guard | None] = ContextVar("guard", default=None)


@contextmanager
def abandoned_if(
    has_left: Callable[[], bool], sender: Callable[[], str] = str, upstream: bytes = b""
) -> Iterator[Callable[[], None]]:
    """Gives a function, which is to be called when the client leaves.

    `upstream` names the connection by which another process has passed the request on.
    """
    token = _guard.set(guard := _Guard(has_left, sender, upstream))
    try:
        yield guard.withdraw_calls
    finally:
        guard.is_lifted = True
        _guard.reset(token)


def is_abandoned() -> bool:
    guard = _guard.get()
    return guard is not None and not guard.is_lifted and guard.has_left()


def name_sender(sender: Callable[[], str]) -> None:
    if guard := _guard.get():
        guard.sender = sender


def upstream() -> bytes:
    return guard.upstream if (guard := _guard.get()) else b""


def guarded_sender() -> str:
    """Whom the request is from, if that is known and it has not written yet."""
    guard = _guard.get()
    return "" if guard is None or guard.is_lifted else guard.sender()


async def stop_if_abandoned() -> None:
    """The request's other open calls are heard first, as one of them may have written."""
    while (guard := _guard.get()) and is_abandoned():
        if not guard.calls:
            raise Abandoned("The client has hung up")
        guard.withdraw_calls()
        await asyncio.wait(list(guard.calls))


def see_through() -> None:
    """Stopping now would leave the request half done."""
    if guard := _guard.get():
        guard.is_lifted = True


async def await_reply(reply: asyncio.Future[T], withdraw: Callable[[], None]) -> T:
    calls = guard.calls if (guard := _guard.get()) else {}
    calls[reply] = withdraw
    try:
        return await reply
    finally:
        del calls[reply], reply  # Its error refers to this frame, and cycles are collected late.


def unguarded() -> Context:
    """For a task that a request starts and that is no part of it, or that others may share."""
    context = copy_context()
    context.run(_guard.set, None)
    return context
