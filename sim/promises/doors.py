"""Requests to any node of a cluster, repeated until one of them gives a definite answer."""

import asyncio
import contextlib
import random
import re
import ssl
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import parse_qs, quote, urlencode

import orjson

from sim.matrix.signing import Json, Signer, canonical
from sim.promises.record import Recorder, now
from sim.wire.client import HttpClient

ADMIN_API = "/_cairn/admin/v1"
PATIENCE_SECONDS = 240.0
_HASTY_SECONDS = 2.0
_LONGEST_WAIT_SECONDS = 70.0
_LATER_WAIT_SECONDS = 30.0
_NOTABLE_SECONDS = 1.0
_TIMEOUT = re.compile(r"(?<=[?&]timeout=)[1-9]\d*")


@dataclass(frozen=True, slots=True)
class Answer:
    status: int
    """0 if no node gave a definite answer in time."""
    body: bytes
    began: float
    ended: float
    lost_attempts: int
    """Earlier attempts, each of which may have taken effect, or may yet."""

    @property
    def json(self) -> Any:
        return orjson.loads(self.body)

    @property
    def timing(self) -> Json:
        return {"began": self.began, "ended": self.ended, "lost_attempts": self.lost_attempts}


class WrongAnswerError(Exception):
    """The answer is in the record, and whatever depended on it cannot go on."""


def path_of(*segments: str, **query: str | int | list[str] | None) -> str:
    given = urlencode({name: value for name, value in query.items() if value is not None}, True)
    return "".join(f"/{quote(part, safe='')}" for part in segments) + (f"?{given}" if given else "")


def with_time_left(path: str, began: float) -> str:
    """A long poll that is repeated keeps its first deadline, from which its wait is counted."""
    spent_ms = int((now() - began) * 1000)
    return _TIMEOUT.sub(lambda found: str(max(1, int(found[0]) - spent_ms)), path)


def notable_wait(method: str, path: str, began: float) -> Json | None:
    """For the record, of a request that has just ended. A long poll waits from its timeout on."""
    bare, _, query = path.partition("?")
    due = began + int(parse_qs(query).get("timeout", ["0"])[0]) / 1000
    if now() < due + _NOTABLE_SECONDS:
        return None
    return {"request": f"{method} {bare}", "began": due, "ended": now()}


