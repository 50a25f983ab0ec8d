"""What taking and restoring a backup both do with the copy of a shard."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from pathlib import Path
from typing import TypeVar, cast

from msgspec.structs import replace

from cairn.backup.files import Damaged
from cairn.backup.points import ShardCopy
from cairn.backup.scratch import scratch_folder
from cairn.cluster import directory
from cairn.cluster.commit.records import encode_segment
from cairn.cluster.commit.replica import Replica
from cairn.cluster.directory import Head, Manifest, Segment
from cairn.cluster.shard.blobs import folder_of
from cairn.cluster.shard.shard import POSITION_KEY, Shard
from cairn.move.inspection import read_catalogue
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.engine import Row
from cairn.storage.engines import open_engine
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog
from cairn.storage.vault import Vault

T = TypeVar("T")
Tell = Callable[[str], None]
"""Shows progress."""

BLOBS_AT_ONCE = 8
RETRY_S, PATIENCE_S = 0.25, 60.0
SCRATCH_ALLOWANCE_BYTES = 1 << 30


async def patiently(step: Callable[[], Awaitable[T]]) -> T:
    """Wait out a failover."""
    return await persist(step, RETRY_S, PATIENCE_S)


async def for_each(names: Iterable[str], work: Callable[[str], Awaitable[object]]) -> None:
    """A few at a time. The first failure ends them all."""
    queue = sorted(names)

    async def lane() -> None:
        while queue:
            await work(queue.pop())

    lanes = [asyncio.create_task(lane()) for _ in range(BLOBS_AT_ONCE)]
    try:
        await asyncio.gather(*lanes)
    finally:
        for each in lanes:
            each.cancel()
        await asyncio.gather(*lanes, return_exceptions=True)


async def add_segment(
    vault: Vault, index: int, manifest: Manifest, records: list[bytes], head: Head
) -> Manifest:
    """Store the records that follow the manifest's, and end at `head`."""
    if not records:
        return manifest
    first = manifest.trimmed + 1
    # No owner has epoch 0, and the digest keeps one name from meaning two things.
    name = f"{folder_of(index)}/0-{first}-{head.sequence}-{head.digest:x}"
    await vault.put(name, encode_segment(records))
    segment = Segment(name, first, head.sequence, sum(map(len, records)))
    return replace(manifest, segments=[*manifest.segments, segment], trimmed=head.sequence)


def log_rows(index: int, copy: ShardCopy) -> list[Row]:
    return [
        (directory.head_key(index), directory.encode(copy.head)),
        (directory.manifest_key(index), directory.encode(copy.manifest)),
    ]


async def rebuild(
    copies: list[ShardCopy], files: Vault, scratch_parent: Path | None, tell: Tell
) -> list[ShardCopy]:
    """Open each shard from the files as a node would, and give it the catalogue that it has."""
    rebuilt = []
    async with opening_shards(files, scratch_parent) as opened:
        for index, copy in enumerate(copies):
            tell(f"Checking the shards: {index * 10 // len(copies) * 10}%")
            async with opened(index, copy) as replica:
                rebuilt.append(replace(copy, catalogue=await read_catalogue(replica)))
    return rebuilt


@asynccontextmanager
async def opening_shards(
    files: Vault, scratch_parent: Path | None
) -> AsyncIterator[Callable[[int, ShardCopy], AbstractAsyncContextManager[Replica]]]:
    """Gives a way to open a shard from the files, which raises `Damaged` if it is not whole."""

    @asynccontextmanager
    async def opened(index: int, copy: ShardCopy) -> AsyncIterator[Replica]:
        await log.commit([Change(put=log_rows(index, copy))])
        replica = Replica(index, engine, log, files)
        try:
            await replica.catch_up()
        except Unavailable as error:
            raise Damaged(f"The backup is incomplete. {error}.") from error
        if (replica.sequence, replica.digest) != (copy.head.sequence, copy.head.digest):
            raise Damaged(f"The records of shard {index} do not give its digest.")
        yield replica
        replica.erase()

    with scratch_folder(scratch_parent) as scratch:
        log = EmbeddedLog(scratch / "log", SCRATCH_ALLOWANCE_BYTES)
        engine = open_engine("rocksdb", scratch / "engine", SCRATCH_ALLOWANCE_BYTES)
        try:
            yield opened
        finally:
            engine.close()
            await log.close()


class _Reader:
    """As much of a shard and its store as reading a plain table needs."""

    def __init__(self, replica: Replica) -> None:
        self.store, self.get, self._replica = self, replica.get, replica
        self.position = int.from_bytes(self.get(POSITION_KEY) or b"")

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool) -> list[Row]:
        return self._replica.page(start, end, limit, reverse)


def readable(replica: Replica) -> Shard:
    return cast(Shard, _Reader(replica))
