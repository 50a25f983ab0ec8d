"""Requests, responses and routes, whichever HTTP server carries them.

    @route("GET", "/_matrix/client/v3/rooms/{room_id}/state", for_members())
    async def room_state(request: Request, who: Requester, room_id: str) -> Reply: ...

`api.dispatch` finds the route and turns errors into responses.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import wraps
from inspect import signature
from math import inf
from typing import Any, TypeVar
from urllib.parse import unquote_plus

import msgspec

from cairn.cluster.front import Front
from cairn.net.http.request import MAX_BODY_BYTES, PATIENCE_S, WholeAnswer
from cairn.protocol.errors import MatrixError, bad_json, invalid_param, missing_param
from cairn.protocol.numbers import parse_count
from cairn.runtime.cache import cached
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass

T = TypeVar("T")

MAX_JSON_BYTES = MAX_BODY_BYTES


@cached(MemoryClass("decoded queries", MIB))
def _unquote_again(name: str, value: str) -> tuple[str, str]:
    """Clients repeat the same inline filter in every `/sync`."""
    return unquote_plus(name), unquote_plus(value)


@dataclass(frozen=True, slots=True)
class Response:
    body: bytes | AsyncIterator[bytes]
    status: int = 200
    content_type: str = "application/json"
    headers: Sequence[tuple[str, str]] = ()


Reply = dict[str, Any] | list[Any] | msgspec.Struct | bytes | Response
"""All but a `Response` go out as JSON with status 200. Bytes and `msgspec.Raw` pass unchanged."""

Handler = TypeVar("Handler", bound=Callable[..., Awaitable[Reply]])


class Request(ABC):
    front: Front
    method: str
    target: str
    """The path and the query, exactly as sent."""
    path: str
    """Still percent-encoded."""
    query_string: str
    arguments: dict[str, str]
    """The parameters in its path, decoded."""
    deadline_s: float
    """On the monotonic clock. Whatever makes it wait before it is worked on gives up by then."""
    sender = ""
    """The user or server that it is from, once that is known."""
    proven_sender = ""
    """The same, once a token or a transaction's signature has been checked."""
    has_queue = False
    """Its sender has more queued behind it, as a full transaction shows."""
    sending_s = 0.0
    """How long it has waited for its own body, apart from a wait that is under way."""
    sending_since = math.inf
    """When that wait began."""
    is_dispensable = False
    """Its task is cancelled if the client leaves."""
    on_dismissal: Callable[[], None] | None = None
    """Set by a long poll. It makes that answer early, so that its client can go to another node."""
    overdue_answer: Callable[[], WholeAnswer] | None = None
    """Given if the deadline passes. The handler then goes on as if the client had hung up."""
    on_body: Callable[[int], Awaitable[None]] | None = None
    """Awaited with the body's true length, before the handler gets it."""
    recheck: Callable[[], Awaitable[None]] | None = None
    """Raises if the sender has lost the right that let the request in."""
    _query: dict[str, list[str]] | None = None

    @abstractmethod
    def header(self, name: str) -> str | None:
        """The value of a header, by its lower-case name."""

    @abstractmethod
    def peer_address(self) -> str:
        """The client's IP address."""

    @abstractmethod
    async def gather_body(self, limit: int) -> bytes:
        """The whole body, or `M_TOO_LARGE` as soon as it is known to pass the limit."""

    @abstractmethod
    def chunks(self, about_bytes: float = inf) -> AsyncIterator[bytes]:
        """The body as it arrives. Small pieces are joined, up to that size."""

    async def body(self, limit: int = MAX_JSON_BYTES) -> bytes:
        """`gather_body`, once there is room to store it."""
        body = await self.gather_body(limit)
        if self.on_body is not None:
            await self.on_body(len(body))
        await self.confirm_sender()
        return body

    async def confirm_sender(self) -> None:
        """Call it after any wait whose length the client chooses."""
        if self.recheck is not None:
            await self.recheck()

    @property
    def query(self) -> dict[str, list[str]]:
        if self._query is None:
            self._query = {}
            for field in filter(None, self.query_string.split("&")):
                name, _, value = field.partition("=")
                if "%" in field or "+" in field:
                    name, value = _unquote_again(name, value)
                self._query.setdefault(name, []).append(value)
        return self._query

    def param(self, name: str) -> str | None:
        values = (self._query or self.query).get(name)
        return values[0] if values else None

    def poll_timeout_s(self) -> float:
        """What is left of a long poll's `timeout`, as its client counts the wait for a turn too.

        It is 0 only if the client said so, which asks for a strictly current answer.
        """
        if not (timeout_s := self.count("timeout", 0) / 1000):
            return 0.0
        waited_s = max(0.0, PATIENCE_S - (self.deadline_s - monotonic_s()))
        return max(timeout_s - waited_s, 0.001)

    def required(self, name: str) -> str:
        if name not in self.query:
            raise missing_param(name)
        return self.query[name][0]

    def count(self, name: str, default: int) -> int:
        """A parameter that must be a non-negative integer."""
        text = self.param(name)
        if text is None:
            return default
        if (number := parse_count(text)) is None:
            raise invalid_param(f"{name} must be a non-negative integer")
        return number

    def is_backwards(self, default: str = "f") -> bool:
        direction = self.param("dir") or default
        if direction not in ("b", "f"):
            raise invalid_param("dir must be b or f")
        return direction == "b"

    def flag(self, name: str, default: bool = False) -> bool:
        text = self.param(name)
        if text not in (None, "true", "false"):
            raise invalid_param(f"{name} must be true or false")
        return default if text is None else text == "true"

    async def json(self, kind: type[T], limit: int = MAX_JSON_BYTES, empty: bytes = b"") -> T:
        """The body, checked against a type. `empty` stands in for a missing body."""
        body = await self.body(limit) or empty
        try:
            # msgspec skips unknown fields unread, so it would miss bad UTF-8 in them.
            return msgspec.json.decode(body if body.isascii() else body.decode(), type=kind)
        except msgspec.ValidationError as error:
            raise bad_json(str(error)) from error
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise MatrixError(400, "M_NOT_JSON", f"The body is not JSON: {error}") from error
        except RecursionError as error:
            raise bad_json("The body is nested too deeply") from error


Guard = Callable[[Request], Awaitable[T]]

ROUTES: list[tuple[str, str, Callable[..., Awaitable[Reply]]]] = []


async def for_anyone(request: Request) -> None:
    """The guard of a route that needs no credentials."""


def route(method: str, template: str, guard: Guard[object]) -> Callable[[Handler], Handler]:
    """Serve a path. Each `{name}` is one segment, decoded and passed by that name.

    The guard says who may call it, and refuses everybody else before the handler runs.
    A handler with a parameter named `who` gets the guard's result.

    Decorators stack. A `/_matrix/client/v3/` route also answers under `r0`.
    """

    def register(handler: Handler) -> Handler:
        wants_caller = "who" in signature(handler).parameters

        @wraps(handler)
        async def guarded(request: Request, **arguments: str) -> Reply:
            request.arguments = arguments
            who = await guard(request)
            if wants_caller:
                return await handler(request, who=who, **arguments)
            return await handler(request, **arguments)

        ROUTES.append((method, template, guarded))
        return handler

    return register
