"""The homeserver under test, as seen from outside."""

import functools
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

from sim.servers.homeserver import Homeserver
from sim.wire.client import HttpClient, PooledClient, SplitClient


@dataclass(frozen=True, slots=True)
class Target:
    """Each of `urls` serves both the client and the federation API."""

    server_name: str
    urls: tuple[str, ...]
    ca_certificate: Path
    poll_urls: tuple[str, ...] = field(default=(), kw_only=True)
    """The same nodes' ports for long-polls, if members are to use them, as through a proxy."""

    @classmethod
    def of(cls, server: Homeserver) -> Self:
        return cls(server.server_name, (server.federation_url,), server.authority.certificate)

    def connect(self, first: int = 0) -> HttpClient:
        """Connections for one party. Different values of `first` spread parties over the nodes."""
        return HttpClient(self.urls, trusting(self.ca_certificate), first)

    def connect_device(self, first: int) -> HttpClient:
        """For a member who is online."""
        if not self.poll_urls:
            return self.connect(first)
        polls = HttpClient(self.poll_urls, trusting(self.ca_certificate), first)
        return SplitClient(self.connect(first), polls)

    def connect_through_pool(self) -> HttpClient:
        tls = trusting(self.ca_certificate)
        pool = PooledClient(self.urls, tls)
        return SplitClient(pool, PooledClient(self.poll_urls, tls)) if self.poll_urls else pool


@functools.lru_cache(maxsize=16)
def trusting(ca_certificate: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_certificate)
