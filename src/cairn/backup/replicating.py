"""Keeps a directory of backups at the server's last instant.

Each instant is saved as a small increment to the newest point. Now and then a new point replaces
those, with the server's newer snapshots in place of the records before them. The server keeps no
blob for the backup: if one goes before it is copied, a later instant is saved.

An instant counts as saved only if the files that a restore of it needs are then in the directory.
Whatever is found gone or damaged is written again first.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Iterator
from itertools import chain

from msgspec.structs import replace

from cairn.backup.copying import Copier, Overtaken
from cairn.backup.files import Damaged
from cairn.backup.growing import GrowingCopy, end_of, open_backup
from cairn.backup.instants import Instant
from cairn.backup.points import Growth, Increment, Point, ShardCopy
from cairn.backup.presence import Presence
from cairn.backup.retention import series_after_break
from cairn.backup.shards import Tell
from cairn.backup.store import Store, increment_path, is_file_of
from cairn.backup.taking import describe_server, read_settings
from cairn.backup.touches import Touches
from cairn.cluster.directory import Head, Manifest
from cairn.cluster.shard.blobs import catalogue_of, folder_of, may_recur, shard_of_blob
from cairn.move import source
from cairn.move.inspection import Excerpt
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.placement import DISK_BLOCK_BYTES

IDLE_INCREMENT_MS = 10_000
"""One with no records is written this often, so that a restore can say how new its backup is."""
GROWTH_SHARE, LEAST_GROWTH_BYTES, MOST_GROWTH_BYTES = 0.1, 4 << 20, 64 << 20
"""A new point is due once that share of the last one's size has been added, within these limits."""
LOST_RETRY_S = 60.0
UNCOMPARED = (
    "The backup was too far behind to compare with the server. Its last instant is kept apart."
)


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
        self._uncompared: set[int] = set()
        """Shards whose last saved records are not known to be the server's."""
        self._has_broken = False
        """One of them has been copied afresh since the last point."""
        self._presence = Presence(store.root)
        self._touches = Touches(store.root)
        self._own_files = store.own_files()
        self._unwatched_since_ns = 0
        """An earlier run vouches for blobs that are older, until `scrub` reads them."""
        self._retry_lost_at = 0.0
        self._spoilt: Point | None = None
        """A point whose own file, or one of whose increments, is gone or damaged."""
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

    async def resume(self) -> bool:
        """Go on from the newest backup, if it is of this cluster. `scrub` checks its files."""
        with contextlib.suppress(Damaged):
            if not await asyncio.to_thread(self._store.point_names):
                return False
            point, files = await open_backup(self._store, None)
            if point.cluster_id == self._copier.branch:
                for name, data in files.unwritten.items():
                    await self._copier.files.put(name, data)
                self._copier.hold(point.saved_blobs())
                self._copier.lost.update(point.lost)
                self._copies = {i: GrowingCopy(i, copy) for i, copy in enumerate(point.shards)}
                self._series = point.series or self._series
                self._level = point.data_format
                self._uncompared = set(self._copies)
                self._unwatched_since_ns = self._store.written_ns(point)
        return bool(self._copies)

    async def stop(self) -> None:
        self._touches.close()
        if self._upkeep:
            self._upkeep.cancel()
            await asyncio.gather(self._upkeep, return_exceptions=True)

    async def save(self, instant: Instant) -> None:
        """Raises `Unavailable` or `Overtaken` if the directory does not have it on return."""
        await asyncio.to_thread(self._store.require_in_place)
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
        if self._point and not await self._can_extend(self._point):
            self._point = None
        self._added_bytes += self._copier.copied_bytes - copied_bytes
        # Also after a failure, or memory and the directory would grow for as long as that lasted.
        is_renewing = self._has_outgrown_point() or not (failure or self._point)
        if is_renewing:
            await self._store_records(snapshots)
        if failure is None:
            await self._write(instant)
        self._is_untidy |= is_renewing
        # Before tidying too, as a point that lacks files must not replace an earlier one.
        await self._require_whole()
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
        point, count = self._point, self._increments
        if point and not await asyncio.to_thread(self._store.is_readable, point, count):
            self._spoilt = point
        for name in sorted(self._copier.held):
            try:
                await self._copier.files.audit(name)
            except (BlobMissing, Damaged, OSError):
                self._note_damage(name)

    async def recheck(self) -> None:
        """Read the files whose size or time has changed. No watch hears another machine's write."""
        point, files = self._point, self._copier.files
        if point:
            own = self._files_of(point)
            if await asyncio.to_thread(self._own_files.damaged_among, own, 0):
                self._spoilt = point if point is self._point else self._spoilt
        held, since_ns = list(self._copier.held), self._unwatched_since_ns
        for name in await asyncio.to_thread(files.damaged_among, held, since_ns):
            self._note_damage(name)

    def _note_damage(self, name: str) -> None:
        if name in self._copier.held:
            self._tell(f"The backup's file {name} is damaged or missing. Replacing it.")
            self._damaged.add(name)

    def _files_of(self, point: Point) -> Iterator[str]:
        increments = (increment_path(point, number) for number in range(self._increments))
        return chain([f"points/{point.name}"], increments)

    async def _can_extend(self, point: Point) -> bool:
        """An increment has neither settings nor lost blobs."""
        settings = await asyncio.to_thread(read_settings, self._origin.access)
        return point is not self._spoilt and (settings, self._lost()) == (
            point.settings,
            point.lost,
        )

    def _lost(self) -> list[str]:
        copies = ((name, self._copies.get(shard_of_blob(name))) for name in self._copier.lost)
        return sorted(name for name, copy in copies if copy and name in copy.catalogue)

    async def _require_whole(self) -> None:
        if (point := self._point) is None:
            return
        blobs, presence = f"blobs/{self._copier.branch}/", self._presence
        folders = [
            "points",
            f"increments/{point.name}",
            *(blobs + folder_of(i) for i in self._copies),
        ]
        if changed := await asyncio.to_thread(presence.changed, folders):
            held = list(self._copier.held) if changed[-1].startswith(blobs) else []
            needed = chain(self._files_of(point), (blobs + name for name in held))
            for path in await asyncio.to_thread(presence.missing, changed, needed):
                if path.startswith(blobs):
                    self._damaged.add(path.removeprefix(blobs))
                else:
                    self._spoilt = point
        await self._read_touched(point, folders, blobs)
        await asyncio.to_thread(self._store.require_in_place)
        if self._damaged or point is self._spoilt:
            self._tell("Files of the backup are damaged or missing. Replacing them.")
            raise Unavailable("files of the backup are being replaced")

    async def _read_touched(self, point: Point, folders: list[str], blobs: str) -> None:
        touched = await asyncio.to_thread(self._touches.in_folders, folders)
        held = {path.removeprefix(blobs) for path in touched} & self._copier.held
        own = {path for path in touched if is_file_of(point, path)}
        if own and await asyncio.to_thread(self._own_files.damaged_among, own, 0):
            self._spoilt = point
        if held:
            check = self._copier.files.damaged_among
            self._damaged.update(await asyncio.to_thread(check, held, self._unwatched_since_ns))

    async def _reach(self, instant: Instant) -> None:
        while self._damaged:
            self._copier.held.discard(name := self._damaged.pop())
            self._copies.pop(shard_of_blob(name), None)
        self._uncompared |= self._copies.keys() - instant.heads.keys()
        await _finish_all([self._advance(index, head) for index, head in instant.heads.items()])
        if monotonic_s() > self._retry_lost_at:
            self._retry_lost_at = monotonic_s() + LOST_RETRY_S
            self._owed |= self._copier.lost
        listed = [copy.catalogue.keys() & self._owed for copy in self._copies.values()]
        self._owed = set[str]().union(*listed)
        await self._copier.copy(self._owed)
        self._owed = set()
        if not instant.is_whole:
            raise Unavailable("a shard has no owner, or has just changed hands")

    async def _advance(self, index: int, head: Head) -> None:
        if copy := self._copies.get(index):
            self._uncompared.add(index)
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
        self._uncompared.discard(index)

    async def _read(self, index: int, after: int) -> Excerpt:
        excerpt: Excerpt = await source.read_news.function(self._origin, index, after, "backup")
        self._offered[index] = excerpt.manifest
        return excerpt

    async def _copy_afresh(self, index: int, manifest: Manifest) -> None:
        """The catalogue is newer than the manifest, so the copy is exact only at later instants."""
        copier, self._point = self._copier, None
        self._has_broken |= index in self._uncompared and index not in self._starting
        self._starting.add(index)
        if earlier := self._copies.pop(index, None):
            copier.held -= {name for name in earlier.stored().blobs() if may_recur(name)}
        await copier.copy(manifest.blobs())
        try:
            head = await end_of(manifest, copier.files)
        except (BlobMissing, Damaged):  # `scrub` has not come so far.
            copier.held -= manifest.blobs()
            raise Overtaken from None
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
            self._added_bytes += 2 * DISK_BLOCK_BYTES  # The file, and its parity.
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
        point = replace(point, lost=self._lost())
        if self._has_broken:
            self._tell(UNCOMPARED)
            self._series = series_after_break(self._series, secrets.token_hex(8))
        point = replace(point, series=self._series)
        await asyncio.to_thread(self._store.add, point)
        self._point, self._has_broken = point, False
        self._presence, self._own_files = Presence(self._store.root), self._store.own_files()
        for warning in point.warnings():
            self._tell(warning)
        self._size = point.archived_bytes() + point.catalogued_bytes()
        self._starting.clear()

    def _needed_blobs(self) -> set[str]:
        own = [copy.stored().blobs() for copy in self._copies.values()]
        return set[str]().union(*own, *(manifest.blobs() for manifest in self._offered.values()))

    async def _tidy(self) -> None:
        """Delete what is no longer needed, and copy the snapshots that the next point can use."""
        for branch, name in await asyncio.to_thread(self._store.thin_out, self._keep):
            async with self._naming:
                if branch != self._copier.branch or name not in self._copier.wanted:
                    self._store.delete_blob(branch, name)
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
