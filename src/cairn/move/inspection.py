"""What the old cluster's shard workers tell about the shards that they own."""

import asyncio

import msgspec
from xxhash import xxh3_128_digest

from cairn.cluster.commit.archiver import Archiver
from cairn.cluster.commit.ensembles import CHUNK_RECORDS
from cairn.cluster.commit.owned_shard import OwnedShard
from cairn.cluster.commit.replica import ROWS_PER_SLICE, Replica
from cairn.cluster.directory import Head, Manifest, Tenure, decode
from cairn.cluster.shard.blobs import CATALOGUE, Staging
from cairn.cluster.shard.overlay import Writes
from cairn.cluster.worker import Worker
from cairn.move.pairing import Size
from cairn.move.state import parse_head
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import cpu_s, monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.services.budget.holdings import held_by_class
from cairn.storage.engine import prefix_end

DIGESTING_CPU_S, DIGESTING_S = 0.05, 2.0
"""A call ends after either."""
REST_PER_WORK = 4
"""Digests take at most a fifth of an old worker's time."""


class Page(msgspec.Struct, array_like=True, frozen=True):
    """A digest of consecutive rows, of whatever tables, as they stood after one record."""

    sequence: int
    digest: bytes


class Excerpt(msgspec.Struct, frozen=True):
    """One shard's committed records. The head is no older than the manifest."""

    head: Head
    manifest: Manifest
    records: list[bytes]
    """Consecutive, from the one asked for. Empty if that one is out of reach."""
    owner: str = ""
    """The owner's incarnation, if there is one. It changes when the disks are put back."""
    staged: list[str] = []
    """Blobs that the owner is writing, and may be about to list."""
    is_late: bool = False
    """The cluster is so short of CPU that its requests wait."""


class Inventory(msgspec.Struct, frozen=True):
    """The blobs that are alive, apart from those that the catalogue lists after `sequence`."""

    sequence: int
    staged: list[str]
    archived: list[str]


def digest_page(replica: Replica, start: bytes) -> tuple[bytes, bytes | None]:
    """The digest of the page at `start`, and where the next one starts if there may be one."""
    rows = replica.page(start)
    following = rows[-1][0] + b"\0" if len(rows) == ROWS_PER_SLICE else None
    return xxh3_128_digest(msgspec.msgpack.encode(rows)), following


async def read_catalogue(replica: Replica) -> dict[str, int]:
    return {
        key[1:].decode(): int.from_bytes(size)
        async for page in replica.pages(CATALOGUE.prefix, prefix_end(CATALOGUE.prefix))
        for key, size in page
    }


def catalogue_changes(writes: Writes) -> dict[str, int | None]:
    """The blobs that these writes list, with their sizes, and those that they drop."""
    return {
        key[1:].decode(): None if size is None else int.from_bytes(size)
        for key, size in writes.items()
        if key.startswith(CATALOGUE.prefix)
    }


class Inspector:
    def __init__(self, worker: Worker) -> None:
        self.digesting = asyncio.Lock()
        self._worker = worker

    def owned(self, index: int) -> tuple[OwnedShard, Archiver]:
        controller = self._worker.controllers[index]
        if controller.owned is None or controller.archiver is None or not self._worker.has_lease():
            raise Unavailable(f"Shard {index} is not served here")
        return controller.owned, controller.archiver


@remote("move.digest_pages")
async def digest_pages(inspector: Inspector, index: int, start: bytes) -> list[Page]:
    """Writes go on between pages, so each names the record that it is exact for."""
    pages: list[Page] = []
    following: bytes | None = start
    deadline, spent_s = monotonic_s() + DIGESTING_S, 0.0
    while following is not None and monotonic_s() < deadline and spent_s < DIGESTING_CPU_S:
        async with inspector.digesting:
            owned, began, used_s = inspector.owned(index)[0], monotonic_s(), cpu_s()
            digest, following = digest_page(owned.replica, following)
            spent_s += cpu_s() - used_s
            pages.append(Page(owned.sequence, digest))
            await asyncio.sleep((monotonic_s() - began) * REST_PER_WORK)
    return pages


@remote("move.read_tail")
async def read_tail(inspector: Inspector, index: int, after: int, reader: str = "") -> Excerpt:
    """The next committed records. Those that follow are kept for a reader that gives its name.

    There are none if the first of them has left the owner's memory, for the log or the vault.
    """
    owned, archiver = inspector.owned(index)
    if reader:
        owned.recent.keep_for(reader, after)
    return Excerpt(
        parse_head(owned.head),
        archiver.manifest,
        owned.recent.after(after, CHUNK_RECORDS) or [],
        decode(owned.tenure, type=Tenure).incarnation,
        sorted(owned.shard.local(Staging).names),
    )


@remote("move.take_inventory")
async def take_inventory(inspector: Inspector, index: int) -> Inventory:
    owned, archiver = inspector.owned(index)
    staged = owned.shard.local(Staging).names
    return Inventory(owned.sequence, sorted(staged), sorted(archiver.manifest.blobs()))


@remote("move.measure_shard")
async def measure_shard(inspector: Inspector, index: int) -> Size:
    owned, archiver = inspector.owned(index)
    manifest, catalogue = archiver.manifest, await read_catalogue(owned.replica)
    archived = manifest.snapshot_bytes + manifest.segment_bytes()
    return Size(archived, sum(catalogue.values()), held_by_class(owned.shard))


OFFERED = (digest_pages, read_tail, take_inventory, measure_shard)
