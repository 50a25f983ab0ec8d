"""SQLite files with a checksum on each page. Without one, a flipped bit can hide rows."""

from contextlib import closing
from functools import cache
from pathlib import Path

import apsw
import apsw.sqlite_extra

PAGE_CHECKSUM_BYTES = 8
"""Only a file that reserves exactly this much of each page is checked."""


def connect(path: Path) -> apsw.Connection:
    return apsw.Connection(str(path), vfs=_checking_vfs())


def is_damage(error: Exception) -> bool:
    is_mismatch = getattr(error, "extendedresult", None) == apsw.SQLITE_IOERR_DATA
    return is_mismatch or isinstance(error, apsw.CorruptError | apsw.NotADBError)


@cache
def _checking_vfs() -> str:
    """SQLite's own cksumvfs. Loading it makes it the default, which other databases do not want."""
    default = apsw.vfs_names()[0]
    with closing(apsw.Connection(":memory:")) as loader:
        apsw.sqlite_extra.load(loader, "cksumvfs")
    apsw.set_default_vfs(default)
    return "cksmvfs"
