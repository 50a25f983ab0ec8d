"""Moves an owned shard's records from the log or the ledgers to the vault, and tends its blobs.

A record leaves them by the same fenced commit that lists the segment holding it.
"""

from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.budget.reservations import scratch_space
from cairn.cluster.commit.ensembles import head_at
from cairn.cluster.commit.owned_shard import OwnedShard
from cairn.cluster.commit.records import encode_segment
from cairn.cluster.commit.replica import RECORDS_PER_READ
from cairn.cluster.commit.snapshots import Snapshot
from cairn.cluster.directory import Manifest, Segment
from cairn.cluster.shard.ages import note_last_write
from cairn.cluster.shard.blobs import Condemned, Staging, folder_of, is_listed, was_written_by
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.timetable import Timetable
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Files
from cairn.storage.log import Change, Log, read_key

TICK_S = 0.5
STANDBY_GRACE_TICKS = 3
"""Records stay in the log this long, so that the standby seldom has to read the vault."""
SEGMENT_MAX_AGE_S = 60.0
SEGMENT_MAX_RECORDS = 1024
"""Deleting records holds up every other commit, for a time that follows their number."""
MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES = 32 << 10, 2 << 20
LOG_SHARE_OF_BUDGET = 1 / 2000
"""For one copy of all shards' untrimmed records. Every storage node keeps a few copies."""
MAX_SEGMENTS = 256
SPARE_SHARE_OF_BUDGET = 1 / 500
"""For segments that are kept only to put off a snapshot."""
LARGE_SNAPSHOT_BYTES = 1 << 20
"""Such a one waits for the engine's files, if the budget can spare as much in segments."""
SNAPSHOT_MAX_AGE_MS = 24 * 3600 * 1000
"""Deleted and overwritten rows linger in segments for no longer than this."""
PINNED_GROWTH, MIN_PINNED_BYTES = 3, 16 << 20
"""A pin is ignored once the segments outgrow both this multiple of the snapshot and this size."""
PINNED_SHARE_OF_BUDGET = 1 / 50
"""That size is less where the budget is small."""
UPKEEP_INTERVAL_S = 10.0


class Archived:
    """What the vault holds of a shard's tables, for operations that report on its size."""

    def __init__(self, shard: Shard) -> None:
        self.manifest = Manifest()
        self.is_shrinking = False
        """A snapshot that the shard wanted is being taken."""


