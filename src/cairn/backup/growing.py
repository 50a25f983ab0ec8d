"""A backup of a shard to which records are added, and a point with its increments added."""

import asyncio

from msgspec.structs import replace

from cairn.backup.blob_files import BlobFiles, UnwrittenBlobs
from cairn.backup.points import Growth, Point, ShardCopy, name_of_instant
from cairn.backup.shards import add_segment
from cairn.backup.store import Store
from cairn.cluster.commit.records import decode_record, decode_segment
from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.directory import Head, Manifest
from cairn.move.inspection import catalogue_changes


class GrowingCopy:
    def __init__(self, index: int, copy: ShardCopy) -> None:
        self.head = copy.head
        self.manifest = copy.manifest
        self.catalogue = dict(copy.catalogue)
        self._index = index
        self._records: list[bytes] = []
        """Those that follow the manifest's."""

    def growth_by(self, records: list[bytes], epoch: int) -> Growth:
        digest, changes = self.head.digest, dict[str, int | None]()
        for record in records:
            digest = extend_digest(digest, record)
            changes |= catalogue_changes(decode_record(record))
        head = Head(epoch, self.head.sequence + len(records), digest)
        return Growth(self._index, head, records, changes)

    def grow(self, growth: Growth) -> None:
        self.head = growth.head
        self._records += growth.records
        for name, size in growth.catalogue.items():
            if size is None:
                self.catalogue.pop(name, None)
            else:
                self.catalogue[name] = size

    async def store_records(self, files: BlobFiles) -> None:
        self.manifest = await add_segment(
            files, self._index, self.manifest, self._records, self.head
        )
        self._records = []

    def take_snapshot_of(self, offered: Manifest) -> None:
        """It must have been published before the instant that the copy is next saved at."""
        own, sequence = self.manifest, offered.snapshot_sequence
        if own.snapshot_sequence < sequence <= own.trimmed:
            later = [segment for segment in own.segments if segment.last > sequence]
            self.manifest = replace(offered, segments=later, trimmed=own.trimmed)

    def stored(self) -> ShardCopy:
        """Call `store_records` first."""
        return ShardCopy(self.head, self.manifest, dict(self.catalogue))


async def end_of(manifest: Manifest, files: BlobFiles) -> Head:
    """The last record that the manifest's blobs hold."""
    sequence, digest = manifest.snapshot_sequence, manifest.snapshot_digest
    for segment in manifest.segments:
        records = decode_segment(await files.read(segment.blob))
        for record in records[sequence + 1 - segment.first :]:
            sequence, digest = sequence + 1, extend_digest(digest, record)
    return Head(0, sequence, digest)


async def open_backup(store: Store, wanted: str | None) -> tuple[Point, UnwrittenBlobs]:
    """The newest backup whose name starts as given, at its last instant. Nothing is written.

    Given only the start of a name, such as a day, a backup that runs on past it is cut there, and
    named for the instant at which it then ends.
    """
    point, files, copies = await asyncio.to_thread(_read_growths, store, wanted)
    for copy in copies:
        await copy.store_records(files)
    last_epoch = max(point.last_epoch, *(copy.head.epoch for copy in copies))
    return replace(point, shards=[copy.stored() for copy in copies], last_epoch=last_epoch), files


def _read_growths(
    store: Store, wanted: str | None
) -> tuple[Point, UnwrittenBlobs, list[GrowingCopy]]:
    point = store.choose(wanted)
    files = store.blobs_for_reading(point)
    copies = [GrowingCopy(index, copy) for index, copy in enumerate(point.shards)]
    period = wanted if wanted and wanted != point.name else ""
    for increment in store.increments(point):
        if name_of_instant(increment.taken_ms)[: len(period)] > period:
            point = replace(point, taken_ms=point.instant_ms, series="")
            break
        for growth in increment.growths:
            copies[growth.index].grow(growth)
        point = replace(point, extended_ms=increment.taken_ms, rotations=increment.rotations)
    return point, files, copies
