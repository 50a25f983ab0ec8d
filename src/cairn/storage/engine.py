"""The ordered key-value interface behind which an engine keeps a worker's live data."""

from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from typing import Protocol

Row = tuple[bytes, bytes]
Write = tuple[bytes, bytes | None]
"""A key and its new value. None deletes the key."""


Scan = Callable[[bytes, bytes, int], list[Row]]
"""Like `Engine.scan`, upwards."""

SLICE_BYTES, ROWS_AT_A_TIME = 1 << 20, 32


class Files(Protocol):
    """What an engine has put on disk, which is a prefix of its writes. It can be pickled."""

    def opened(self) -> AbstractContextManager[Scan]:
        """For another process. `Unavailable` may only mean that the engine has moved on."""


class Engine(Protocol):
    """A cache of committed writes, which can always be rebuilt from the vault and the log.

    It need not sync. After any crash it must hold a prefix of its calls, each one whole.
    """

    COMPRESSES: bool

    def padding(self, row_bytes: int) -> int:
        """The disk that a row of this size takes and does not use."""

    def get(self, key: bytes) -> bytes | None: ...

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool = False) -> list[Row]:
        """Up to `limit` rows with `start <= key < end`, from the top if `reverse`."""

    def write(self, writes: Iterable[Write]) -> None:
        """Apply the writes in order, all or none."""

    def clear(self, start: bytes, end: bytes) -> None:
        """Delete every key in the range. A crash may leave some of them."""

    def watch_files(self) -> Callable[[], Files | None] | None:
        """A poll, which gives the files once they have all that was written before this call.

        None if no other process can read them.
        """

    async def reclaim(self) -> None:
        """Give the space of deleted rows back to the file system, without stalling the loop."""

    def close(self) -> None: ...


def read_slice(
    scan: Scan, start: bytes, end: bytes, most_rows: int
) -> tuple[list[Row], bytes | None]:
    """For a walk over rows of any size. Also gives where to go on, unless the range has ended.

    It stops soon after `SLICE_BYTES`, as a thousand large events would take 64 MB.
    """
    rows: list[Row] = []
    size = 0
    while size < SLICE_BYTES and (wanted := min(ROWS_AT_A_TIME, most_rows - len(rows))):
        rows += (more := scan(start, end, wanted))
        if len(more) < wanted:
            return rows, None
        size += sum([len(key) + len(value) for key, value in more])
        start = more[-1][0] + b"\0"
    return rows, start


def prefix_end(prefix: bytes) -> bytes:
    """The least key above every key with this prefix, which must not be all 0xFF."""
    stem = prefix.rstrip(b"\xff")
    return stem[:-1] + bytes([stem[-1] + 1])
