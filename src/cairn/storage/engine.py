"""The ordered key-value interface behind which an engine keeps a worker's live data."""

from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from typing import Protocol

Row = tuple[bytes, bytes]
Write = tuple[bytes, bytes | None]
"""A key and its new value. None deletes the key."""


Scan = Callable[[bytes, bytes, int], list[Row]]
"""Like `Engine.scan`, upwards."""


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


def prefix_end(prefix: bytes) -> bytes:
    """The least key above every key with this prefix, which must not be all 0xFF."""
    stem = prefix.rstrip(b"\xff")
    return stem[:-1] + bytes([stem[-1] + 1])
