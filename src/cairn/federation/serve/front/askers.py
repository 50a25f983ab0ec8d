"""Which answer an asking server can take, where implementations differ."""

import msgspec

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.outside import remote
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass

NAMES = MemoryClass("software of asking servers", MIB)
KNOWN_FOR_S = 3600.0
PATIENCE_S = 5.0


class _Software(msgspec.Struct):
    name: str = ""


class _Version(msgspec.Struct):
    server: _Software = msgspec.field(default_factory=_Software)


class Askers:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._is_dendrite: Cache[str, tuple[bool, float]] = Cache(NAMES)

    async def needs_empty_history(self, server: str) -> bool:
        """Dendrite fails its member's whole page if a `/backfill` gives an error and no event."""
        is_dendrite, until_s = self._is_dendrite.get(server, (False, 0.0))
        if until_s > monotonic_s():
            return is_dendrite
        call, uri = remote(self._front).call, endpoint("v1/version")
        try:
            said = await call(server, "GET", uri, _Version, timeout_s=PATIENCE_S, is_shared=True)
            is_dendrite = said.server.name.lower() == "dendrite"
        except RemoteError as error:
            if not isinstance(error, Refused) or error.is_passing:
                return is_dendrite
        self._is_dendrite[server] = is_dendrite, monotonic_s() + KNOWN_FOR_S
        return is_dendrite
