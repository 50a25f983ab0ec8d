"""From a server name to somewhere to connect.

https://spec.matrix.org/latest/server-server-api/#resolving-server-names
"""

import re
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from cairn.federation.errors import NotConnected, Refused, Unreachable
from cairn.federation.resolver import ServiceRecord, is_literal
from cairn.federation.web import WebClient
from cairn.protocol.identifiers import split_server_name
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.randomness import chance
from cairn.runtime.shared_work import SharedWork

T = TypeVar("T")

DEFAULT_PORT = 8448
ROUTES = MemoryClass("routes to servers", 16 * MIB)
MAX_ROUTES = 16
MAX_WELL_KNOWN_BYTES = 50_000
SHORTEST_S, USUAL_S, LONGEST_S = 300, 24 * 3600, 48 * 3600
ABSENT_S, FAILED_S = 3600, 120
RECHECK_S = 60
"""How soon a server that stopped answering is looked up again, as it may have moved."""

_MAX_AGE = re.compile(r"max-age=(\d{1,9})")


@dataclass(frozen=True, slots=True)
class Route:
    address: str
    """The `host:port` to dial."""
    host_header: str
    tls_name: str
    """What the certificate must be valid for."""


@dataclass(slots=True)
class _Found:
    routes: list[Route]
    delegate: str
    found_at: float
    expires_at: float


class _WellKnown(msgspec.Struct):
    server: str = msgspec.field(name="m.server")


class Discovery:
    def __init__(
        self,
        web: WebClient,
        hosts: Mapping[str, str],
        srv: Callable[[str], Awaitable[list[ServiceRecord]]],
    ) -> None:
        self.on_outcome: Callable[[str, bool], None] = lambda server, has_answered: None
        self._web = web
        self._hosts = hosts
        self._srv = srv
        self._found: Cache[str, _Found] = Cache(ROUTES)
        self._lookups = SharedWork[_Found]()

    async def connect(self, server: str, attempt: Callable[[Route], Awaitable[T]]) -> T:
        """The result of `attempt` at the first of the server's routes that takes a connection."""
        try:
            result = await self._connect(server, attempt)
        except (Refused, Unreachable) as error:
            self.on_outcome(server, isinstance(error, Refused))
            raise
        self.on_outcome(server, True)
        return result

    async def _connect(self, server: str, attempt: Callable[[Route], Awaitable[T]]) -> T:
        *earlier, last = await self.routes(server)
        for route in earlier:
            with suppress(NotConnected):
                return await self._attempt(server, route, attempt)
        return await self._attempt(server, last, attempt)

    async def routes(self, server: str) -> list[Route]:
        """The best first."""
        found = self._found.get(server)
        if found is None or found.expires_at < monotonic_s():
            found = await self._lookups.run(server, lambda: self._refresh(server))
        return found.routes

    async def _attempt(
        self, server: str, route: Route, attempt: Callable[[Route], Awaitable[T]]
    ) -> T:
        try:
            return await attempt(route)
        except Unreachable:
            self.report_failure(server, route)
            raise

    def report_failure(self, server: str, route: Route) -> None:
        """Prefer the server's next address, and look it up again soon."""
        if (found := self._found.get(server)) and found.routes[0] == route:
            found.routes.append(found.routes.pop(0))
            found.expires_at = min(found.expires_at, found.found_at + RECHECK_S)

    async def _refresh(self, server: str) -> _Found:
        earlier = self._found.get(server)
        try:
            host, port = split_server_name(server)
        except ValueError as error:
            raise Unreachable("The server", str(error)) from None
        delegate, life_s = server, LONGEST_S
        if port is None and not is_literal(host) and server not in self._hosts:
            delegate, life_s = await self._delegate(server, earlier.delegate if earlier else server)
        try:
            routes, routes_life_s = await self._routes(delegate)
        except Unreachable:
            if earlier is None:
                raise
            routes, routes_life_s = earlier.routes, FAILED_S
        now = monotonic_s()
        found = self._found[server] = _Found(
            routes, delegate, now, now + min(life_s, routes_life_s)
        )
        return found

    async def _delegate(self, server: str, last_known: str) -> tuple[str, int]:
        """The name that `.well-known` points to, and for how many seconds to believe that."""
        url = f"https://{server}/.well-known/matrix/server"
        try:
            answer = await self._web.fetch(
                "GET", url, timeout_s=10, limit=MAX_WELL_KNOWN_BYTES, follow_redirects=True
            )
        except Unreachable:
            return last_known, FAILED_S
        if answer.status >= 500:
            return last_known, FAILED_S
        try:
            delegate = msgspec.json.decode(answer.body, type=_WellKnown).server
            split_server_name(delegate)
        except (msgspec.DecodeError, ValueError, RecursionError):
            return server, ABSENT_S
        if answer.status != 200:
            return server, ABSENT_S
        return delegate, _lifetime_s(answer.headers.get("Cache-Control", ""))

    async def _routes(self, name: str) -> tuple[list[Route], int]:
        host, port = split_server_name(name)
        tls_name = host.strip("[]")
        if name in self._hosts:
            fixed_host, fixed_port = split_server_name(self._hosts[name])
            address = f"{fixed_host}:{fixed_port or port or DEFAULT_PORT}"
            return [Route(address, name, tls_name)], LONGEST_S
        if port is None and not is_literal(host):
            records = await self._srv(f"_matrix-fed._tcp.{host}")
            records = records or await self._srv(f"_matrix._tcp.{host}")
            if records := [record for record in records if record.target]:
                records.sort(key=lambda r: (r.priority, chance.expovariate(r.weight + 0.01)))
                routes = [Route(f"{r.target}:{r.port}", name, tls_name) for r in records]
                return routes[:MAX_ROUTES], max(records[0].ttl_s, RECHECK_S)
        return [Route(f"{host}:{port or DEFAULT_PORT}", name, tls_name)], ABSENT_S


def _lifetime_s(cache_control: str) -> int:
    if "no-store" in cache_control or "no-cache" in cache_control:
        return SHORTEST_S
    stated = _MAX_AGE.search(cache_control)
    return min(max(int(stated[1]), SHORTEST_S), LONGEST_S) if stated else USUAL_S
