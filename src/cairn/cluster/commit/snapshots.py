"""Reading a shard's rows for a snapshot.

A large one is read by the packer, from the engine's files, and costs the owner's loop nothing.
Those files trail the engine, and are waited for: hurrying them would cost more compaction.
Whatever the packer cannot read is read on the loop. Either way later rows may show later commits.
"""

import logging
from collections.abc import AsyncIterator
from dataclasses import dataclass
from functools import partial

from cairn.cluster.commit.records import LargeRecord, encode_record
from cairn.cluster.commit.replica import END_KEY, FIRST_KEY, ROWS_PER_SLICE, Replica, parse_mark
from cairn.cluster.sealed.packer import PACKER
from cairn.cluster.shard.overlay import Writes
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Files, read_slice

logger = logging.getLogger(__name__)

BLOB_BYTES = 2 << 20


@dataclass(frozen=True, slots=True)
class _Piece:
    sequence: int
    digest: int
    blob: bytes | None
    following: bytes | None


class Snapshot:
    """Replaying the records after `sequence` over its blobs gives the exact state."""

    def __init__(self, replica: Replica, sequence: int) -> None:
        self.sequence, self.digest = sequence, replica.digest
        self._replica = replica

    async def blobs(self, files: Files | None, least_sequence: int) -> AsyncIterator[bytes]:
        """With `files`, the snapshot may be as old as `least_sequence`."""
        start: bytes | None = FIRST_KEY
        while files and start and (piece := await self._read_aside(files, least_sequence, start)):
            if start == FIRST_KEY:
                self.sequence, self.digest = piece.sequence, piece.digest
            start, least_sequence = piece.following, self.sequence
            if piece.blob:
                yield piece.blob
        if start is None:
            return
        record = LargeRecord()
        async for page in self._replica.pages(start):
            record.add(page)
            if record.size > BLOB_BYTES:
                yield await record.finish()
                record = LargeRecord()
        if record.size:
            yield await record.finish()

    async def _read_aside(self, files: Files, least_sequence: int, start: bytes) -> _Piece | None:
        work = partial(_read_piece, files, self._replica.prefix, least_sequence, start, BLOB_BYTES)
        try:
            return await PACKER.run(work)
        except Unavailable as failure:
            logger.debug("Shard %d is read in place: %s", self._replica.index, failure)
            return None


def _read_piece(
    files: Files, prefix: bytes, least_sequence: int, start: bytes, most_bytes: int
) -> _Piece | None:
    """In the packer. None if the files are too old."""
    with files.opened() as scan:
        marks = scan(prefix, prefix + FIRST_KEY, 1)
        if not marks or (mark := parse_mark(marks[0][1]))[0] < least_sequence:
            return None
        rows: Writes = {}
        following: bytes | None = start
        size = 0
        while following and size <= most_bytes:
            page, rest = read_slice(scan, prefix + following, prefix + END_KEY, ROWS_PER_SLICE)
            for key, value in page:
                rows[key[1:]] = value
                size += len(key) + len(value)
            following = rest and rest[1:]
    return _Piece(*mark, encode_record(rows) if rows else None, following)
