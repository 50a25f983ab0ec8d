"""A standby's front passes each request to the Synapse that is moving in, until the cutover.

At the handover, open reads and sends are dropped and served here. A send's transaction ID comes
along with its event, so it happens once. Other writes are held beforehand, until none is open.
"""

import asyncio
import contextlib
import math
import re
import sys
from subprocess import DEVNULL
from urllib.parse import unquote

import aiohttp
from yarl import URL

from cairn.api.http import Request
from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import ARRIVAL_KEY
from cairn.importing import route
from cairn.move.state import Standing
from cairn.move.tunnel import Body
from cairn.move.usher import Stage, Usher
from cairn.net.http.request import PATIENCE_S
from cairn.net.http.responses import Answer
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.log import Change, read_keys

CONNECT_TIMEOUT_S, READ_TIMEOUT_S = 5.0, 600.0
SETTLE_INTERVAL_S = 3.0
_MAIN = "from cairn.cli.main import main; main()"
_LOOP_MARK = "x-cairn-standby"
_PATHS = ("/_matrix/", "/_synapse/client/", "/_synapse/admin/", "/.well-known/matrix/")
"""Synapse's listener may also serve replication and metrics, which ask for no password."""
_SEND = re.compile(r"/_matrix/client/[^/]+/rooms/[^/]+/(send|redact)/[^/]+/[^/]+")
_REQUEST_HEADERS = re.findall(
    r"\S+",
    """accept accept-encoding accept-language access-control-request-headers
    access-control-request-method authorization content-length content-type cookie host if-match
    if-none-match origin range user-agent""",
)
_OWN_HEADERS = ("connection", "date", "keep-alive", "transfer-encoding")