class Doors:
    """Each attempt goes to a random node, so a paused or cut-off one keeps getting requests."""

    def __init__(
        self, server_name: str, urls: Sequence[str], tls: ssl.SSLContext, recorder: Recorder
    ) -> None:
        self.server_name = server_name
        self.urls = list(urls)
        """May be replaced at any time, as after a move."""
        self.lead_to_two_clusters = False
        self.patience_seconds = PATIENCE_SECONDS
        self.retries: Counter[str] = Counter()
        self._is_open = asyncio.Event()
        self._is_open.set()
        self._tls = tls
        self._recorder = recorder
        self._pools: dict[tuple[str, int], HttpClient] = {}

    async def client(
        self, token: str, method: str, path: str, body: Json | bytes | None = None, **options: Any
    ) -> Answer:
        """`path` follows `/_matrix/client/v3`, unless it starts with `/_`."""
        path = path if path.startswith("/_") else f"/_matrix/client/v3{path}"
        content = body if isinstance(body, bytes) else b"" if body is None else orjson.dumps(body)
        return await self._ask(method, path, content, token and f"Bearer {token}", **options)

    async def peer(
        self, signer: Signer, method: str, path: str, body: Json | None = None, **options: Any
    ) -> Answer:
        """`path` follows `/_matrix/federation/v1`, unless it starts with `/_`."""
        return await self._ask(method, *self._signed(signer, method, path, body), **options)

    async def peer_once(self, signer: Signer, method: str, path: str, body: Json) -> int:
        """One attempt, for a request that may rightly be refused. Gives its status."""
        pool, request = (
            self._pool(random.choice(self.urls)),
            self._signed(signer, method, path, body),
        )
        async with asyncio.timeout(_LATER_WAIT_SECONDS):
            return (await pool.request(method, *request, _LATER_WAIT_SECONDS + 1)).status

    @contextlib.contextmanager
    def hushed(self) -> Iterator[None]:
        """New requests wait, and their time does not run, unless they are `exempt`."""
        self._is_open.clear()
        try:
            yield
        finally:
            self._is_open.set()

    def close(self) -> None:
        for pool in self._pools.values():
            pool.close()

    def _signed(
        self, signer: Signer, method: str, path: str, body: Json | None
    ) -> tuple[str, bytes, str]:
        path = path if path.startswith("/_") else f"/_matrix/federation/v1{path}"
        content = b"" if body is None else canonical(body)
        return path, content, signer.authorization(method, path, self.server_name, content)

    async def _ask(
        self,
        method: str,
        path: str,
        content: bytes,
        header: str,
        *,
        allowed: Collection[int] = (200,),
        hasty: bool = False,
        exempt: bool = False,
        url: str | None = None,
        is_refusal_final: Callable[[], Awaitable[bool]] | None = None,
    ) -> Answer:
        """A `hasty` caller soon gives up on a silent node. Others wait, and so hear what a paused
        node says when it wakes. `url` takes the first attempt. A 429 is an answer only if
        `is_refusal_final` says so."""
        if not exempt:
            await self._is_open.wait()
        began, attempts, status, body = now(), 0, 0, b""
        wait = _HASTY_SECONDS if hasty else _LONGEST_WAIT_SECONDS
        urls = self._in_turn(url)
        while now() < began + self.patience_seconds:
            pool = self._pool(next(urls))
            try:
                async with asyncio.timeout(min(wait, self.patience_seconds)):
                    asked = with_time_left(path, began)
                    response = await pool.request(method, asked, content, header, wait + 1)
                if response.status != 429 and response.status < 500:
                    status, body = response.status, response.body
                    break
                self.retries[f"{response.status} {response.body[:100]!r}"] += 1
                if response.status == 429 and b'"retry_after_ms"' not in response.body:
                    self._recorder.note("refused", request=f"{method} {path}")
                if response.status == 429 and is_refusal_final and await is_refusal_final():
                    status, body = response.status, response.body
                    break
            except OSError as error:
                self.retries[type(error).__name__] += 1
                if isinstance(error, TimeoutError):
                    wait = min(1.5 * wait, _LATER_WAIT_SECONDS)
                elif isinstance(error, ConnectionRefusedError):
                    # Nothing was sent, so this attempt leaves no doubt.
                    await asyncio.sleep(min(0.02 + (now() - began) / 10, 1.0))
                    continue
            attempts += 1
            await asyncio.sleep(min(0.02 * 2 ** min(attempts, 6), 1.0))
        answer = Answer(status, body, began, now(), attempts)
        if waited := notable_wait(method, path, began):
            self._recorder.note("waited", **waited)
        if not status:
            # The run has failed, and need not wait as long again for each remaining request.
            self.patience_seconds = _HASTY_SECONDS
        if status not in allowed:
            shown = body[:300].decode(errors="replace")
            request = f"{method} {path}"
            self._recorder.note("wrong", request=request, status=status, body=shown, began=began)
            raise WrongAnswerError(f"{request} gave {status} {shown}")
        return answer

    def _in_turn(self, first: str | None) -> Iterator[str]:
        """No node comes again until all have been tried, so bad luck cannot use up the patience."""
        if first:
            yield first
        while True:
            yield from random.sample(self.urls, len(self.urls))

    def _pool(self, url: str) -> HttpClient:
        # A pool keeps few idle connections, and long polls would use them all up.
        key = (url, random.randrange(4))
        if key not in self._pools:
            self._pools[key] = HttpClient([url], self._tls)
        return self._pools[key]
