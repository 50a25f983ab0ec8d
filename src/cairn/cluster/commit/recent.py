"""An owner's latest committed records, so that its standby and its archiver need not read the log.

Every member of the log pays for a read. These are only copies: whoever finds too few asks the log.
"""

from collections import deque
from itertools import islice

MOST_KEPT_BYTES = 8 << 20
"""Reached only if the archiver, which forgets what it has trimmed, cannot write to the vault."""
MOST_READ_BYTES = 2 << 20


class RecentRecords:
    def __init__(self, sequence: int) -> None:
        self._before = sequence
        """The number of the record before the first that is kept."""
        self._records: deque[bytes] = deque()
        self._size = 0

    def add(self, record: bytes) -> None:
        self._records.append(record)
        self._size += len(record)
        while self._size > MOST_KEPT_BYTES:
            self.forget(self._before + 1)

    def forget(self, through: int) -> None:
        while self._records and self._before < through:
            self._size -= len(self._records.popleft())
            self._before += 1

    def after(self, sequence: int, limit: int | None = None) -> list[bytes] | None:
        """The next records, or None if the first of them is not kept."""
        if sequence < self._before:
            return None
        found, size = [], 0
        for record in islice(islice(self._records, sequence - self._before, None), limit):
            found.append(record)
            if (size := size + len(record)) > MOST_READ_BYTES:
                break
        return found
