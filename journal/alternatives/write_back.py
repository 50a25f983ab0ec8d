"""Keeps the short-lived rows of busy shards in memory, so that they never reach the engine.

It last ran at e86bd45, with its tests in `tests/storage/test_write_back.py`. See `../hot-rows.md`.

A key's first byte is its shard, and its second its table. While a shard is busy, its short-lived
tables are moved out of the engine, and they are moved back when it falls quiet, when memory runs
short, and on closing. A row is in one place at a time, so a read has nothing to merge.

The engine has a marker for each shard that may lack rows. It is written before the first row
leaves, and deleted after the last returns. The engine holds a prefix of its writes after a crash,
so a shard is either whole or marked, and a marked one is emptied, to be restored from the vault.
"""

import asyncio
import logging
from bisect import bisect_left
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from itertools import compress, filterfalse, repeat
from operator import is_not, ne
from typing import Any

from cairn.runtime.background import back_lane
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.engine import Engine, Row, Write, prefix_end
from cairn.storage.errors import EngineCorrupt

logger = logging.getLogger(__name__)

MEMORY = MemoryClass("short-lived rows", 256 * MIB, owner_bytes=256 * MIB)
ROW_OVERHEAD_BYTES = 180
"""Two objects, and their places in a dictionary and an index."""
BUSY_ROWS, QUIET_ROWS = 2048, 256
"""Written to a shard between two calls of `reclaim`."""
MAX_TABLE_ROWS = 1 << 16
"""Bounds the time that sorting a table's keys takes."""
ROWS_PER_MOVE = 256
EVICTION_S = 300.0
"""A table that did not fit stays in the engine for this long."""
_NONES = repeat(None)
MARKER = b"\xff\xffpartial 1 "
"""Followed by the shard. No table has the number 255."""


def empty_partial_shards(engine: Engine) -> None:
    """Must come before any other use of an engine."""
    for marker, _ in engine.scan(MARKER, prefix_end(MARKER), 256):
        shard = marker[-1:]
        logger.info("Shard %d had rows in memory, and will be restored", shard[0])
        engine.clear(shard, shard + b"\xff")
        engine.write([(marker, None)])


class _Table:
    """Every row with `start <= key < end`. The rest of the table is in the engine."""

    __slots__ = ("_keys", "_toggled", "end", "rows", "size", "start")

    def __init__(self, prefix: bytes) -> None:
        self.start = self.end = prefix
        self.rows: dict[bytes, bytes] = {}
        self.size = 0
        self._keys: list[bytes] = []
        self._toggled: set[bytes] = set()
        """Keys that are in only one of `rows` and `_keys`. Nothing is sorted until a scan."""

    def update(self, keys: list[bytes], values: list[Any]) -> int:
        """The keys differ, and None deletes. Gives the growth in bytes.

        A Python loop over the rows would cost as much as the engine does.
        """
        rows = self.rows
        olds = list(map(rows.pop, keys, repeat(None)))
        growth = sum(map(len, filter(None, values))) - sum(map(len, filter(None, olds)))
        is_kept, was_kept = list(map(is_not, values, _NONES)), list(map(is_not, olds, _NONES))
        rows.update(compress(zip(keys, values, strict=True), is_kept))
        if is_kept != was_kept:
            self._toggled.symmetric_difference_update(compress(keys, map(ne, is_kept, was_kept)))
            growth += sum(map(len, compress(keys, is_kept))) + ROW_OVERHEAD_BYTES * sum(is_kept)
            growth -= sum(map(len, compress(keys, was_kept))) + ROW_OVERHEAD_BYTES * sum(was_kept)
        self.size += growth
        return growth

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool = False) -> list[Row]:
        keys, rows = self._sorted_keys(), self.rows
        low, high = bisect_left(keys, start), bisect_left(keys, end)
        if reverse:
            return [(key, rows[key]) for key in reversed(keys[max(low, high - limit) : high])]
        return [(key, rows[key]) for key in keys[low : min(high, low + limit)]]

    def _sorted_keys(self) -> list[bytes]:
        keys, toggled = self._keys, self._toggled
        if 16 * len(toggled) > len(keys):
            self._keys = keys = list(filterfalse(toggled.__contains__, keys))
            keys += filter(toggled.__contains__, self.rows)  # In the order they came: often sorted.
            keys.sort()
        else:
            for key in toggled:
                if key in self.rows:
                    keys.insert(bisect_left(keys, key), key)
                else:
                    del keys[bisect_left(keys, key)]
        toggled.clear()
        return keys


