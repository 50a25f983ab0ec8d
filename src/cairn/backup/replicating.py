"""Keeps a directory of backups at the server's last instant.

Each instant is saved as a small increment to the newest point. Now and then a new point replaces
those, with the server's newer snapshots in place of the records before them. The server keeps no
blob for the backup: if one goes before it is copied, a later instant is saved.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable

from msgspec.structs import replace

from cairn.backup.copying import Copier, Overtaken
from cairn.backup.files import Damaged
from cairn.backup.growing import GrowingCopy, end_of, open_backup
from cairn.backup.instants import Instant
from cairn.backup.shards import Tell
from cairn.backup.store import Growth, Increment, Point, ShardCopy, Store
from cairn.backup.taking import describe_server
from cairn.cluster.directory import Head, Manifest
from cairn.cluster.shard.blobs import catalogue_of, may_recur, shard_of_blob
from cairn.move import source
from cairn.move.inspection import Excerpt
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.placement import DISK_BLOCK_BYTES

IDLE_INCREMENT_MS = 10_000
"""One with no records is written this often, so that a restore can say how new its backup is."""
GROWTH_SHARE, LEAST_GROWTH_BYTES, MOST_GROWTH_BYTES = 0.1, 4 << 20, 64 << 20
"""A new point is due once that share of the last one's size has been added, within these limits."""


class Diverged(Exception):
    """The server's records do not follow the backup's, as when it was put back from a copy."""


