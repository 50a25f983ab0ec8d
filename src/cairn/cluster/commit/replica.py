"""One worker's copy of a shard, and the one path that brings any copy up to date.

Failover, standbys, replacement and rebalancing all go through `catch_up`. Records hold plain puts
and deletes, so replaying them in order over a snapshot that was taken while writes went on gives
the exact state, and no snapshot has to freeze the engine.
"""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable
from contextlib import aclosing, nullcontext
from functools import partial
from itertools import chain, islice
from weakref import WeakKeyDictionary

from xxhash import xxh3_64_intdigest

from cairn.cluster import directory
from cairn.cluster.commit.records import decode_record, decode_segment
from cairn.cluster.directory import Manifest
from cairn.cluster.shard.overlay import Writes
from cairn.runtime.background import background_queue
from cairn.runtime.errors import Unavailable
from cairn.runtime.scheduler import scheduler
from cairn.storage.engine import Engine, Row, prefix_end, read_slice
from cairn.storage.log import Log, single
from cairn.storage.vault import BlobMissing, Vault

RECORDS_PER_READ = 128
ROWS_PER_SLICE = 1000
ROWS_PER_IDLE_STEP = 100
"""For a copy that nobody waits for, beside shards that are being served."""
BACKLOG_REST_S = 0.02
"""After each step of a spare copy's restore, while operations are waiting."""
BLOBS_AHEAD = 16
FIRST_KEY, END_KEY = b"\1", b"\xff"

_long_steps: WeakKeyDictionary[Engine, asyncio.Lock] = WeakKeyDictionary()
_spare_steps: WeakKeyDictionary[Engine, asyncio.Lock] = WeakKeyDictionary()


def extend_digest(digest: int, record: bytes) -> int:
    """Equal running digests mean that two copies were made from the same records."""
    return xxh3_64_intdigest(record, digest)


def mark_key(index: int) -> bytes:
    return bytes([index, 0])


def parse_mark(mark: bytes) -> tuple[int, int]:
    """A copy's first row has the sequence and the digest of the last record that it applied."""
    return int.from_bytes(mark[:8]), int.from_bytes(mark[8:])


