"""An owner's last committed records, for its standby, its archiver, a move and a backup."""

from collections import deque
from collections.abc import Iterator
from itertools import islice

from cairn.runtime.clock import monotonic_s
from cairn.storage.ledger import Entry

MOST_SPARE_BYTES = 8 << 20
"""Of records that the log or the vault has too."""
MOST_READ_BYTES = 2 << 20
READER_PATIENCE_S = 60.0


class RecentRecords:
    def __init__(self, sequence: int) -> None:
        self._before = sequence
        """The number of the record before the first that is kept."""
        self._entries: deque[Entry] = deque()
        self._size = 0
        self._readers: dict[str, tuple[int, float]] = {}
        """The last record that each has, and until when later ones are kept for it."""

    def add(self, entry: Entry, is_in_log: bool) -> None:
        self._entries.append(entry)
        self._size += len(entry.record)
        while is_in_log and self._size > MOST_SPARE_BYTES:
            self._drop_oldest()

    def keep_for(self, reader: str, after: int) -> None:
        """A reader that had to turn to the vault would cost more, and fall further behind."""
        self._readers[reader] = after, monotonic_s() + READER_PATIENCE_S

    def forget(self, through: int) -> None:
        now = monotonic_s()
        read = min((at for at, until in self._readers.values() if until > now), default=through)
        while self._entries and self._before < through:
            if self._before >= read and self._size <= MOST_SPARE_BYTES:
                return
            self._drop_oldest()

    def _drop_oldest(self) -> None:
        self._size -= len(self._entries.popleft().record)
        self._before += 1

    def entries_after(self, sequence: int) -> Iterator[Entry]:
        """Raises `ValueError` if the first of them is not kept."""
        return islice(self._entries, sequence - self._before, None)

    def after(self, sequence: int, limit: int | None = None) -> list[bytes] | None:
        """The next records, or None if the first of them is not kept."""
        if sequence < self._before:
            return None
        found, size = [], 0
        for entry in islice(self.entries_after(sequence), limit):
            found.append(entry.record)
            if (size := size + len(entry.record)) > MOST_READ_BYTES:
                break
        return found
