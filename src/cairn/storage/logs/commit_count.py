"""How many commits a single node's log has at least, in a file beside it.

Without its write-ahead file, or the end of that, a SQLite database is sound but older. This file
shows that. It is never synced, since a count that is too low only proves less.

A power cut can lose it, so the counts in the frames that SQLite has dropped are evidence too.
"""

import os
import re
import struct
from contextlib import suppress
from pathlib import Path

from cairn.storage.logs.sqlite_wal import versions_of_page

FILE_NAME = "commit-count"
_TWICE = struct.Struct(">2Q")
"""So that damage to this file cannot condemn a sound log."""
_LEAF_OF_ONE_ROW = re.compile(rb"\x0d..\x00\x01...(?P<start>..)", re.DOTALL)
_DIGEST_ROW = re.compile(rb"(?P<size>.)\x01\x03\x1c[\x01-\x06]", re.DOTALL)
"""Its size, its row ID, and a header of three bytes that announces eight bytes and an integer."""


def read_count(directory: Path) -> int:
    with suppress(FileNotFoundError, struct.error):
        return int(min(_TWICE.unpack((directory / FILE_NAME).read_bytes())))
    return 0


def count_in_frames(wal: bytes, digest_page: int) -> int:
    """Each commit writes its number to that page, and begins only once the one before is synced."""
    begun = 0
    for page in versions_of_page(wal, digest_page):
        leaf = _LEAF_OF_ONE_ROW.match(page)
        if leaf and (row := _DIGEST_ROW.match(page, int.from_bytes(leaf["start"]))):
            end = row.start() + 2 + ord(row["size"])
            begun = max(begun, int.from_bytes(page[row.end() + 8 : end]))
    return begun - 1


class CountWriter:
    def __init__(self, directory: Path) -> None:
        self._descriptor = os.open(directory / FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600)

    def write(self, synced_commits: int) -> None:
        with suppress(OSError):
            os.pwrite(self._descriptor, _TWICE.pack(synced_commits, synced_commits), 0)

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