class SynapseProxy:
    def __init__(self, access: Access, name: str) -> None:
        self._url = ""
        self._access = access
        self._key = route.FRONT_PREFIX + name.encode()
        self._tasks = Tasks()
        self._turn = asyncio.Lock()
        self._next_read: asyncio.Task[None] | None = None
        self._is_over = False
        self._hold, self._held_at = b"", math.inf
        self._reported: bytes | None = None
        self._open_writes = 0
        self._repeatable: set[asyncio.Timeout] = set()
        self._session: aiohttp.ClientSession | None = None

    async def attend(self, usher: Usher, settles: bool) -> None:
        """For as long as the cluster stands by for Synapse."""
        while usher.stage is Stage.STARTING:
            await usher.changed(SETTLE_INTERVAL_S)
        watching = Tasks()
        watching.repeat(self._refresh, route.POLL_S)
        if settles:
            watching.repeat(self._settle, SETTLE_INTERVAL_S)
        while usher.stage is Stage.STANDING_BY and not self._is_over:
            await usher.changed(SETTLE_INTERVAL_S)
        watching.cancel()
        self._let_go()

    async def is_serving(self) -> bool:
        """Ask for each request, or Synapse could answer a client that Cairn has answered."""
        await self._refresh()
        return bool(self._url) and not self._is_over

    async def forward(self, request: Request, body: Body, is_read: bool) -> Answer | None:
        """None if the request should wait, and be tried again."""
        may_repeat = is_read or (request.method == "PUT" and bool(_SEND.fullmatch(request.path)))
        if self._is_holding() and not may_repeat:
            return None
        _check(request)
        try:
            if may_repeat:
                return await self._ask_until_handover(request, body)
            self._open_writes += 1
            try:
                return _answer_from(await self._ask(request, body))
            finally:
                self._open_writes -= 1
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
            return None
        except aiohttp.ClientError as error:
            if may_repeat:
                return None
            raise MatrixError(502, "M_UNKNOWN", "Synapse did not answer") from error

    async def _ask_until_handover(self, request: Request, body: Body) -> Answer | None:
        request.is_dispensable, limit = True, asyncio.timeout(None)
        try:
            async with limit:
                self._repeatable.add(limit)
                response = await self._ask(request, body)
        except TimeoutError:
            if limit.expired():  # A long-poll may have spent its patience being parked.
                request.deadline_s = monotonic_s() + PATIENCE_S
            return None
        finally:
            self._repeatable.discard(limit)
            request.is_dispensable = False
        if response.status >= 500 and self._hold:
            response.close()
            return None
        return _answer_from(response)

    async def _ask(self, request: Request, body: Body) -> aiohttp.ClientResponse:
        self._session = self._session or aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S),
            skip_auto_headers=("accept-encoding", "content-type", "user-agent"),
            auto_decompress=False,
        )
        headers = {name: value for name in _REQUEST_HEADERS if (value := request.header(name))}
        if isinstance(body, bytes):
            headers.pop("content-length", None)
        headers |= {"x-forwarded-for": request.peer_address(), "x-forwarded-proto": "https"}
        return await self._session.request(
            request.method,
            URL(self._url + request.target, encoded=True),
            headers=headers | {_LOOP_MARK: "1"},
            data=body or None,
            allow_redirects=False,
        )

    def _let_go(self) -> None:
        self._is_over = True
        while self._repeatable:
            self._repeatable.pop().reschedule(0)

    def _is_holding(self) -> bool:
        return bool(self._hold) and monotonic_s() < self._held_at + route.LONGEST_HOLD_S

    async def _refresh(self) -> None:
        """By a read of the log that begins after this call. Callers share it."""
        self._next_read = self._next_read or self._tasks.spawn(self._read())
        await asyncio.shield(self._next_read)

    async def _read(self) -> None:
        async with self._turn:
            self._next_read, log = None, self._access.log
            keys = ARRIVAL_KEY, route.SYNAPSE_URL_KEY, route.HOLD_KEY
            arrival, url, hold = await read_keys(log, *keys)
            now = Standing.parse(None, arrival).arrival
            if now is None or now.handover or not now.is_import:
                self._let_go()
                return
            self._url = (url or b"").decode()
            if (hold or b"") != self._hold:
                self._hold, self._held_at = hold or b"", monotonic_s()
            report = self._hold and self._hold + (route.BUSY if self._open_writes else route.IDLE)
            if self._url and report != self._reported:
                await log.commit([Change(put=[(self._key, report or route.IDLE)])])
                self._reported = report

    async def _settle(self) -> None:
        """In case the cutover's command has died. If it lives, this one finds Synapse taken."""
        home, is_late = self._access.home, monotonic_s() > self._held_at + SETTLE_INTERVAL_S
        if self._hold and is_late and not self._is_over and home.synapse_file.exists():
            command = sys.executable, "-P", "-c", _MAIN, "move", "settle", "--dir", home.path
            await (await asyncio.create_subprocess_exec(*command, stdin=DEVNULL)).wait()


class _ResponseBody:
    """Not a generator, as closing one that has not begun would leave the connection open."""

    def __init__(self, response: aiohttp.ClientResponse) -> None:
        self._response = response

    def __aiter__(self) -> "_ResponseBody":
        return self

    async def __anext__(self) -> bytes:
        with contextlib.suppress(aiohttp.ClientError):
            if chunk := await self._response.content.readany():
                return chunk
            raise StopAsyncIteration
        raise Unavailable("Synapse broke off its answer")

    async def aclose(self) -> None:
        self._response.release()


def _answer_from(response: aiohttp.ClientResponse) -> Answer:
    headers = [each for each in response.headers.items() if each[0].lower() not in _OWN_HEADERS]
    if response.content.is_eof():
        return response.status, headers, response.content.read_nowait()
    return response.status, headers, _ResponseBody(response)


def _check(request: Request) -> None:
    if not request.path.startswith(_PATHS) or ".." in unquote(request.path).split("/"):
        raise MatrixError(404, "M_UNRECOGNIZED", "Unrecognized request")
    if request.header(_LOOP_MARK):
        raise MatrixError(508, "M_UNKNOWN", "--synapse-url leads back to the standby")
