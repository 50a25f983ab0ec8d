"""SQLite files with a checksum on each page. Without one, a flipped bit can hide rows."""

import os
import struct
from contextlib import closing
from functools import cache
from pathlib import Path

import apsw
import apsw.sqlite_extra

PAGE_CHECKSUM_BYTES = 8
"""Only a file that reserves exactly this much of each page is checked."""
_RESERVED_BYTES_AT = 20
_MASK = 0xFFFFFFFF


def connect(path: Path) -> apsw.Connection:
    return apsw.Connection(str(path), vfs=_checking_vfs())


def is_damage(error: Exception) -> bool:
    is_mismatch = getattr(error, "extendedresult", None) == apsw.SQLITE_IOERR_DATA
    return is_mismatch or isinstance(error, apsw.CorruptError | apsw.NotADBError)


def extend_checksum(checksum: tuple[int, ...], data: bytes, order: str) -> tuple[int, ...]:
    """SQLite's checksum, of pages and of write-ahead frames alike."""
    first, second = checksum
    for one, other in struct.iter_unpack(f"{order}2I", data):
        first = (first + one + second) & _MASK
        second = (second + other + first) & _MASK
    return first, second


def fill_in_blank_checksums(path: Path, page_bytes: int) -> None:
    """Mend a file to which 0.5.0 gave checksums by a `VACUUM`.

    The pages that did not fit SQLite's cache, from the second on, were written with none. The
    second is mended last, so that a crash leaves a file that is still known to need this.
    """
    blank, body_bytes = bytes(PAGE_CHECKSUM_BYTES), page_bytes - PAGE_CHECKSUM_BYTES
    with path.open("r+b") as file:
        start, descriptor = file.read(2 * page_bytes), file.fileno()
        if start[page_bytes + body_bytes :] != blank or start[_RESERVED_BYTES_AT] != len(blank):
            return
        for places in (range(2 * page_bytes, path.stat().st_size, page_bytes), [page_bytes]):
            for at in places:
                if (page := os.pread(descriptor, page_bytes, at))[body_bytes:] == blank:
                    checksum = extend_checksum((0, 0), page[:body_bytes], "<")
                    os.pwrite(descriptor, struct.pack("<2I", *checksum), at + body_bytes)
            os.fsync(descriptor)


@cache
def _checking_vfs() -> str:
    """SQLite's own cksumvfs. Loading it makes it the default, which other databases do not want."""
    default = apsw.vfs_names()[0]
    with closing(apsw.Connection(":memory:")) as loader:
        apsw.sqlite_extra.load(loader, "cksumvfs")
    apsw.set_default_vfs(default)
    return "cksmvfs"
