"""A front's reads of files from the vault, which a crowd of downloads must not multiply."""

from cairn.cluster.front import Front
from cairn.cluster.site import Site
from cairn.runtime.cache import Cache
from cairn.runtime.memory import KIB, MIB, MemoryClass
from cairn.runtime.places import Places
from cairn.runtime.shared_work import SharedWork
from cairn.services.media.pace import Pace

CHUNKS = MemoryClass("chunks of downloads", 64 * MIB)
MAX_READS = 16
"""Each also takes memory on the nodes that hold its fragments."""
PIECE_BYTES = 64 * KIB
"""A file moves in these. It is all that a download holds of its own while its client reads."""

Part = tuple[str, int, int]
"""A blob, an offset and a length."""


class Reads:
    def __init__(self, front: Front) -> None:
        self._vault = front.service(Site).access.vault
        self._pace = front.service(Pace)
        self._turns = Places(MAX_READS)
        self._shared: SharedWork[bytes] = SharedWork(is_dispensable=True)
        self._begun: Cache[Part, bytes] = Cache(CHUNKS, lambda _, data: len(data))

    async def piece(self, part: Part, at: int) -> bytes:
        """The first reads the whole part. If the cache drops that, each later one is read alone."""
        if at == 0:
            data = self._begun[part] = await self._read(part)
            return data[:PIECE_BYTES]
        await self._pace.next_piece()
        if (kept := self._begun.get(part)) is not None:
            return kept[at : at + PIECE_BYTES]
        blob, start, length = part
        return await self._read((blob, start + at, min(PIECE_BYTES, length - at)))

    async def _read(self, part: Part) -> bytes:
        async def in_turn() -> bytes:
            async with self._turns.take():
                return await self._vault.read(*part)

        return await self._shared.run(part, in_turn)
