"""Telling damage in SQLite's write-ahead file from a write that a power cut left unfinished.

SQLite takes the first bad frame for the end of the file, and silently drops every later commit.
The format: https://www.sqlite.org/fileformat2.html#walformat
"""

import struct
from collections.abc import Iterator

from cairn.storage.checked_sqlite import extend_checksum

_HEADER = struct.Struct(">4I8s2I")
"""Magic, version, page size, checkpoint number, salt and checksum."""
_FRAME = struct.Struct(">2I8s2I")
"""Page number, the database's size if this frame commits, salt and checksum. The page follows."""
_SECTOR_BYTES = 512
"""The least that a disk writes whole."""


def has_damaged_commit(content: bytes) -> bool:
    """A commit was synced if the next one was begun. Nothing can vouch for the last."""
    if len(content) <= _HEADER.size:
        return False
    magic, _, page_bytes, _, salt, *stored = _HEADER.unpack_from(content)
    order, previous = ">" if magic & 1 else "<", tuple(stored)
    if extend_checksum((0, 0), content[: _HEADER.size - 8], order) != previous:
        return True  # It is synced before any frame is written.
    size, has_bad_frame, follows_commit = _FRAME.size + page_bytes, False, False
    for at in range(_HEADER.size, len(content) - size + 1, size):
        _, commits, own_salt, *stored = _FRAME.unpack_from(content, at)
        summed = content[at : at + 8] + content[at + _FRAME.size : at + size]
        is_sound = own_salt == salt and extend_checksum(previous, summed, order) == tuple(stored)
        if is_sound and has_bad_frame and follows_commit:
            return True
        has_bad_frame |= not is_sound
        # A sound successor shows that this frame's checksum was written. A mark in another sector
        # may still be that of the older frame which lay here.
        is_mark_true = is_sound or at % _SECTOR_BYTES + _FRAME.size <= _SECTOR_BYTES
        previous, follows_commit = tuple(stored), bool(commits) and is_mark_true
    return False


def versions_of_page(content: bytes, number: int) -> Iterator[bytes]:
    """Every frame of the file's present round that claims to hold that page, even past damage."""
    if len(content) > _HEADER.size:
        _, _, page_bytes, _, salt, *_ = _HEADER.unpack_from(content)
        size = _FRAME.size + page_bytes
        for at in range(_HEADER.size, len(content) - size + 1, size):
            own_number, _, own_salt, *_ = _FRAME.unpack_from(content, at)
            if (own_number, own_salt) == (number, salt):
                yield content[at + _FRAME.size : at + size]
