"""Reading ranges of blobs, from the nodes that hold them or else from parity."""

import asyncio
from dataclasses import dataclass

from xxhash import xxh3_64_intdigest

from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.vault import BlobMissing, coding
from cairn.storage.vault.fragment import Fragment, Holdings, Stripe
from cairn.storage.vault.peers import Peers
from cairn.storage.vault.placement import holders, readable_stripe

LOCATIONS = MemoryClass("locations of blobs", 16 * MIB)
LOCATION_LIFETIME_S = 300.0
DEGRADED_LOCATION_LIFETIME_S = 5.0
HEDGE_AFTER_S = 0.1
SLOWEST_BYTES_PER_S = 20 << 20
READ_ATTEMPTS = 3


@dataclass(frozen=True, slots=True)
class _Location:
    stripe: Stripe
    nodes: dict[int, str]
    """By fragment index."""
    expires: float


class _TooFewFragments(Exception):
    """The location is out of date, or too many of its nodes are down."""


class Reader:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._locations: Cache[str, _Location] = Cache(
            LOCATIONS, lambda name, location: 300 + len(name) + 50 * len(location.nodes)
        )

    async def read(self, name: str, offset: int, length: int | None) -> bytes:
        # Nodes answer at different instants, so a survey made during a restripe can find no whole
        # stripe. Only repeated failure means anything.
        full_surveys = 0
        for _ in range(READ_ATTEMPTS):
            location = self._locations.get(name)
            if location is None or location.expires < monotonic_s():
                nodes = self._peers.everyone()
                holdings = await self._survey(name, nodes)
                if (location := self.remember(name, holdings)) is None:
                    if len(holdings) < len(nodes):
                        break
                    full_surveys += 1
                    continue
            try:
                return await self._read_at(name, location, offset, length)
            except _TooFewFragments:
                self.forget(name)
        # Nodes that lost their disks also answer "no", so only all nodes together can be sure.
        if full_surveys > 1:
            raise BlobMissing(name)
        raise Unavailable(f"Too few fragments of {name} can be reached")

    def remember(self, name: str, holdings: Holdings) -> _Location | None:
        stripe = readable_stripe(holdings)
        if stripe is None:
            self.forget(name)
            return None
        nodes = {index: node for node, index in holders(holdings, stripe).items()}
        is_whole = all(index in nodes for index in range(stripe.needed))
        lifetime_s = LOCATION_LIFETIME_S if is_whole else DEGRADED_LOCATION_LIFETIME_S
        location = self._locations[name] = _Location(stripe, nodes, monotonic_s() + lifetime_s)
        return location

    def forget(self, name: str) -> None:
        self._locations.pop(name)

    async def _survey(self, name: str, nodes: list[str]) -> Holdings:
        async def describe(node: str) -> list[Fragment]:
            return (await self._peers.store_at(node).describe([name]))[0]

        return await self._peers.ask(
            nodes, describe, lambda found: readable_stripe(found) is not None, HEDGE_AFTER_S
        )

    async def _read_at(self, name: str, at: _Location, offset: int, length: int | None) -> bytes:
        size, width = at.stripe.size, at.stripe.fragment_bytes
        end = size if length is None else min(offset + length, size)
        if offset >= end:
            return b""
        first, last = offset // width, (end - 1) // width
        base = first * width
        if first == last:
            data = await self._columns(name, at, range(first, last + 1), offset - base, end - base)
        elif end - offset < width:
            border = last * width
            data = await self._read_at(name, at, offset, border - offset)
            data += await self._read_at(name, at, border, end - border)
        else:
            slices = await self._columns(name, at, range(first, last + 1), 0, width)
            data = slices[offset - base : end - base]
        if len(data) == size and xxh3_64_intdigest(data) != at.stripe.checksum:
            raise Unavailable(f"The fragments of {name} do not add up to its checksum")
        return data

    async def _columns(
        self, name: str, at: _Location, wanted: range, start: int, end: int
    ) -> bytes:
        """The same range of each wanted data fragment, joined."""
        pieces = await self._gather(name, at, wanted, start, end)
        if not all(index in pieces for index in wanted):
            if end - start > coding.COLUMN_BYTES:
                pieces = await asyncio.to_thread(coding.decode, pieces, at.stripe.needed, wanted)
            else:
                pieces = coding.decode(pieces, at.stripe.needed, wanted)
        return b"".join(pieces[index] for index in wanted)

    async def _gather(
        self, name: str, at: _Location, wanted: range, start: int, end: int
    ) -> dict[int, bytes]:
        """The wanted pieces, or enough others to rebuild them: whichever come first."""
        peers = self._peers
        indexes = {node: index for index, node in at.nodes.items()}
        answers: dict[str, bytes | None] = {}

        async def fetch(node: str) -> bytes | None:
            fragment = Fragment(at.stripe, indexes[node])
            return await peers.store_at(node).fetch(name, fragment, start, end)

        def ask(nodes: list[str]) -> set[asyncio.Task[None]]:
            return {peers.spawn(peers.attempt(node, fetch, answers)) for node in nodes}

        direct = [at.nodes[i] for i in wanted if i in at.nodes and at.nodes[i] not in peers.shunned]
        reserve = [node for node in indexes if node not in direct]
        asking = ask(direct)
        if len(direct) == len(wanted):
            patience_s = HEDGE_AFTER_S + len(wanted) * (end - start) / SLOWEST_BYTES_PER_S
            _, asking = await asyncio.wait(asking, timeout=patience_s)
        while True:
            pieces = {indexes[node]: each for node, each in answers.items() if each is not None}
            if all(index in pieces for index in wanted):
                return pieces
            if len(pieces) >= at.stripe.needed:
                for node in direct:
                    if node not in answers:
                        peers.shun(node)
                    elif answers[node] is None:
                        self.forget(name)
                return pieces
            asking |= ask(reserve)
            reserve = []
            if not asking:
                raise _TooFewFragments
            _, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
