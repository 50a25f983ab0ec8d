"""An owner's committed records that are not yet in the vault, for its standby and its archiver."""

from collections import deque
from collections.abc import Iterator
from itertools import islice

from cairn.storage.ledger import Entry

MOST_SPARE_BYTES = 8 << 20
"""Of records that the log has too. Reached only if the archiver cannot write to the vault."""
MOST_READ_BYTES = 2 << 20


class RecentRecords:
    def __init__(self, sequence: int) -> None:
        self._before = sequence
        """The number of the record before the first that is kept."""
        self._entries: deque[Entry] = deque()
        self._size = 0

    def add(self, entry: Entry, is_in_log: bool) -> None:
        self._entries.append(entry)
        self._size += len(entry.record)
        while is_in_log and self._size > MOST_SPARE_BYTES:
            self.forget(self._before + 1)

    def forget(self, through: int) -> None:
        while self._entries and self._before < through:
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