class WriteBackEngine:
    def __init__(self, engine: Engine, short_lived: Collection[int], most_bytes: int) -> None:
        """`short_lived` has table numbers. The disk must have room for `most_bytes` of rows."""
        self._engine = engine
        self._short_lived = sorted(short_lived)
        self._most_bytes = most_bytes
        self._memory = MEMORY.reserve(self, 0)
        self._size = 0
        self._tables: dict[bytes, _Table] = {}
        self._marked: set[int] = set()
        self._written = Counter[int]()
        self._evicted_until: dict[bytes, float] = {}
        self._is_open = True

    def get(self, key: bytes) -> bytes | None:
        table = self._tables.get(key[:2])
        if table is not None and key < table.end:
            return table.rows.get(key)
        return self._engine.get(key)

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool = False) -> list[Row]:
        if start >= end or limit <= 0:
            return []
        table = self._tables.get(start[:2])
        if table is not None and end <= table.end:
            return table.scan(start, end, limit, reverse)
        if not self._tables or (table is None and start[:2] == end[:2]):
            return self._engine.scan(start, end, limit, reverse)
        rows: list[Row] = []
        for source, low, high in list(self._pieces(start, end))[:: -1 if reverse else 1]:
            rows += source.scan(low, high, limit - len(rows), reverse)
            if len(rows) == limit:
                break
        return rows

    def write(self, writes: Iterable[Write]) -> None:
        if not (rows := list(writes)):
            return
        self._written[rows[0][0][0]] += len(rows)  # The rows of a call are all of one shard.
        if not self._tables:
            self._engine.write(rows)
            return
        latest = dict(rows)
        keys = sorted(latest)
        values = list(map(latest.__getitem__, keys))
        lasting: list[Write] = []
        at = 0
        while at < len(keys):
            table = self._tables.get((key := keys[at])[:2])
            if table is not None and key < table.end:
                stop = bisect_left(keys, table.end, at)
                self._size += table.update(keys[at:stop], values[at:stop])
                at = stop
            else:
                lasting.append((key, values[at]))
                at += 1
        self._engine.write(lasting)
        self._fit_in_memory()

    def clear(self, start: bytes, end: bytes) -> None:
        for table in self._overlapping(start, end):
            if start <= table.start and table.end <= end:
                self._size -= self._tables.pop(table.start).size
            else:
                rows = table.scan(start, end, len(table.rows))
                self._remove(table, rows)
        self._engine.clear(start, end)

    async def reclaim(self) -> None:
        """Also decides which tables belong in memory, and moves them."""
        written, self._written = self._written, Counter()
        now, lane = monotonic_s(), back_lane(asyncio.get_running_loop())
        self._evicted_until = {p: at for p, at in self._evicted_until.items() if at > now}
        busy = {
            shard
            for shard, rows in written.items()
            if rows >= (QUIET_ROWS if shard in self._marked else BUSY_ROWS)
        }
        moves = self._moves(busy)
        while self._is_open and await lane.run(lambda: self._is_open and next(moves, False)):
            pass
        await self._engine.reclaim()

    def close(self) -> None:
        if not self._is_open:
            return
        self._is_open = False
        try:
            for _ in self._moves(busy=set()):
                pass
        except EngineCorrupt as error:
            logger.warning("The rows in memory were not saved: %s", error)
        finally:
            self._tables.clear()
            self._memory.release()
            self._engine.close()

    def _overlapping(self, start: bytes, end: bytes) -> list[_Table]:
        tables = self._tables
        if start and start[:1] == end[:1]:
            # Looking up each of a few numbers is quicker than trying every table of every shard.
            low, high = start[1:2] or b"\0", end[1:2] or b"\0"
            numbers = [n for n in self._short_lived if low[0] <= n <= high[0]]
            prefixes = [bytes([start[0], number]) for number in numbers]
        else:
            prefixes = sorted(tables)
        found = filter(None, map(tables.get, prefixes))
        return [table for table in found if max(start, table.start) < min(end, table.end)]

    def _pieces(self, start: bytes, end: bytes) -> Iterator[tuple[Engine | _Table, bytes, bytes]]:
        """The range, cut up by where its rows are."""
        for table in self._overlapping(start, end):
            if start < table.start:
                yield self._engine, start, table.start
            yield table, start, end
            start = table.end
        if start < end:
            yield self._engine, start, end

    def _moves(self, busy: set[int]) -> Iterator[bool]:
        """Short steps, between which any other call may come."""
        for prefix, table in list(self._tables.items()):
            if len(table.rows) > MAX_TABLE_ROWS:
                self._evict(table)
            if prefix[0] not in busy or prefix in self._evicted_until:
                while self._tables.get(prefix) is table:
                    self._move_out(table)
                    yield True
        for shard in self._marked - busy:
            self._engine.write([(MARKER + bytes([shard]), None)])
            self._marked.remove(shard)
        for shard in busy:
            if shard not in self._marked:
                self._engine.write([(MARKER + bytes([shard]), b"")])
                self._marked.add(shard)
            for number in self._short_lived:
                while self._move_in(bytes([shard, number])):
                    yield True
        self._fit_in_memory()

    def _move_in(self, prefix: bytes) -> bool:
        """Take the lowest rows that the engine has of a table. False if there is nothing to do."""
        if prefix in self._evicted_until:
            return False
        table, end = self._tables.get(prefix) or _Table(prefix), prefix_end(prefix)
        if table.end == end:
            return False
        if rows := self._engine.scan(table.end, end, ROWS_PER_MOVE):
            self._engine.write((key, None) for key, _ in rows)
        self._tables[prefix] = table
        self._size += table.update([key for key, _ in rows], [value for _, value in rows])
        table.end = end if len(rows) < ROWS_PER_MOVE else rows[-1][0] + b"\0"
        if len(table.rows) > MAX_TABLE_ROWS:
            self._evict(table)
        self._fit_in_memory()
        return True

    def _move_out(self, table: _Table) -> None:
        """Give a table's highest rows back to the engine."""
        rows = table.scan(table.start, table.end, ROWS_PER_MOVE, reverse=True)
        self._engine.write(reversed(rows))
        self._remove(table, rows)
        if table.rows:
            table.end = rows[-1][0]
        else:
            del self._tables[table.start]

    def _remove(self, table: _Table, rows: list[Row]) -> None:
        self._size += table.update([key for key, _ in rows], [None] * len(rows))

    def _fit_in_memory(self) -> None:
        while self._size and (self._size > self._most_bytes or not self._memory.resize(self._size)):
            largest = max(self._tables.values(), key=lambda table: table.size)
            self._evict(largest)
            self._move_out(largest)
        if not self._size:
            self._memory.resize(0)

    def _evict(self, table: _Table) -> None:
        self._evicted_until[table.start] = monotonic_s() + EVICTION_S
