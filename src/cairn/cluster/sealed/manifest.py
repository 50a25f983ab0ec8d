"""Which parts and dropped ranges make up one sealed table of one shard.

A part is a blob of sorted rows. Parts of one rank do not overlap, and form a run. A higher rank
hides a lower one. One counter orders everything: a dropped range hides the rows of just those
parts whose rows were gathered before it.
"""

from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterator
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from cairn.cluster.shard.blobs import condemn_blob, publish_blob
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.runtime.clock import now_ms

PARTS = Table(10, "sealed parts", Retention(Keep.FLOOR, "A row for each blob of a sealed table."))
DROPS = Table(
    11,
    "sealed drops",
    Retention(Keep.QUEUE, "A row for each range, until its bytes are erased.", (WORKING,)),
)

_LOWER, _START, _END = attrgetter("lower"), attrgetter("start"), attrgetter("end")


class Part(msgspec.Struct, array_like=True, frozen=True):
    blob: str
    rank: int
    gathered: int
    lower: bytes
    """Rows below this key have been merged into another part, and no longer count."""
    last: bytes
    rows: int
    size: int
    index_offset: int

    @property
    def end(self) -> bytes:
        return self.last + b"\0"


class Drop(msgspec.Struct, array_like=True, frozen=True):
    start: bytes
    end: bytes
    counter: int
    since_ms: int

    def share_of(self, first: bytes, last: bytes) -> float:
        """How much it covers of an extent that it touches, if the keys are evenly spread."""
        if self.start <= first and last < self.end:
            return 1
        keys = (first, last, max(first, self.start), min(last, self.end))
        width = max(map(len, keys))
        low, high, start, end = (int.from_bytes(key.ljust(width, b"\0")) for key in keys)
        return (end - start) / (high - low + 1)


Run = list[Part]


def part_at(run: Run, key: bytes) -> Part | None:
    number = bisect_right(run, key, key=_LOWER) - 1
    return run[number] if number >= 0 and key <= run[number].last else None


def parts_in(run: Run, start: bytes, end: bytes | None) -> Run:
    stop = len(run) if end is None else bisect_left(run, end, key=_LOWER)
    return run[bisect_right(run, start, key=_END) : stop]


class Manifest:
    """Mirrors its rows in memory. Nothing here suspends."""

    def __init__(self, shard: Shard, prefix: bytes) -> None:
        self._shard = shard
        self._prefix = prefix
        self.runs: list[Run] = []
        """Newest first. Replaced and never changed, so a reader may keep it while it waits."""
        self._parts = {
            part.blob: part
            for _, row in PARTS.under(shard, prefix)
            for part in [msgspec.msgpack.decode(row, type=Part)]
        }
        self.drops = [msgspec.msgpack.decode(r, type=Drop) for _, r in DROPS.under(shard, prefix)]
        """Sorted and disjoint."""
        counters = [drop.counter for drop in self.drops]
        counters += [max(part.rank, part.gathered) for part in self._parts.values()]
        self.counter = max(counters, default=0)
        self._arrange()

    def parts(self) -> list[Part]:
        return list(self._parts.values())

    def has_blob(self, blob: str) -> bool:
        return blob in self._parts

    def tick(self) -> int:
        self.counter += 1
        return self.counter

    def change(self, added: list[Part], removed: list[Part]) -> None:
        """Adding a part with a known blob replaces the one that has it."""
        for part in removed:
            del self._parts[part.blob]
            PARTS.delete(self._shard, self._prefix + part.blob.encode())
            condemn_blob(self._shard, part.blob)
        for part in added:
            if part.blob not in self._parts:
                publish_blob(self._shard, part.blob, part.size)
            self._parts[part.blob] = part
            PARTS.put(self._shard, self._prefix + part.blob.encode(), msgspec.msgpack.encode(part))
        self._arrange()

    def hides(self, part: Part, key: bytes) -> bool:
        number = bisect_right(self.drops, key, key=_START) - 1
        if number < 0:
            return False
        drop = self.drops[number]
        return key < drop.end and drop.counter > part.gathered

    def last_drop_over(self, part: Part) -> int:
        """Its counter, or 0."""
        drops = self.drops_over(part, part.lower, part.end)
        return max((drop.counter for drop in drops), default=0)

    def drops_over(self, part: Part, start: bytes, end: bytes) -> Iterator[Drop]:
        """The drops in a range that apply to the part."""
        return (drop for drop in self._overlapping(start, end) if drop.counter > part.gathered)

    def add_drop(self, start: bytes, end: bytes) -> None:
        since_ms = now_ms()
        for old in self._overlapping(start, end):
            since_ms = min(since_ms, old.since_ms)
            self.remove_drop(old)
            if old.start < start:
                self._insert_drop(replace(old, end=start))
            if end < old.end:
                self._insert_drop(replace(old, start=end))
        self._insert_drop(Drop(start, end, self.tick(), since_ms))

    def remove_drop(self, drop: Drop) -> None:
        """Does nothing if a later drop has replaced it."""
        number = bisect_left(self.drops, drop.start, key=_START)
        if self.drops[number : number + 1] == [drop]:
            del self.drops[number]
            DROPS.delete(self._shard, self._prefix + drop.start)

    def _insert_drop(self, drop: Drop) -> None:
        insort(self.drops, drop, key=_START)
        DROPS.put(self._shard, self._prefix + drop.start, msgspec.msgpack.encode(drop))

    def _overlapping(self, start: bytes, end: bytes) -> list[Drop]:
        drops = self.drops
        return drops[bisect_right(drops, start, key=_END) : bisect_left(drops, end, key=_START)]

    def _arrange(self) -> None:
        runs: dict[int, Run] = {}
        for part in sorted(self._parts.values(), key=_LOWER):
            runs.setdefault(part.rank, []).append(part)
        self.runs = [runs[rank] for rank in sorted(runs, reverse=True)]