class Replicator:
    def __init__(
        self, origin: source.Source, store: Store, copier: Copier, keep: int, tell: Tell
    ) -> None:
        self._origin = origin
        self._store = store
        self._copier = copier
        self._keep = keep
        self._tell = tell
        self._series = secrets.token_hex(8)
        self._level: int | None = None
        self._copies: dict[int, GrowingCopy] = {}
        self._offered: dict[int, Manifest] = {}
        self._snapshots: dict[int, Manifest] = {}
        """Offered manifests whose snapshots have been copied."""
        self._starting: set[int] = set()
        """Shards that have been copied afresh since the last point."""
        self._renewing: set[int] = set()
        self._damaged: set[str] = set()
        self._owed: set[str] = set()
        self._unsaved: list[Growth] = []
        self._point: Point | None = None
        """None if the next instant cannot be saved as an increment."""
        self._increments = self._added_bytes = self._size = 0
        self._written: Instant | None = None
        self._naming = asyncio.Lock()
        """Held while segments are written whose names the copier does not have yet."""
        self._is_untidy = False
        self._upkeep: asyncio.Task[None] | None = None

    async def resume(self) -> None:
        """Go on from the newest backup, if it is of this cluster. `scrub` checks its files."""
        with contextlib.suppress(Damaged):
            if not self._store.point_names():
                return
            point, files = await open_backup(self._store, None)
            if point.cluster_id == self._copier.branch:
                for name, data in files.unwritten.items():
                    await self._copier.files.put(name, data)
                self._copier.hold(point.blobs())
                self._copies = {i: GrowingCopy(i, copy) for i, copy in enumerate(point.shards)}
                self._series = point.series or self._series
                self._level = point.data_format

    async def stop(self) -> None:
        if self._upkeep:
            self._upkeep.cancel()
            await asyncio.gather(self._upkeep, return_exceptions=True)

    async def save(self, instant: Instant) -> None:
        """Raises `Unavailable` or `Overtaken` if the directory does not have it on return."""
        snapshots, copied_bytes = dict(self._snapshots), self._copier.copied_bytes
        if self._upkeep and self._upkeep.done():
            upkeep, self._upkeep = self._upkeep, None
            upkeep.result()
        if self._level != instant.view.level:
            # The last instant of the old level stays, as the way back to the old release.
            self._level, self._series, self._point = instant.view.level, secrets.token_hex(8), None
        failure = None
        try:
            await self._reach(instant)
        except (Unavailable, Overtaken) as error:
            failure = error
        self._added_bytes += self._copier.copied_bytes - copied_bytes
        # Also after a failure, or memory and the directory would grow for as long as that lasted.
        is_renewing = self._has_outgrown_point() or not (failure or self._point)
        if is_renewing:
            await self._store_records(snapshots)
        if failure is None:
            await self._write(instant)
        self._is_untidy |= is_renewing
        if self._is_untidy and self._upkeep is None:
            self._is_untidy = False
            self._copier.want_only(self._needed_blobs())
            self._upkeep = asyncio.create_task(self._tidy())
        if failure:
            raise failure

    async def pin_snapshots(self) -> None:
        """A pin lapses by itself, and the server ignores one that its budget cannot afford."""
        for index in self._starting | self._renewing:
            await source.pin.function(self._origin, index)

    async def scrub(self) -> None:
        """Read every file. A shard with a bad one is copied again."""
        for name in sorted(self._copier.held):
            try:
                await self._copier.files.audit(name)
            except (BlobMissing, Damaged):
                if name in self._copier.held:
                    self._tell(f"The backup's file {name} is damaged or missing. Replacing it.")
                    self._damaged.add(name)

    async def _reach(self, instant: Instant) -> None:
        while self._damaged:
            self._copier.held.discard(name := self._damaged.pop())
            self._copies.pop(shard_of_blob(name), None)
        await _finish_all([self._advance(index, head) for index, head in instant.heads.items()])
        listed = [copy.catalogue.keys() & self._owed for copy in self._copies.values()]
        self._owed = set[str]().union(*listed)
        await self._copier.copy(self._owed)
        self._owed = set()
        if not instant.is_whole:
            raise Unavailable("a shard has no owner, or has just changed hands")

    async def _advance(self, index: int, head: Head) -> None:
        copy = self._copies.get(index)
        while copy is None or copy.head.sequence < head.sequence:
            after = copy.head.sequence if copy else head.sequence
            excerpt = await self._read(index, after)
            if copy is None or not excerpt.records:
                await self._copy_afresh(index, excerpt.manifest)
                raise Overtaken
            growth = copy.growth_by(excerpt.records[: head.sequence - after], head.epoch)
            copy.grow(growth)
            self._unsaved.append(growth)
            self._added_bytes += sum(map(len, growth.records))
            self._owed.update(growth.catalogue)
        if (copy.head.sequence, copy.head.digest) != (head.sequence, head.digest):
            raise Diverged
        copy.head = head

    async def _read(self, index: int, after: int) -> Excerpt:
        excerpt: Excerpt = await source.read_news.function(self._origin, index, after, "backup")
        self._offered[index] = excerpt.manifest
        return excerpt

    async def _copy_afresh(self, index: int, manifest: Manifest) -> None:
        """The catalogue is newer than the manifest, so the copy is exact only at later instants."""
        copier, self._point = self._copier, None
        self._starting.add(index)
        if earlier := self._copies.pop(index, None):
            copier.held -= {name for name in earlier.stored().blobs() if may_recur(name)}
        await copier.copy(manifest.blobs())
        head = await end_of(manifest, copier.files)
        catalogue = await self._origin.cluster.call(catalogue_of, index)
        manifest = replace(manifest, trimmed=head.sequence)
        self._copies[index] = GrowingCopy(index, ShardCopy(head, manifest, catalogue))
        self._owed.update(catalogue)

    def _has_outgrown_point(self) -> bool:
        most_bytes = min(max(GROWTH_SHARE * self._size, LEAST_GROWTH_BYTES), MOST_GROWTH_BYTES)
        return self._added_bytes > most_bytes

    async def _store_records(self, snapshots: dict[int, Manifest]) -> None:
        async def store(index: int, copy: GrowingCopy) -> None:
            await copy.store_records(self._copier.files)
            self._copier.hold(copy.manifest.blobs())
            if index in snapshots and self._copier.held.issuperset(snapshots[index].snapshot):
                copy.take_snapshot_of(snapshots[index])

        async with self._naming:
            await _finish_all([store(index, copy) for index, copy in self._copies.items()])
        self._point, self._unsaved, self._increments, self._added_bytes = None, [], 0, 0

    async def _write(self, instant: Instant) -> None:
        rotations, last = instant.view.rotations, self._written
        is_same = last and self._point and not self._unsaved and rotations == last.view.rotations
        if last and is_same and abs(instant.taken_ms - last.taken_ms) < IDLE_INCREMENT_MS:
            return
        self._written = instant
        if self._point:
            increment = Increment(instant.taken_ms, rotations, self._unsaved)
            await asyncio.to_thread(self._store.extend, self._point, self._increments, increment)
            self._unsaved, self._increments = [], self._increments + 1
            self._added_bytes += DISK_BLOCK_BYTES
            return
        shards = [self._copies[index].stored() for index in sorted(self._copies)]
        epoch = max(shard.head.epoch for shard in shards)
        point = describe_server(
            self._origin.access,
            self._copier.branch,
            instant.taken_ms,
            shards,
            epoch,
            rotations,
            instant.view.level,
        )
        self._point = point = replace(point, series=self._series)
        await asyncio.to_thread(self._store.add, point)
        self._size = point.archived_bytes() + point.catalogued_bytes()
        self._starting.clear()

    def _needed_blobs(self) -> set[str]:
        own = [copy.stored().blobs() for copy in self._copies.values()]
        return set[str]().union(*own, *(manifest.blobs() for manifest in self._offered.values()))

    async def _tidy(self) -> None:
        """Delete what is no longer needed, and copy the snapshots that the next point can use."""
        for path in await asyncio.to_thread(self._store.thin_out, self._keep):
            name, is_being_written = f"{path.parent.name}/{path.name}", path.name.startswith(".")
            async with self._naming:
                if not (is_being_written or name in self._copier.wanted):
                    path.unlink()
            await asyncio.sleep(0)
        for index in list(self._offered):
            offered, copy = self._offered[index], self._copies.get(index)
            if copy and offered.snapshot_sequence > copy.manifest.snapshot_sequence:
                self._renewing = {index}
                with contextlib.suppress(Overtaken, Unavailable):
                    await self._copier.copy(set(offered.snapshot))
                    self._snapshots[index] = offered
                self._renewing = set()


async def _finish_all(steps: list[Awaitable[None]]) -> None:
    """Side by side. Afterwards, raise the failure that is least likely to pass."""
    outcomes = await asyncio.gather(*steps, return_exceptions=True)
    if failures := [outcome for outcome in outcomes if outcome is not None]:
        raise min(failures, key=lambda failure: isinstance(failure, Unavailable | Overtaken))
