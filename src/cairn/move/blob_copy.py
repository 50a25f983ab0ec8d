"""Copying blobs under their own names. The vault codes each afresh for its own nodes."""

import asyncio
from collections.abc import Callable, Iterable

from cairn.cluster.shard.blobs import folder_of, may_recur
from cairn.move.channel import Peer
from cairn.move.claims import FULL, Claimant
from cairn.move.source import PIECE_BYTES, read_fingerprints, read_piece
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.vault.striped import StripedVault

HURRIED_REST_S, CALM_REST_S = 0.25, 0.85
"""Between rounds, with and without a cutover near. A round with news costs the new cluster a
commit, however few records it brings."""
BULK_COPIES, NEEDED_COPIES = 4, 16
"""At once. A small blob takes about seven round trips, and a busy shard makes several a second."""
NAMES_PER_COMPARISON = 1000
THROTTLE_POLL_S = 0.05
MOST_SLOWING = 5
"""How many times slower the copy goes for an old cluster that has no CPU to spare. It still ends,
since that shortage may be the reason for the move."""
LATE_FOR_S = MOST_SLOWING * CALM_REST_S + 1
REST_WHEN_FULL_S = 1.0
"""A blob's size is known only once it has been fetched, so a refusal wastes bandwidth."""


class Pipe:
    """One worker's share of the bandwidth between the clusters."""

    def __init__(
        self,
        peer: Peer,
        vault: StripedVault,
        bytes_per_s: Callable[[], float],
        is_hurried: Callable[[], bool],
        space: Claimant,
    ) -> None:
        self.is_hurried = is_hurried
        """Whether a cutover is near, which lifts the limit."""
        self.peer = peer
        self.vault = vault
        self.space = space
        self.carried_bytes = 0
        self.needed_lane = asyncio.Semaphore(NEEDED_COPIES)
        """For blobs that a proof waits for, so that they never queue behind a snapshot."""
        self.bulk_lane = asyncio.Semaphore(BULK_COPIES)
        self._bytes_per_s = bytes_per_s
        self._paid_until = 0.0
        self._late_until = 0.0
        self._round: asyncio.Task[None] | None = None

    def note_lateness(self) -> None:
        """The old cluster's requests are waiting for CPU."""
        self._late_until = monotonic_s() + LATE_FOR_S

    def is_giving_way(self) -> bool:
        return monotonic_s() < self._late_until and not self.is_hurried()

    async def give_way(self, took_s: float) -> None:
        """After a step that can wait, rest for a multiple of its time while requests are late."""
        due = monotonic_s() + (MOST_SLOWING - 1) * took_s
        while self.is_giving_way() and monotonic_s() < due:
            await asyncio.sleep(min(due - monotonic_s(), HURRIED_REST_S))

    async def next_round(self) -> None:
        """A worker's shards follow in step, so that they share frames, reads and commits."""
        if self._round is None or self._round.done():
            self._round = asyncio.create_task(self._rest())
        await asyncio.shield(self._round)

    async def _rest(self) -> None:
        await asyncio.sleep(HURRIED_REST_S if self.is_hurried() else CALM_REST_S)
        await self.give_way(CALM_REST_S)

    async def carry(self, name: str, gives_way: bool) -> int:
        pieces: list[bytes] = []
        if monotonic_s() < self.space.refused_at + REST_WHEN_FULL_S:
            raise Unavailable(FULL)
        address = await self.peer.reach(name)
        while not pieces or len(pieces[-1]) == PIECE_BYTES:
            offset = len(pieces) * PIECE_BYTES
            piece, pressure = await self.peer.dialer.call(address, read_piece, name, offset)
            pieces.append(piece)
            await self._pay(len(piece), 1 + (MOST_SLOWING - 1) * pressure if gives_way else 1)
        data = b"".join(pieces)
        async with self.space.claiming(blob_bytes=len(data)):
            await self.vault.put(name, data)
        if await self.vault.read(name) != data:
            raise RuntimeError(f"Blob {name} reads back differently")
        return len(data)

    async def _pay(self, size: int, slowing: float) -> None:
        if not self.is_hurried():
            rate = self._bytes_per_s() / slowing
            due = self._paid_until = max(self._paid_until, monotonic_s()) + size / rate
            while not self.is_hurried() and (left_s := due - monotonic_s()) > 0:
                await asyncio.sleep(min(left_s, THROTTLE_POLL_S))
        self.carried_bytes += size


class Shelf:
    """The blobs of one shard that are safely in the new cluster's vault."""

    def __init__(self, index: int, pipe: Pipe) -> None:
        self.sizes: dict[str, int] = {}
        """Zero for a blob that an earlier process copied."""
        self.weak: set[str] = set()
        """Those of them that lacked fragments at the last look."""
        self.folder = folder_of(index)
        self.gives_way = True
        """To live traffic, until it has caught up. From then on it must keep pace with that."""
        self._pipe = pipe
        self._copying: dict[str, asyncio.Lock] = {}

    async def take_stock(self) -> None:
        """A crash can leave part of a blob, so a name in the vault is not enough."""
        self.sizes = dict.fromkeys(await self._pipe.vault.names(self.folder), 0)
        await self.mend()

    async def mend(self) -> set[str]:
        """Returns the blobs that are beyond that. They leave the shelf, to be copied again."""
        vault, names = self._pipe.vault, sorted(self.sizes)
        found = await vault.measure(self.folder, names) if names else {}
        lost = {name for name, each in found.items() if not each.is_readable}
        if lost:
            # One look can miss a blob that is being encoded again.
            found = await vault.measure(self.folder, names)
            lost = {name for name in lost if not found[name].is_readable}
        for name in lost:
            self.sizes.pop(name, None)
        self.weak = {name for name, each in found.items() if not each.is_complete} - lost
        return lost

    async def fetch(self, names: Iterable[str], lane: asyncio.Semaphore) -> None:
        """Copy what can be copied, and then raise `Unavailable` if any is still lacking."""
        queue = [name for name in names if name not in self.sizes]
        failures: list[Unavailable] = []

        async def work() -> None:
            while queue and len(failures) < NEEDED_COPIES:
                name = queue.pop()
                try:
                    async with lane:
                        began_s = monotonic_s()
                        await self._copy(name)
                        if self.gives_way:
                            await self._pipe.give_way(monotonic_s() - began_s)
                except Unavailable as error:
                    failures.append(error)

        await asyncio.gather(*[work() for _ in range(min(len(queue), NEEDED_COPIES))])
        if failures:
            raise failures[0]

    async def find_impostors(self) -> set[str]:
        """Blobs whose names stand for other bytes in the old cluster."""
        vault, names = self._pipe.vault, sorted(filter(may_recur, self.sizes))
        found: set[str] = set()
        for start in range(0, len(names), NAMES_PER_COMPARISON):
            batch = names[start : start + NAMES_PER_COMPARISON]
            theirs = await self._pipe.peer.call(read_fingerprints, batch)
            ours = await vault.fingerprints(batch)
            if differing := [name for name in batch if theirs[name] and ours[name] - theirs[name]]:
                # A node that missed their deletion would bring them back.
                await vault.fingerprints(differing, needs_every_node=True)
                found.update(differing)
        return found

    async def discard(self, names: set[str]) -> None:
        for name in names:
            self.sizes.pop(name, None)
        await self._pipe.vault.delete(sorted(names))

    async def _copy(self, name: str) -> None:
        try:
            async with self._copying.setdefault(name, asyncio.Lock()):
                if name not in self.sizes:
                    self.sizes[name] = await self._pipe.carry(name, self.gives_way)
        finally:
            self._copying.pop(name, None)
