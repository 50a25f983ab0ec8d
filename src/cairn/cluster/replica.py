"""One worker's copy of a shard, and the one path that brings any copy up to date.

Failover, standbys, replacement and rebalancing all go through `catch_up`. Records hold plain puts
and deletes, so replaying them in order over a snapshot that was taken while writes went on gives
the exact state, and no snapshot has to freeze the engine.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from functools import partial
from itertools import chain

from xxhash import xxh3_64_intdigest

from cairn.cluster import directory
from cairn.cluster.back_lane import back_lane
from cairn.cluster.directory import Manifest
from cairn.cluster.overlay import Writes
from cairn.cluster.records import decode_record, decode_segment
from cairn.storage.engine import Engine, Row, prefix_end
from cairn.storage.errors import Unavailable
from cairn.storage.log import Log, single
from cairn.storage.vault import BlobMissing, Vault

RECORDS_PER_READ = 128
ROWS_PER_SLICE = 1000
FIRST_KEY, END_KEY = b"\1", b"\xff"


def extend_digest(digest: int, record: bytes) -> int:
    """Equal running digests mean that two copies were made from the same records."""
    return xxh3_64_intdigest(record, digest)


class Replica:
    def __init__(self, index: int, engine: Engine, log: Log, vault: Vault) -> None:
        self.index = index
        self.prefix = bytes([index])
        self._engine = engine
        self._log = log
        self._vault = vault
        self._mark_key = self.prefix + b"\0"
        mark = engine.get(self._mark_key)
        self.sequence = None if mark is None else int.from_bytes(mark[:8])
        """The last record applied, or None if there is no usable copy here."""
        self.digest = 0 if mark is None else int.from_bytes(mark[8:])
        self.erasures = 0
        self.on_replay: Callable[[Writes], None] | None = None
        self._catching_up = asyncio.Lock()

    def apply(self, sequence: int, digest: int, writes: Writes) -> None:
        rows = zip(map(self.prefix.__add__, writes), writes.values(), strict=True)
        mark = self._mark_key, sequence.to_bytes(8) + digest.to_bytes(8)
        self._engine.write(chain(rows, [mark]))
        self.sequence, self.digest = sequence, digest

    def erase(self) -> None:
        self.sequence = None
        self.erasures += 1
        self._engine.write([(self._mark_key, None)])
        self._engine.clear(self.prefix, prefix_end(self.prefix))

    def page(self, start: bytes, end: bytes = END_KEY) -> list[Row]:
        rows = self._engine.scan(self.prefix + start, self.prefix + end, ROWS_PER_SLICE)
        return [(key[1:], value) for key, value in rows]

    async def pages(
        self, start: bytes = FIRST_KEY, end: bytes = END_KEY
    ) -> AsyncIterator[list[Row]]:
        """Committed rows in key order. Later commits may show in later pages."""
        lane = back_lane(asyncio.get_running_loop())
        while rows := await lane.run(partial(self.page, start, end)):
            yield rows
            start = rows[-1][0] + b"\0"

    async def catch_up(self, through: int = 1 << 63) -> None:
        """Apply what was committed before this call. Only a snapshot can overshoot `through`."""
        async with self._catching_up:
            await self._catch_up(through)

    async def _catch_up(self, through: int) -> None:
        while self.sequence is None or self.sequence < through:
            tail = directory.records_after(self.index, self.sequence or 0, RECORDS_PER_READ)
            found, records = await self._log.read(
                [single(directory.manifest_key(self.index)), tail]
            )
            manifest = directory.parse_manifest(found)
            if self.sequence is None or self.sequence < manifest.trimmed:
                try:
                    await self._restore(manifest, through)
                except BlobMissing as error:
                    raise Unavailable(f"Shard {self.index} cannot read {error}") from error
                continue
            for key, record in records:
                await self._replay(directory.sequence_of(key), record, through)
            if len(records) < RECORDS_PER_READ:
                return

    async def _restore(self, manifest: Manifest, through: int) -> None:
        oldest = manifest.segments[0].first if manifest.segments else manifest.trimmed + 1
        if self.sequence is None or self.sequence + 1 < oldest:
            await self._load_snapshot(manifest)
        for segment in manifest.segments:
            if min(segment.last, through) > (self.sequence or 0):
                records = decode_segment(await self._vault.read(segment.blob))
                for sequence, record in enumerate(records, segment.first):
                    await self._replay(sequence, record, through)
        if (self.sequence or 0) < min(manifest.trimmed, through):
            raise RuntimeError(f"The segments of shard {self.index} end at {self.sequence}")

    async def _load_snapshot(self, manifest: Manifest) -> None:
        self.erase()
        for name in manifest.snapshot:
            rows = list(decode_record(await self._vault.read(name)).items())
            for start in range(0, len(rows), ROWS_PER_SLICE):
                page = rows[start : start + ROWS_PER_SLICE]
                self._engine.write([(self.prefix + key, value) for key, value in page])
                await asyncio.sleep(0)
        self.apply(manifest.snapshot_sequence, manifest.snapshot_digest, {})

    async def _replay(self, sequence: int, record: bytes, through: int) -> None:
        if sequence > through:
            return
        expected = (self.sequence or 0) + 1
        if sequence > expected:
            raise RuntimeError(f"Shard {self.index} lacks record {expected}")
        if sequence == expected:
            writes = decode_record(record)
            self.apply(sequence, extend_digest(self.digest, record), writes)
            if self.on_replay is not None:
                self.on_replay(writes)
            await asyncio.sleep(0)
