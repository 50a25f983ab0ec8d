"""Telling damage in SQLite's write-ahead file from a write that a power cut left unfinished.

SQLite takes the first bad frame for the end of the file, and silently drops every later commit.
The format: https://www.sqlite.org/fileformat2.html#walformat
"""

import struct

_HEADER = struct.Struct(">4I8s2I")
"""Magic, version, page size, checkpoint number, salt and checksum."""
_FRAME = struct.Struct(">2I8s2I")
"""Page number, the database's size if this frame commits, salt and checksum. The page follows."""
_MASK = 0xFFFFFFFF

_Sum = tuple[int, ...]


def has_damaged_commit(content: bytes) -> bool:
    """A commit was synced if the next one was begun. Nothing can vouch for the last."""
    if len(content) <= _HEADER.size:
        return False
    magic, _, page_bytes, _, salt, *stored = _HEADER.unpack_from(content)
    order, previous = ">" if magic & 1 else "<", tuple(stored)
    if _extend((0, 0), content[: _HEADER.size - 8], order) != previous:
        return True  # It is synced before any frame is written.
    size, has_bad_frame, follows_commit = _FRAME.size + page_bytes, False, False
    for at in range(_HEADER.size, len(content) - size + 1, size):
        _, commits, own_salt, *stored = _FRAME.unpack_from(content, at)
        summed = content[at : at + 8] + content[at + _FRAME.size : at + size]
        if own_salt != salt or _extend(previous, summed, order) != tuple(stored):
            has_bad_frame = True
        elif has_bad_frame and follows_commit:
            return True
        previous, follows_commit = tuple(stored), bool(commits)
    return False


def _extend(checksum: _Sum, data: bytes, order: str) -> _Sum:
    first, second = checksum
    for one, other in struct.iter_unpack(f"{order}2I", data):
        first = (first + one + second) & _MASK
        second = (second + other + first) & _MASK
    return first, second
