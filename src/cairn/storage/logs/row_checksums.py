"""What the embedded log should hold, kept in memory so that every read can be checked against it.

SQLite does not check a page that it reads from its write-ahead file, and a checkpoint gives such a
page a fresh checksum. Only a check from end to end shows a row that was changed or hidden there.
"""

from bisect import bisect_left, insort

from xxhash import xxh3_64_intdigest

from cairn.storage.engine import Row
from cairn.storage.log import Span


class RowChecksums:
    def __init__(self) -> None:
        self._keys: list[bytes] = []
        self._checksums: dict[bytes, int] = {}
        self._total = 0
        self._before: dict[bytes, int | None] = {}
        """The checksums that the open transaction has replaced."""

    def digest(self) -> bytes:
        """Of all rows, whatever the order in which they were written."""
        return self._total.to_bytes(8)

    def matches(self, span: Span, rows: list[Row]) -> bool:
        keys = self._keys_in(span)
        return len(keys) == len(rows) and all(
            key == row[0] and self._checksums[key] == _checksum(*row)
            for key, row in zip(keys, rows, strict=True)
        )

    def put(self, key: bytes, value: bytes) -> None:
        self._before.setdefault(key, self._checksums.get(key))
        self._set(key, _checksum(key, value))

    def delete(self, start: bytes, end: bytes) -> None:
        places = slice(bisect_left(self._keys, start), bisect_left(self._keys, end))
        for key in self._keys[places]:
            self._before.setdefault(key, self._checksums[key])
            self._total ^= self._checksums.pop(key)
        del self._keys[places]

    def commit(self) -> None:
        self._before = {}

    def roll_back(self) -> None:
        for key, checksum in list(self._before.items()):
            if checksum is None:
                self.delete(key, key + b"\0")
            else:
                self._set(key, checksum)
        self._before = {}

    def _keys_in(self, span: Span) -> list[bytes]:
        first, end = bisect_left(self._keys, span.start), bisect_left(self._keys, span.end)
        return self._keys[first : min(end, first + span.limit) if span.limit else end]

    def _set(self, key: bytes, checksum: int) -> None:
        if key not in self._checksums:
            insort(self._keys, key)
        self._total ^= self._checksums.get(key, 0) ^ checksum
        self._checksums[key] = checksum


def _checksum(key: bytes, value: bytes) -> int:
    return xxh3_64_intdigest(value, xxh3_64_intdigest(key))
