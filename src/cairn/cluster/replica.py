"""One worker's copy of a shard, and the one path that brings any copy up to date.

Failover, standbys, replacement and rebalancing all go through `catch_up`. Records hold plain puts
and deletes, so replaying them in order over a snapshot that was taken while writes went on gives
the exact state, and no snapshot has to freeze the engine.
"""

import asyncio
from collections.abc import AsyncIterator

from cairn.cluster import directory
from cairn.cluster.directory import Manifest
from cairn.cluster.overlay import Writes
from cairn.cluster.records import decode_record, decode_segment
from cairn.storage.engine import Engine, Row, prefix_end
from cairn.storage.errors import Unavailable
from cairn.storage.log import Log, single
from cairn.storage.vault import BlobMissing, Vault

RECORDS_PER_READ = 128
ROWS_PER_SLICE = 1000


class Replica:
    def __init__(self, index: int, engine: Engine, log: Log, vault: Vault) -> None:
        self.index = index
        self.prefix = bytes([index])
        self._engine = engine
        self._log = log
        self._vault = vault
        self._mark_key = self.prefix + b"\0"
        mark = engine.get(self._mark_key)
        self.sequence = None if mark is None else int.from_bytes(mark)
        """The last record applied, or None if there is no usable copy here."""

    def apply(self, sequence: int, writes: Writes) -> None:
        prefix = self.prefix
        rows = [(prefix + key, value) for key, value in writes.items()]
        rows.append((self._mark_key, sequence.to_bytes(8)))
        self._engine.write(rows)
        self.sequence = sequence

    def erase(self) -> None:
        self.sequence = None
        self._engine.write([(self._mark_key, None)])
        self._engine.clear(self.prefix, prefix_end(self.prefix))

    async def pages(self) -> AsyncIterator[list[Row]]:
        """All committed rows in key order. Later commits may show in later pages."""
        start, end = self.prefix + b"\1", prefix_end(self.prefix)
        while rows := self._engine.scan(start, end, ROWS_PER_SLICE):
            yield [(key[1:], value) for key, value in rows]
            start = rows[-1][0] + b"\0"
            await asyncio.sleep(0)

    async def catch_up(self) -> None:
        """Apply everything that was committed before this call."""
        while True:
            tail = directory.records_after(self.index, self.sequence or 0, RECORDS_PER_READ)
            found, records = await self._log.read(
                [single(directory.manifest_key(self.index)), tail]
            )
            manifest = directory.parse_manifest(found)
            if self.sequence is None or self.sequence < manifest.trimmed:
                try:
                    await self._restore(manifest)
                except BlobMissing as error:
                    raise Unavailable(f"Shard {self.index} cannot read {error}") from error
                continue
            for key, record in records:
                await self._replay(directory.sequence_of(key), record)
            if len(records) < RECORDS_PER_READ:
                return

    async def _restore(self, manifest: Manifest) -> None:
        oldest = manifest.segments[0].first if manifest.segments else manifest.trimmed + 1
        if self.sequence is None or self.sequence + 1 < oldest:
            await self._load_snapshot(manifest)
        for segment in manifest.segments:
            if segment.last > (self.sequence or 0):
                records = decode_segment(await self._vault.read(segment.blob))
                for sequence, record in enumerate(records, segment.first):
                    await self._replay(sequence, record)

    async def _load_snapshot(self, manifest: Manifest) -> None:
        self.erase()
        for name in manifest.snapshot:
            rows = list(decode_record(await self._vault.read(name)).items())
            for start in range(0, len(rows), ROWS_PER_SLICE):
                page = rows[start : start + ROWS_PER_SLICE]
                self._engine.write([(self.prefix + key, value) for key, value in page])
                await asyncio.sleep(0)
        self.apply(manifest.snapshot_sequence, {})

    async def _replay(self, sequence: int, record: bytes) -> None:
        expected = (self.sequence or 0) + 1
        if sequence > expected:
            raise RuntimeError(f"Shard {self.index} lacks record {expected}")
        if sequence == expected:
            self.apply(sequence, decode_record(record))
            if sequence % 8 == 0:
                await asyncio.sleep(0)
