"""How many commits a single node's log has at least, in a file beside it.

Without its write-ahead file, or the end of that, a SQLite database is sound but older. This file
shows that. It is never synced, since a count that is too low only proves less.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

FILE_NAME = "commit-count"
_TWICE = struct.Struct(">2Q")
"""So that damage to this file cannot condemn a sound log."""


def read_count(directory: Path) -> int:
    with suppress(FileNotFoundError, struct.error):
        return int(min(_TWICE.unpack((directory / FILE_NAME).read_bytes())))
    return 0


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
