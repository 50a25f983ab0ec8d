"""The homeserver under test, as seen from outside."""

import functools
import ssl
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from sim.servers.homeserver import Homeserver
from sim.wire.client import HttpClient, PooledClient


@dataclass(frozen=True, slots=True)
class Target:
    """Each of `urls` serves both the client and the federation API."""

    server_name: str
    urls: tuple[str, ...]
    ca_certificate: Path

    @classmethod
    def of(cls, server: Homeserver) -> Self:
        return cls(server.server_name, (server.federation_url,), server.authority.certificate)

    def connect(self, first: int = 0) -> HttpClient:
        """Connections for one party. Different values of `first` spread parties over the nodes."""
        return HttpClient(self.urls, trusting(self.ca_certificate), first)

    def connect_through_pool(self) -> HttpClient:
        return PooledClient(self.urls, trusting(self.ca_certificate))


@functools.lru_cache(maxsize=16)
def trusting(ca_certificate: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_certificate)
