"""One request, from its head to the end of its body."""

import math
from abc import ABC, abstractmethod
from bisect import bisect_right
from collections.abc import AsyncIterator, Callable, Sequence
from itertools import accumulate
from typing import Protocol

from cairn.native.eager import EagerTask
from cairn.protocol.errors import MatrixError, too_large
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import Reservation

MAX_BODY_BYTES = 1 << 20
"""Unless the handler allows more."""
SMALL_BYTES = 8 << 10
"""Input or output up to this size counts as part of its connection, and is not reserved."""
PATIENCE_S = 50.0
"""For all of a request's waits together. Other servers give up at 60 s."""
PIECE_PATIENCE_S = 120.0
"""For each piece of a body that is streamed, in either direction."""

_LOOPBACK = ("127.", "::1")

WholeAnswer = tuple[int, Sequence[tuple[str, str]], bytes]


class Wire(Protocol):
    """What a request and its reply need of their connection."""

    peer: str
    is_secure: bool
    is_open: bool
    is_full: bool
    is_regulated: bool
    is_dismissed: bool

    def write(self, data: bytes) -> None: ...

    async def progress(self, deadline_s: float) -> None: ...

    def regulate(self) -> None: ...

    def has_hung_up(self) -> bool: ...

    def finish(self) -> None: ...

    def break_off(self) -> None: ...

    def close(self) -> None: ...


class Meter:
    """The time that some requests' handlers have taken."""

    def __init__(self) -> None:
        self.used_s = 0.0


class Window(Meter, ABC):
    """What a request needs of its lane in the admission queue."""

    inside: dict["HttpRequest", tuple[Reservation, float]]
    """Each with the time at which it entered."""
    gives_way: bool

    @abstractmethod
    async def enter_window(self, request: "HttpRequest") -> None: ...

    @abstractmethod
    def leave_window(self, request: "HttpRequest") -> None: ...


class HttpRequest:
    # No attribute has a default in the class, since CPython takes a slow path for such names.
    def __init__(
        self,
        connection: Wire,
        method: bytes,
        target: str,
        version: str,
        headers: dict[bytes, bytes],
        keep_alive: bool,
    ) -> None:
        self.connection = connection
        self.method = method.decode()
        self.target = target
        self.path, _, self.query_string = target.partition("?")
        self.headers = headers
        self.is_legacy = version != "1.1"
        self.is_last = self.is_legacy or not keep_alive
        self.arrived_s = monotonic_s()
        self.deadline_s = self.arrived_s + PATIENCE_S
        self.queued_s = 0.0
        """How long it waited for its turn, if it had to."""
        self.sending_s, self.sending_since = 0.0, math.inf
        self.sender = ""
        """The user or server that it is from, once the handler knows."""
        self.is_dispensable = False
        """Its handler is cancelled if the client leaves."""
        self.on_hang_up: Callable[[], object] | None = None
        self.evict: Callable[[], None] | None = None
        """Set for a read. It ends the handler with a refusal and a retry."""
        self.on_dismissal: Callable[[], None] | None = None
        self.overdue_answer: Callable[[], WholeAnswer] | None = None
        self.is_whole = self.is_answered = False
        self.failure: Callable[[], MatrixError] | None = None
        """Why the body will never be whole."""
        self.unread: list[bytes] = []
        self.unread_bytes = 0
        self.expected_bytes = 0
        """Of a body that is being gathered whole."""
        self.task: EagerTask | None = None
        self.lane: Window
        self.meters: tuple[Meter, ...] = ()
        """Its address's and its sender's, if it had to wait."""
        self._body: bytes | None = None

    def header(self, name: str) -> str | None:
        value = self.headers.get(name.encode())
        return None if value is None else value.decode("latin-1").rstrip(" \t")

    def peer_address(self) -> str:
        host = self.connection.peer
        # The plain port is for a reverse proxy on this machine, which appends whom it saw.
        is_proxied = not self.connection.is_secure and host.startswith(_LOOPBACK)
        if is_proxied and (forwarded := self.header("x-forwarded-for")):
            return forwarded.rpartition(",")[2].strip()
        return host

    def takes_429(self) -> bool:
        """If not, it is asked to retry with a 503."""
        return True

    async def gather_body(self, limit: int) -> bytes:
        if self._body is None:
            if not self.is_whole or self.unread_bytes > SMALL_BYTES:
                await self._gather(limit)
            self._body = self._take()
        if len(self._body) > limit:
            raise _too_large(limit)
        return self._body

    async def chunks(self, about_bytes: float = math.inf) -> AsyncIterator[bytes]:
        while self.unread or not self.is_whole:
            if self.unread:
                yield self._take(about_bytes)
            else:
                await self._more(monotonic_s() + PIECE_PATIENCE_S)

    def fail(self, failure: Callable[[], MatrixError]) -> None:
        """Drop what there is of the body. A handler that has not read it yet gets `failure`."""
        if self.unread or not self.is_whole:
            self.failure, self.is_whole = self.failure or failure, False
            self.unread.clear()
            self.unread_bytes = self.expected_bytes = 0

    async def _gather(self, limit: int) -> None:
        """Reserve the body's length, wait for all of it, and then for its turn to be parsed."""
        declared = int(self.headers.get(b"content-length", 0))
        if declared > limit:
            raise _too_large(limit)
        self.sending_since = monotonic_s()
        try:
            while not self.is_whole and self.unread_bytes <= limit:
                if self.failure is None:
                    self.expected_bytes = declared or self.unread_bytes + 1
                    self.connection.regulate()
                await self._more(self.deadline_s)
        finally:
            self.sending_s += monotonic_s() - self.sending_since
            self.sending_since = math.inf
        if self.unread_bytes > limit:
            raise _too_large(limit)
        if self.unread_bytes > SMALL_BYTES:
            await self.lane.enter_window(self)
        if self.failure is not None:
            raise self.failure()

    async def _more(self, deadline_s: float) -> None:
        if self.failure is None:
            if self.headers.pop(b"expect", None) and not self.is_legacy:
                self.connection.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            await self.connection.progress(deadline_s)
        if self.failure is not None:
            raise self.failure()

    def _take(self, about_bytes: float = math.inf) -> bytes:
        """What is left stays counted as the connection's input."""
        count = len(self.unread)
        if self.unread_bytes > about_bytes:
            count = max(1, bisect_right(list(accumulate(map(len, self.unread))), about_bytes))
        data = b"".join(self.unread[:count])
        del self.unread[:count]
        self.unread_bytes, self.expected_bytes = self.unread_bytes - len(data), 0
        if self.connection.is_regulated:
            self.connection.regulate()
        return data


def _too_large(limit: int) -> MatrixError:
    return too_large(f"The body is larger than {limit} bytes")
