"""What a move or a backup reads of a cluster. It knows shards, records and blobs, and no table."""

import asyncio
import contextlib
from collections import Counter
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.commit.ensembles import CHUNK_RECORDS, want_records_in_log
from cairn.cluster.commit.ledger_writer import COPYING_S
from cairn.cluster.commit.records import decode_segment
from cairn.cluster.commit.replica import RECORDS_PER_READ
from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import Manifest, Tenure
from cairn.move import inspection
from cairn.move.inspection import Excerpt, Inventory, Page
from cairn.move.pairing import Size
from cairn.move.state import parse_head
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.load import load
from cairn.storage.log import MAX_COMMIT_BYTES, Change, single
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.fragment import Fingerprint

PIN_LIFETIME_MS = 30_000
PIECE_BYTES = 4 << 20
EXCERPT_BYTES = MAX_COMMIT_BYTES // 2
LATE_CALL_S = 0.5
"""If a call that does next to nothing takes this long, a request takes seconds."""


@dataclass(slots=True)
class Source:
    access: Access
    cluster: Cluster
    _asked_at: float = -inf

    async def keep_records_in_log(self) -> None:
        """Call before each look at all the log's heads, which are behind while ledgers are in use.

        Commits are slower meanwhile, so it is only for an instant: a seal, or a backup's.
        """
        if monotonic_s() > self._asked_at + COPYING_S / 4:
            self._asked_at = monotonic_s()
            try:
                await want_records_in_log(self.access.log)
            except Unavailable:
                self._asked_at = -inf
                raise


def owner_address(cluster: Cluster, index: int) -> str:
    plan = cluster.view.plan
    if not plan or not (address := cluster.address_of(plan[index].owner)):
        raise Unavailable(f"Shard {index} has no owner")
    return address


@remote("move.read_news")
async def read_news(source: Source, index: int, after: int, reader: str) -> Excerpt:
    """For one who follows a shard. While that reader keeps up, it costs no log and no vault a call.

    The owner learns of a commit just after the log, so an excerpt can be a little older than one
    from `read_log`.
    """
    cluster, began_s, excerpt = source.cluster, monotonic_s(), None
    if cluster.view.seal is None:
        with contextlib.suppress(Unavailable):
            address = owner_address(cluster, index)
            excerpt = await cluster.dialer.call(address, inspection.read_tail, index, after, reader)
    is_slow = excerpt is not None and monotonic_s() > began_s + LATE_CALL_S
    if excerpt is None or not (excerpt.records or excerpt.head.sequence == after):
        excerpt = await read_log.function(source, index, after, True)
    is_late = is_slow or any(worker.overloaded for worker in cluster.view.workers.values())
    return replace(excerpt, records=_one_commit_of(excerpt.records), is_late=is_late)


@remote("move.read_log")
async def read_log(source: Source, index: int, after: int, may_use_vault: bool = False) -> Excerpt:
    """A busy shard may trim its log more often than a copy can fetch a segment and ask again.
    With `may_use_vault`, a copy that is only a little behind is given those records too."""
    ensemble, tenure, logged_head, stored, rows = await source.access.log.read(
        [
            single(directory.ensemble_key(index)),
            single(directory.tenure_key(index)),
            single(directory.head_key(index)),
            single(directory.manifest_key(index)),
            directory.records_after(index, after, RECORDS_PER_READ),
        ]
    )
    manifest = directory.parse_manifest(stored)
    found = await _recently_trimmed(source, manifest, after) if may_use_vault and after else []
    if after + len(found) >= manifest.trimmed:
        found += [record for _, record in rows]
    head = parse_head(logged_head[0][1] if logged_head else None)
    if ensemble:
        address, known = owner_address(source.cluster, index), after + len(found)
        tail = await source.cluster.dialer.call(address, inspection.read_tail, index, known)
        head, found = tail.head, found + tail.records
    owner = directory.decode(tenure[0][1], type=Tenure).incarnation if tenure else ""
    return Excerpt(head, manifest, _one_commit_of(found), owner)


def _one_commit_of(found: list[bytes]) -> list[bytes]:
    records: list[bytes] = []
    size = 0
    for record in found[:CHUNK_RECORDS]:
        size += len(record)
        if records and size > EXCERPT_BYTES:
            break
        records.append(record)
    return records


async def _recently_trimmed(source: Source, manifest: Manifest, after: int) -> list[bytes]:
    """Nothing if they are more than one excerpt holds, or a snapshot has replaced them."""
    needed = [segment for segment in manifest.segments if segment.last > after]
    if not needed or needed[0].first > after + 1 or sum(s.size for s in needed) > EXCERPT_BYTES:
        return []
    try:
        blobs = await asyncio.gather(*(source.access.vault.read(each.blob) for each in needed))
    except BlobMissing:
        return []
    records = [record for blob in blobs for record in decode_segment(blob)]
    return records[after + 1 - needed[0].first :]


@remote("move.read_piece")
async def read_piece(source: Source, name: str, offset: int) -> tuple[bytes, float]:
    """With how short of CPU this front is, from 0 to 1. A standby on its machine raises that."""
    try:
        return await source.access.vault.read(name, offset, PIECE_BYTES), load.hold_s(1.0)
    except BlobMissing as error:
        raise Unavailable(f"Blob {name} is gone, or not yet written") from error


@remote("move.read_fingerprints")
async def read_fingerprints(source: Source, names: list[str]) -> dict[str, set[Fingerprint]]:
    return await source.access.vault.fingerprints(names)


@remote("move.pin")
async def pin(source: Source, index: int) -> None:
    """Keep the shard's present snapshot, and so every later segment, for a while."""
    row = (directory.pin_key(index), b"%d" % (now_ms() + PIN_LIFETIME_MS))
    await source.access.log.commit([Change(put=[row])])


@remote("move.read_digests")
async def read_digests(source: Source, index: int, start: bytes) -> list[Page]:
    address = owner_address(source.cluster, index)
    return await source.cluster.dialer.call(address, inspection.digest_pages, index, start)


@remote("move.read_inventory")
async def read_inventory(source: Source, index: int) -> Inventory:
    address = owner_address(source.cluster, index)
    return await source.cluster.dialer.call(address, inspection.take_inventory, index)


async def measure(cluster: Cluster) -> Size:
    owners = [owner_address(cluster, index) for index in range(cluster.shard_count)]
    sizes = await asyncio.gather(
        *[cluster.dialer.call(at, inspection.measure_shard, i) for i, at in enumerate(owners)]
    )
    reserved = dict(sum((Counter(s.reserved) for s in sizes), Counter[str]()))
    return Size(sum(s.archived_bytes for s in sizes), sum(s.blob_bytes for s in sizes), reserved)


OFFERED = (read_news, read_log, read_piece, read_fingerprints, pin, read_digests, read_inventory)
