"""Looking up names that outsiders choose.

The C library's resolver blocks a thread for each name, and the event loop has two such threads for
everything, the cluster's own connections included. So these look-ups use the hosts file and DNS
directly, and a name that never answers costs one socket.
"""

import asyncio
import ipaddress
import socket
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import dns.asyncresolver
import dns.exception
import dns.resolver
from aiohttp.abc import AbstractResolver, ResolveResult

from cairn.federation.errors import Unreachable
from cairn.federation.resolv_conf import name_servers
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s, wall_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.shared_work import SharedWork

HOSTS_FILE = Path("/etc/hosts")
RESOLV_CONF = Path("/etc/resolv.conf")
"""Read for each query, since DHCP or an operator may change it at any time."""
LOOKUP_TIMEOUT_S = 5.0
OTHER_FAMILY_WAIT_S = 0.05
"""For IPv6 addresses, once the IPv4 ones are known."""
MAX_ADDRESSES = 8
CACHED_S, FAILURE_CACHED_S = 60, 10
ADDRESSES = MemoryClass("addresses of hosts", 4 * MIB)


@dataclass(frozen=True, slots=True)
class ServiceRecord:
    priority: int
    weight: int
    target: str
    port: int
    ttl_s: int


class Resolver(AbstractResolver):
    def __init__(
        self, servers: dns.asyncresolver.Resolver | None = None, hosts_file: Path = HOSTS_FILE
    ) -> None:
        """`servers` are by default those of the system's `resolv.conf`."""
        self._servers = servers
        self._hosts_file = hosts_file
        self._found: Cache[str, tuple[float, list[str]]] = Cache(ADDRESSES)
        self._lookups = SharedWork[list[str]]()

    async def addresses(self, host: str) -> list[str]:
        """At least one, or else `OSError`."""
        if is_literal(host):
            return [host.strip("[]")]
        host = host.lower()
        if listed := self._listed.get(host.rstrip(".")):
            return listed
        expires_at, addresses = self._found.get(host) or (0.0, [])
        if expires_at <= monotonic_s():
            addresses = await self._lookups.run(host, lambda: self._look_up(host))
        if not addresses:
            raise socket.gaierror(socket.EAI_NONAME, f"DNS gave no address for {host}")
        return addresses

    async def services(self, name: str) -> list[ServiceRecord]:
        try:
            answer = await self._query(name, "SRV")
        except (dns.resolver.NXDOMAIN, dns.resolver.NoAnswer, dns.resolver.NoNameservers):
            return []
        except (dns.exception.DNSException, OSError) as error:
            raise Unreachable(name, f"DNS failed: {error}") from None
        ttl_s = int(answer.expiration - wall_s())
        return [
            ServiceRecord(r.priority, r.weight, r.target.to_text().rstrip("."), r.port, ttl_s)
            for r in answer
        ]

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        """`addresses`, as aiohttp wants them."""
        flags = socket.AI_NUMERICHOST | socket.AI_NUMERICSERV
        return [
            ResolveResult(
                hostname=host, host=each, port=port, family=family_of(each), proto=0, flags=flags
            )
            for each in await self.addresses(host)
        ]

    async def close(self) -> None:
        """Nothing stays open between look-ups."""

    @cached_property
    def _listed(self) -> dict[str, list[str]]:
        listed: dict[str, list[str]] = {}
        with suppress(OSError):
            for line in self._hosts_file.read_text(errors="replace").lower().splitlines():
                address, *names = line.partition("#")[0].split() or [""]
                for name in names if is_literal(address) else ():
                    listed.setdefault(name, []).append(address)
        return listed

    async def _query(self, name: str, kind: str) -> dns.resolver.Answer:
        servers = self._servers or name_servers(RESOLV_CONF)
        return await servers.resolve(name, kind, lifetime=LOOKUP_TIMEOUT_S, search=kind != "SRV")

    async def _look_up(self, host: str) -> list[str]:
        queries = [asyncio.create_task(self._records(host, kind)) for kind in ("AAAA", "A")]
        try:
            done, _ = await asyncio.wait(queries, return_when=asyncio.FIRST_COMPLETED)
            # Some name servers never answer for one family. IPv6 alone is often out of reach.
            has_ipv4 = queries[1] in done and queries[1].result()
            await asyncio.wait(queries, timeout=OTHER_FAMILY_WAIT_S if has_ipv4 else None)
            addresses = [each for query in queries if query.done() for each in query.result()]
        finally:
            for query in queries:
                query.cancel()
        self._found[host] = monotonic_s() + (CACHED_S if addresses else FAILURE_CACHED_S), addresses
        return addresses

    async def _records(self, host: str, kind: str) -> list[str]:
        try:
            return [record.address for record in await self._query(host, kind)][:MAX_ADDRESSES]
        except (dns.exception.DNSException, OSError, ValueError):
            return []


def is_literal(host: str) -> bool:
    try:
        ipaddress.ip_address(host.strip("[]"))
    except ValueError:
        return False
    return True


def family_of(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET
