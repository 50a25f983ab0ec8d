"""A request whose client has hung up never starts its first write. One that has is seen through.

Such a client repeats its request elsewhere, and goes on to newer writes, which a late one would
undo. Until the request has written, its calls are withdrawn as soon as the client leaves, and later
ones are sent as withdrawn. The far end then answers `Abandoned`, unless it has begun to write.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context, ContextVar, copy_context
from typing import Any, TypeVar

from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable

T = TypeVar("T")


class Abandoned(Unavailable):
    """Nobody waits for this call any more, so it has done nothing."""


class abandoned_if:
    """A context manager. It gives a function, which is to be called when the client leaves.

    `upstream` names the connection by which another process has passed the request on.
    `queued_s` is how long it waited before its handler began.
    """

    __slots__ = (
        "_token",
        "awaited",
        "began_s",
        "calls",
        "has_had_turn",
        "has_left",
        "heard",
        "is_lifted",
        "queued_s",
        "sender",
        "steps",
        "upstream",
    )

    def __init__(
        self,
        has_left: Callable[[], bool],
        sender: Callable[[], str] = str,
        upstream: bytes = b"",
        queued_s: float = 0.0,
    ) -> None:
        self.has_left, self.sender, self.upstream = has_left, sender, upstream
        self.is_lifted = False
        self.has_had_turn = False
        """A step of it has passed a worker's queue. See `cluster.admission_queue`."""
        self.began_s, self.queued_s = elapsed_s(), queued_s
        self.steps: set[Callable[[], None]] = set()
        """Each withdraws a step that can be withdrawn though the request has written."""
        self.awaited = 0
        self.heard: asyncio.Event | None = None
        """Set when no reply is awaited, or the request has written. All its tasks share it."""
        self.calls: dict[asyncio.Future[Any], Callable[[], None]] = {}
        """The awaited replies whose calls are not withdrawn yet, each with the way to do so."""

    def __enter__(self) -> Callable[[], None]:
        self._token = _guard.set(self)
        return self.withdraw_calls

    def __exit__(self, *_: object) -> None:
        self.is_lifted = True
        self.wake()
        _guard.reset(self._token)
        del self._token

    def withdraw_calls(self) -> None:
        for withdraw in self.steps:
            withdraw()
        if not self.is_lifted:
            calls, self.calls = self.calls, {}
            for withdraw in calls.values():
                withdraw()

    def wake(self) -> None:
        if self.heard is not None:
            self.heard.set()
            self.heard = None


_guard: ContextVar[abandoned_if | None] = ContextVar("guard", default=None)


def is_abandoned() -> bool:
    guard = _guard.get()
    return guard is not None and not guard.is_lifted and guard.has_left()


def has_left() -> bool:
    """Whether the client has hung up, even on a request that is seen through."""
    guard = _guard.get()
    return guard is not None and guard.has_left()


def name_sender(sender: Callable[[], str]) -> None:
    if guard := _guard.get():
        guard.sender = sender


def upstream() -> bytes:
    return guard.upstream if (guard := _guard.get()) else b""


def guarded_sender() -> str | None:
    """Whom the request is from, if that is known. None once it has written."""
    guard = unwritten_request()
    return None if guard is None else guard.sender()


def unwritten_request() -> abandoned_if | None:
    """The guard of this request, until it has written."""
    guard = _guard.get()
    return None if guard is None or guard.is_lifted else guard


def begun_request() -> abandoned_if | None:
    """The guard of this request, if it has written."""
    guard = _guard.get()
    return guard if guard and guard.is_lifted else None


@contextmanager
def withdrawable_step(request: abandoned_if) -> Iterator[None]:
    """Inside, it is as if the request had not written yet."""
    with abandoned_if(request.has_left, request.sender, request.upstream) as withdraw:
        request.steps.add(withdraw)
        try:
            yield
        finally:
            request.steps.remove(withdraw)


@contextmanager
def when_client_leaves(stop: Callable[[], None]) -> Iterator[None]:
    """For a request that another process has passed on, whose connection is not ours to watch."""
    steps = guard.steps if (guard := _guard.get()) else set()
    steps.add(stop)
    try:
        yield
    finally:
        steps.remove(stop)


async def stop_if_abandoned() -> None:
    """The request's other open calls are heard first, as one of them may have written."""
    while (guard := _guard.get()) and is_abandoned():
        if not guard.awaited:
            raise Abandoned("The client has hung up")
        guard.withdraw_calls()
        guard.heard = guard.heard or asyncio.Event()
        await guard.heard.wait()


def see_through() -> None:
    """Stopping now would leave the request half done."""
    if guard := _guard.get():
        guard.is_lifted = True
        guard.wake()


async def await_reply(reply: asyncio.Future[T], withdraw: Callable[[], None]) -> T:
    if guard := _guard.get():
        guard.calls[reply] = withdraw
        guard.awaited += 1
    try:
        return await reply
    finally:
        if guard:
            guard.calls.pop(reply, None)
            guard.awaited -= 1
            if not guard.awaited:
                guard.wake()
        del reply  # Its error refers to this frame, and cycles are collected late.


def unguarded() -> Context:
    """For a task that a request starts and that is no part of it, or that others may share."""
    context = copy_context()
    context.run(_guard.set, None)
    return context
