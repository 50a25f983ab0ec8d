"""Reading a stopped member's database, for a copy whose write-ahead log has no base to start from.

Those are copies from before format 6, and ones that stopped just after the leader sent a snapshot.
The file is bbolt's, for which Python has no library: a B+ tree of pages, with one tree for each
bucket. Only its first two pages have checksums, so these rows are compared with other nodes'.
"""

import mmap
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from aetcd import rpc
from google.protobuf.message import DecodeError

from cairn.node.etcd.replay import Image
from cairn.node.etcd.wal import WriteAheadLog

_PAGE = struct.Struct("<8xHH4x")
_META = struct.Struct("<8xI4xQ24xQ")
_BRANCH, _LEAF, _BUCKET = struct.Struct("<8xQ"), struct.Struct("<4xIII"), struct.Struct("<Q8x")
_BRANCH_PAGE, _LEAF_PAGE = 1, 2
_REVISION_BYTES = 17
"""A longer key marks a deletion."""


def read_database(data: Path, log: WriteAheadLog) -> Image | None:
    """A snapshot that has just arrived may not yet have taken the database's place."""
    images = []
    for path in (data / "member" / "snap").glob("*db"):
        with suppress(ValueError, KeyError, OverflowError, struct.error, DecodeError):
            images.append(_image_in(path.read_bytes(), log))
    return max(images, key=lambda image: image.position, default=None)


def _image_in(content: bytes, log: WriteAheadLog) -> Image:
    _, page_bytes, root = max(_roots(content))
    buckets = dict(_walk(content, page_bytes, root * page_bytes))

    def pairs_in(name: bytes) -> Iterator[tuple[bytes, bytes]]:
        (page,) = _BUCKET.unpack_from(bucket := buckets[name])
        if page == 0:  # A small bucket has its one page inside it.
            return _walk(bucket, page_bytes, _BUCKET.size)
        return _walk(content, page_bytes, page * page_bytes)

    rows: dict[bytes, bytes] = {}
    for revision, stored in pairs_in(b"key"):
        row = rpc.KeyValue.FromString(stored)
        if len(revision) > _REVISION_BYTES:
            rows.pop(row.key, None)
        else:
            rows[row.key] = row.value
    index = int.from_bytes(dict(pairs_in(b"meta")).get(b"consistent_index", b""))
    alarms = [rpc.AlarmMember.FromString(key).alarm for key, _ in pairs_in(b"alarm")]
    position, is_barred = (log.term_at(index), index), rpc.CORRUPT in alarms
    return Image(log.cluster_id, position, rows, is_verified=False, is_barred=is_barred)


def _roots(content: bytes) -> Iterator[tuple[int, int, int]]:
    """The transaction, page size and root page in each of the first two pages that is sound."""
    offset, page_bytes = _PAGE.size, mmap.PAGESIZE
    for _ in range(2):
        end = offset + _META.size
        if _fnv1a(content[offset:end]) == int.from_bytes(content[end : end + 8], "little"):
            page_bytes, root, transaction = _META.unpack_from(content, offset)
            yield transaction, page_bytes, root
        offset += page_bytes


def _walk(content: bytes, page_bytes: int, root: int) -> Iterator[tuple[bytes, bytes]]:
    """The keys and values under the page at this offset, in order."""
    pending, seen = [root], set()
    while pending:
        kind, count = _PAGE.unpack_from(content, page := pending.pop())
        if page in seen or kind not in (_BRANCH_PAGE, _LEAF_PAGE):
            raise ValueError("The tree is damaged")
        seen.add(page)
        elements = range(page + _PAGE.size, page + _PAGE.size + count * _LEAF.size, _LEAF.size)
        if kind == _BRANCH_PAGE:
            pending += [_BRANCH.unpack_from(content, at)[0] * page_bytes for at in elements[::-1]]
            continue
        for at in elements:
            distance, key_bytes, value_bytes = _LEAF.unpack_from(content, at)
            middle = at + distance + key_bytes
            yield content[at + distance : middle], content[middle : middle + value_bytes]


def _fnv1a(data: bytes) -> int:
    digest = 0xCBF29CE484222325
    for byte in data:
        digest = (digest ^ byte) * 0x100000001B3 % (1 << 64)
    return digest