class Archiver:
    def __init__(self, owned: OwnedShard, log: Log, manifest: bytes | None) -> None:
        self.manifest = directory.decode(manifest, type=Manifest) if manifest else Manifest()
        self._owned = owned
        self._shard = owned.shard
        self._vault = owned.shard.host.vault
        self._log = log
        self._stored_manifest = manifest
        self._recent_heads = deque([owned.sequence], STANDBY_GRACE_TICKS + 1)
        self._segment_due = 0.0
        self._watch: tuple[int, Callable[[], Files | None]] | None = None
        """While a snapshot waits for the engine's files: the sequence that they must reach."""
        self._shard.local(Archived).manifest = self.manifest
        if self.manifest.snapshot_ms:
            note_last_write(self._shard, self.manifest.snapshot_ms + SNAPSHOT_MAX_AGE_MS)

    def start(self) -> None:
        timetable, condemned = self._shard.local(Timetable), self._shard.local(Condemned)
        timetable.add(self._trim_if_due, TICK_S, self._has_untrimmed)
        timetable.add(
            self._snapshot_if_due, TICK_S, lambda: bool(condemned.names) or self._is_snapshot_due()
        )
        tend_blobs = self._vault.caretaker(folder_of(self._shard.index), self._judge_blobs)

        async def tend_in_step() -> float:
            """All of a worker's shards ask on the same tick, so that their calls share frames."""
            await tend_blobs()
            return -monotonic_s() % UPKEEP_INTERVAL_S

        timetable.add(tend_in_step, UPKEEP_INTERVAL_S / 4)

    def _has_untrimmed(self) -> bool:
        return self._owned.sequence > self.manifest.trimmed

    async def _trim_if_due(self) -> None:
        host, owned = self._shard.host, self._owned
        self._recent_heads.append(owned.sequence)
        share = int(host.budget_bytes * LOG_SHARE_OF_BUDGET) // host.shard_count
        is_urgent = owned.is_trim_urgent or self._log.is_crowded()
        is_due = (
            owned.logged_bytes > min(max(share, MIN_SEGMENT_BYTES), MAX_SEGMENT_BYTES)
            or owned.sequence - self.manifest.trimmed > SEGMENT_MAX_RECORDS
            or monotonic_s() > self._segment_due
            or self.manifest.trimmed < self.manifest.snapshot_sequence
            or is_urgent
        )
        if is_due:
            through = owned.sequence if is_urgent else self._recent_heads[0]
            while self.manifest.trimmed < through:
                await self._trim(through)
            self._segment_due = monotonic_s() + SEGMENT_MAX_AGE_S

    async def _trim(self, through: int) -> None:
        first = self.manifest.trimmed + 1
        records: list[bytes] = []
        size = 0
        while size < 2 * MAX_SEGMENT_BYTES and (left := through - first + 1 - len(records)):
            more = await self._read(first + len(records) - 1, left)
            records += more
            size += sum(map(len, more))
        last = first + len(records) - 1
        with self._staged() as names:
            segments = []
            if last > self.manifest.snapshot_sequence:
                await self._put(names, encode_segment(records))
                segments.append(Segment(names[0], first, last, size))
            async with self._owned.changing:
                # A snapshot may have overtaken this segment. Listing it then would leave a hole.
                covered = self.manifest.snapshot_sequence
                segments = [s for s in self.manifest.segments + segments if s.last > covered]
                await self._publish(replace(self.manifest, segments=segments, trimmed=last))
        self._owned.logged_bytes = max(0, self._owned.logged_bytes - size)
        self._owned.recent.forget(last)

    async def _read(self, after: int, most: int) -> list[bytes]:
        if records := self._owned.recent.after(after, most):
            return records
        span = directory.records_after(self._shard.index, after, min(most, RECORDS_PER_READ))
        (rows,) = await self._log.read([span])
        if not rows or directory.sequence_of(rows[0][0]) != after + 1:
            raise Unavailable("A newer owner has trimmed the log")
        return [record for _, record in rows]

    async def _snapshot_if_due(self) -> None:
        await self._delete_condemned()
        if not self._is_snapshot_due():
            return
        files, least_sequence = None, 0
        if watch := self._watch_files():
            least_sequence, files = watch[0], watch[1]()
        if (files or not watch) and not await self._is_pinned():
            most = self.manifest.snapshot_bytes + self.manifest.segment_bytes()
            async with scratch_space(self._shard, most + self._owned.logged_bytes) as has_room:
                if has_room:
                    if self._shard.wants_snapshot:
                        await self._snapshot_as_wanted()
                    else:
                        await self._snapshot(files, least_sequence)
                    await self._delete_condemned()

    async def _snapshot_as_wanted(self) -> None:
        shard, archived = self._shard, self._shard.local(Archived)
        shard.wants_snapshot, archived.is_shrinking = False, True
        try:
            await shard.run(lambda: None)  # The deletions that asked for it must have landed.
            await self._snapshot()
        except Exception:
            shard.wants_snapshot = True
            raise
        finally:
            archived.is_shrinking = False

    def _watch_files(self) -> tuple[int, Callable[[], Files | None]] | None:
        """None if the snapshot is small, or cannot wait."""
        is_large = min(self.manifest.snapshot_bytes, self._spare_bytes()) >= LARGE_SNAPSHOT_BYTES
        if not is_large or self._is_snapshot_urgent():
            return None
        if self._watch is None and (poll := self._shard.store.engine.watch_files()):
            self._watch = self._owned.sequence, poll
        return self._watch

    async def _delete_condemned(self) -> None:
        condemned = self._shard.local(Condemned)
        if condemned.names:
            names, condemned.names = condemned.names, []
            await self._vault.delete(names)

    def _is_snapshot_due(self) -> bool:
        """When the segments outgrow the snapshot, or later where disk is plentiful."""
        manifest = self.manifest
        spare = min(manifest.snapshot_bytes + MAX_SEGMENT_BYTES, self._spare_bytes())
        return self._owned.sequence > manifest.snapshot_sequence and (
            manifest.segment_bytes() > manifest.snapshot_bytes + spare or self._is_snapshot_urgent()
        )

    def _is_snapshot_urgent(self) -> bool:
        return (
            self._shard.wants_snapshot
            or len(self.manifest.segments) > MAX_SEGMENTS
            or abs(now_ms() - self.manifest.snapshot_ms) > SNAPSHOT_MAX_AGE_MS
        )

    def _spare_bytes(self) -> int:
        host = self._shard.host
        return int(host.budget_bytes * SPARE_SHARE_OF_BUDGET) // host.shard_count

    async def _is_pinned(self) -> bool:
        """A new snapshot would make a cluster that is copying the present one start again."""
        host = self._shard.host
        affordable = int(host.budget_bytes * PINNED_SHARE_OF_BUDGET) // host.shard_count
        most = max(PINNED_GROWTH * self.manifest.snapshot_bytes, min(MIN_PINNED_BYTES, affordable))
        if self.manifest.segment_bytes() > most:
            return False
        return int(await read_key(self._log, directory.pin_key(self._shard.index)) or 0) > now_ms()

    async def _snapshot(self, files: Files | None = None, least_sequence: int = 0) -> None:
        snapshot, stored = Snapshot(self._owned.replica, self._owned.sequence), 0
        self._watch = None
        with self._staged() as names:
            async for blob in snapshot.blobs(files, least_sequence):
                stored += await self._put(names, blob)
            sequence, digest = snapshot.sequence, snapshot.digest
            async with self._owned.changing:
                later = [segment for segment in self.manifest.segments if segment.last > sequence]
                await self._publish(
                    Manifest(
                        names, sequence, stored, now_ms(), later, self.manifest.trimmed, digest
                    )
                )

    async def _publish(self, manifest: Manifest) -> None:
        index, value = self._shard.index, directory.encode(manifest)
        key = directory.manifest_key(index)
        trimmed = (
            directory.record_key(index, self.manifest.trimmed),
            directory.record_key(index, manifest.trimmed + 1),
        )
        guards = [(directory.tenure_key(index), self._owned.tenure), (key, self._stored_manifest)]
        rows, owned, head = [(key, value)], self._owned, None
        if owned.ensemble is not None and manifest.trimmed > owned.logged_sequence:
            # The head frees the ledgers' copies.
            head = head_at(next(owned.recent.entries_after(manifest.trimmed - 1)))
            guards.append((directory.head_key(index), owned.logged_head))
            rows.append((directory.head_key(index), head))
        change = Change(guards, rows, [trimmed])
        if not await directory.commit_for_certain(self._log, change):
            deposed = Unavailable("The shard has a new owner")
            self._shard.host.give_up(self._shard, deposed)
            raise deposed
        if head is not None:
            owned.logged_head, owned.logged_sequence = head, manifest.trimmed
        self._shard.local(Condemned).names += self.manifest.blobs() - manifest.blobs()
        self.manifest, self._stored_manifest = manifest, value
        self._shard.local(Archived).manifest = manifest

    @contextmanager
    def _staged(self) -> Iterator[list[str]]:
        names: list[str] = []
        try:
            yield names
        finally:
            self._shard.local(Staging).names.difference_update(names)

    async def _put(self, names: list[str], data: bytes) -> int:
        names.append(self._shard.local(Staging).reserve())
        await self._vault.put(names[-1], data)
        return len(data)

    async def _judge_blobs(self, names: list[str]) -> tuple[list[str], list[str]]:
        """Those that are alive, and those that can never be published."""
        shard = self._shard
        # Noted before the catalogue is read, so that a blob published meanwhile is in one of them.
        staged, kept = set(shard.local(Staging).names), self.manifest.blobs()
        kept |= await shard.run(lambda: {n for n in names if is_listed(shard, shard.index, n)})
        unlisted = (name for name in names if name not in kept and name not in staged)
        garbage = [name for name in unlisted if was_written_by(name, shard.epoch)]
        return [name for name in names if name in kept], garbage
