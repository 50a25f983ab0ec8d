"""A shard's uncommitted writes, laid over its committed rows."""

from bisect import bisect_left, insort
from collections import deque
from collections.abc import Callable
from functools import reduce
from itertools import islice
from operator import or_

from cairn.storage.engine import Engine, Row

Writes = dict[bytes, bytes | None]


class Overlay:
    def __init__(self, engine: Engine, prefix: bytes) -> None:
        self.pending: Writes = {}
        self.pending_bytes = 0
        self.write_count = 0
        self.engine = engine
        self.prefix = prefix
        self._outdated: dict[bytes, Callable[[], bytes]] = {}
        self._taken: deque[Writes] = deque()
        self._in_flight: Writes = {}  # all of those, the later over the earlier
        self._sorted_keys: list[bytes] | None = None  # built by the first scan after a commit
        self._sorted_pending = 0
        """How many of the pending keys, in the order they came, are among those."""

    @property
    def is_ahead_of_engine(self) -> bool:
        return bool(self.pending or self._in_flight)

    def get(self, key: bytes) -> bytes | None:
        if key in self.pending:
            if key in self._outdated:
                self.pending[key] = self._outdated.pop(key)()
            return self.pending[key]
        if key in self._in_flight:
            return self._in_flight[key]
        return self.engine.get(self.prefix + key)

    def set(self, key: bytes, value: bytes | None) -> int:
        """Gives the row's size."""
        self.pending[key] = value
        size = len(key) + len(value) if value else len(key)
        self.pending_bytes += size
        self.write_count += 1
        return size

    def delete_all(self, keys: list[bytes]) -> None:
        self.pending.update(dict.fromkeys(keys))
        self.pending_bytes += sum(map(len, keys))
        self.write_count += len(keys)

    def refresh(self, key: bytes, make: Callable[[], bytes]) -> None:
        """Like `set(key, make())`, for a row that changes many times in a commit.

        `make` may be called at any time up to `take_writes`, and must give the value as it is then.
        A `set` of that key meanwhile must agree with it.
        """
        if key in self.pending:
            self._outdated[key] = make
            self.write_count += 1
        else:
            self.set(key, make())

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool) -> list[Row]:
        rows: list[Row] = []
        fetch = limit
        while len(rows) < limit and start < end:
            stored = self.engine.scan(self.prefix + start, self.prefix + end, fetch, reverse)
            page = [(key[len(self.prefix) :], value) for key, value in stored]
            if len(page) < fetch:
                rows += self._merge(page, start, end, reverse)
                break
            if reverse:
                rows += self._merge(page, page[-1][0], end, reverse)
                end = page[-1][0]
            else:
                rows += self._merge(page, start, page[-1][0] + b"\0", reverse)
                start = page[-1][0] + b"\0"
            fetch *= 2  # only a run of uncommitted deletes brings us round again
        return rows[:limit]

    def take_writes(self) -> Writes:
        """Hand the pending writes to a commit. They stay visible here until `landed`."""
        while self._outdated:
            key, make = self._outdated.popitem()
            self.pending[key] = make()
        self._sorted_keys = None
        writes, self.pending, self.pending_bytes = self.pending, {}, 0
        self._in_flight = self._in_flight | writes if self._taken else writes
        self._taken.append(writes)
        return writes

    def landed(self) -> None:
        """The engine now has the oldest writes that were taken."""
        self._taken.popleft()
        self._in_flight = reduce(or_, self._taken) if self._taken else {}
        self._sorted_keys = None

    def _uncommitted_keys(self) -> list[bytes]:
        """In order. One may be there twice."""
        if self._sorted_keys is None:
            self._sorted_keys = sorted([*self._in_flight, *self.pending])
        else:
            for key in islice(reversed(self.pending), len(self.pending) - self._sorted_pending):
                insort(self._sorted_keys, key)
        self._sorted_pending = len(self.pending)
        return self._sorted_keys

    def _merge(self, page: list[Row], start: bytes, end: bytes, reverse: bool) -> list[Row]:
        keys = self._uncommitted_keys()
        changed = keys[bisect_left(keys, start) : bisect_left(keys, end)]
        if not changed:
            return page
        merged: Writes = dict(page)
        merged.update((key, self.get(key)) for key in changed)
        return sorted(((k, v) for k, v in merged.items() if v is not None), reverse=reverse)