class Replica:
    def __init__(self, index: int, engine: Engine, log: Log, vault: Vault) -> None:
        self.index = index
        self.prefix = bytes([index])
        self._engine = engine
        self._log = log
        self._vault = vault
        self._mark_key = mark_key(index)
        mark = engine.get(self._mark_key)
        sequence, self.digest = (None, 0) if mark is None else parse_mark(mark)
        self.sequence: int | None = sequence
        """The last record applied, or None if there is no usable copy here."""
        self.erasures = 0
        self.on_replay: Callable[[Writes], None] | None = None
        self.is_awaited = False
        """Whether the shard cannot be served until this copy is up to date."""
        self.is_spare = False
        """Whether the shard has an owner that is staying, so that this copy can wait."""
        self._is_restoring = False
        self._per_read = RECORDS_PER_READ
        self._catching_up = asyncio.Lock()
        self._long_step = _long_steps.setdefault(engine, asyncio.Lock())
        self._spare_step = _spare_steps.setdefault(engine, asyncio.Lock())

    def apply(self, sequence: int, digest: int, writes: Writes) -> None:
        keys = sorted(writes)  # An engine finds each row's place sooner from that of the last.
        rows = zip(map(self.prefix.__add__, keys), map(writes.__getitem__, keys), strict=True)
        mark = self._mark_key, sequence.to_bytes(8) + digest.to_bytes(8)
        self._engine.write(chain(rows, [mark]))
        self.sequence, self.digest = sequence, digest

    def erase(self) -> None:
        self.sequence = None
        self.erasures += 1
        self._engine.write([(self._mark_key, None)])
        self._engine.clear(self.prefix, prefix_end(self.prefix))

    def get(self, key: bytes) -> bytes | None:
        return self._engine.get(self.prefix + key)

    def page(
        self, start: bytes, end: bytes = END_KEY, limit: int = 0, reverse: bool = False
    ) -> list[Row]:
        start, end = self.prefix + start, self.prefix + end
        rows = self._engine.scan(start, end, limit or ROWS_PER_SLICE, reverse)
        return [(key[1:], value) for key, value in rows]

    async def pages(
        self, start: bytes = FIRST_KEY, end: bytes = END_KEY
    ) -> AsyncIterator[list[Row]]:
        """Committed rows in key order. Later commits may show in later pages."""
        lane = background_queue(asyncio.get_running_loop())
        read = partial(read_slice, self.page, end=end, most_rows=ROWS_PER_SLICE)
        while rows := (await lane.run(partial(read, start)))[0]:
            yield rows
            start = rows[-1][0] + b"\0"

    async def catch_up(self, through: int = 1 << 63) -> None:
        """Apply what was committed before this call. Only a snapshot can overshoot `through`."""
        async with self._catching_up:
            await self._catch_up(through)

    async def take_records(self, after: int, records: list[bytes]) -> None:
        """Apply committed records that came by another way than the log."""
        async with self._catching_up:
            if self.sequence is not None and self.sequence >= after:
                await self._replay(after + 1, records, after + len(records))

    async def _catch_up(self, through: int) -> None:
        while self.sequence is None or self.sequence < through:
            # Large records on a slow link may not arrive in time, so a failure asks for fewer.
            count, self._per_read = self._per_read, max(1, self._per_read // 4)
            tail = directory.records_after(self.index, self.sequence or 0, count)
            found, records = await self._log.read(
                [single(directory.manifest_key(self.index)), tail]
            )
            self._per_read = min(4 * count, RECORDS_PER_READ)
            manifest = directory.parse_manifest(found)
            if self.sequence is None or self.sequence < manifest.trimmed:
                self._is_restoring = True
                try:
                    await self._restore(manifest, through)
                except BlobMissing as error:
                    raise Unavailable(f"Shard {self.index} cannot read {error}") from error
                finally:
                    self._is_restoring = False
                continue
            if records:
                first = directory.sequence_of(records[0][0])
                if directory.sequence_of(records[-1][0]) != first + len(records) - 1:
                    raise RuntimeError(f"Shard {self.index} lacks a record after {first}")
                await self._replay(first, [record for _, record in records], through)
            if len(records) < count:
                return

    async def _restore(self, manifest: Manifest, through: int) -> None:
        oldest = manifest.segments[0].first if manifest.segments else manifest.trimmed + 1
        if self.sequence is None or self.sequence + 1 < oldest:
            await self._load_snapshot(manifest)
        wanted = [s for s in manifest.segments if min(s.last, through) > (self.sequence or 0)]
        firsts = (segment.first for segment in wanted)
        async with aclosing(self._read_ahead(segment.blob for segment in wanted)) as blobs:
            async for blob in blobs:
                await self._replay(next(firsts), decode_segment(blob), through)
        if (self.sequence or 0) < min(manifest.trimmed, through):
            raise RuntimeError(f"The segments of shard {self.index} end at {self.sequence}")

    async def _load_snapshot(self, manifest: Manifest) -> None:
        self.erase()
        async with aclosing(self._read_ahead(manifest.snapshot)) as blobs:
            async for blob in blobs:
                rows = iter(decode_record(blob).items())
                while page := list(islice(rows, self._rows_per_step())):
                    self._engine.write([(self.prefix + key, value) for key, value in page])
                    await self._give_way()
        self.apply(manifest.snapshot_sequence, manifest.snapshot_digest, {})

    async def _read_ahead(self, names: Iterable[str]) -> AsyncGenerator[bytes, None]:
        """In order. A shard has up to hundreds of blobs, and each takes two round trips."""
        reads = (asyncio.create_task(self._vault.read(name)) for name in names)
        started = deque(islice(reads, BLOBS_AHEAD))
        try:
            while started:
                yield await started[0]
                started.popleft()
                started.extend(islice(reads, 1))
        finally:
            for read in started:
                read.cancel()
            await asyncio.gather(*started, return_exceptions=True)

    async def _replay(self, first: int, records: list[bytes], through: int) -> None:
        """Several records make one write, in which only the last value of each key is left."""
        applied = self.sequence or 0
        if first > applied + 1 and first <= through:
            raise RuntimeError(f"Shard {self.index} lacks record {applied + 1}")
        last = min(first + len(records) - 1, through)
        erasures, digest, rows = self.erasures, self.digest, 0
        writes: Writes = {}
        for sequence in range(max(first, applied + 1), last + 1):
            record = records[sequence - first]
            decoded = decode_record(record)
            writes |= decoded
            digest, rows = extend_digest(digest, record), rows + len(decoded)
            if rows >= self._rows_per_step() or sequence == last:
                self.apply(sequence, digest, writes)
                if self.on_replay is not None:
                    self.on_replay(writes)
                writes, rows = {}, 0
                await self._give_way()
                if self.erasures != erasures:
                    raise Unavailable(f"The copy of shard {self.index} was erased")

    def _rows_per_step(self) -> int:
        return ROWS_PER_SLICE if self.is_awaited else ROWS_PER_IDLE_STEP

    async def _give_way(self) -> None:
        """Long steps take turns, so that many restores together leave the heartbeat its time."""
        if self.is_spare and self._is_restoring:
            async with self._spare_step:
                is_behind = scheduler(asyncio.get_running_loop()).has_backlog
                await asyncio.sleep(BACKLOG_REST_S if is_behind else 0)
            return
        async with self._long_step if self.is_awaited else nullcontext():
            await asyncio.sleep(0)
