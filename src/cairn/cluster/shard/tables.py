"""Tables: named key ranges of a shard. Declaring one is all it takes to replicate and move it."""

import enum
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec

from cairn.cluster.shard.budget_classes import FLOOR, HISTORY, BudgetClass
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.timetable import Timetable
from cairn.storage.engine import Row, prefix_end

T = TypeVar("T")

ESCAPE = 251
"""The first byte of a key whose table has a number of two bytes, which follow."""
PAGE_ROWS = 256

# UTF-8 has no byte above 0xF4, so adding one keeps the order and frees zero as a terminator.
_SHIFT = bytes([*range(1, 256), 0])
_UNSHIFT = bytes([255, *range(255)])

Part = str | int


class Keep(enum.Enum):
    FLOOR = "kept for as long as its subject exists"
    COMPACTED = "dropped by compaction"
    EXPIRES = "deleted by age or count"
    QUEUE = "deleted when delivered"


_LASTING = {Keep.FLOOR: (FLOOR,), Keep.COMPACTED: (HISTORY,)}


class Age(enum.Enum):
    """How a row's age is counted when the time of day jumps, as after a long stop. See `ages`."""

    AT_LEAST = "without the jump, until that is believed: for a limit that is a date"
    AT_MOST = "with the jump: for what must not be kept too long"
    RUNNING = "never with the jump: for what is queued"


@dataclass(frozen=True, slots=True)
class Lifetime:
    """`lifetimes` expires a row once it is this old."""

    ms: int
    stamp_of: Callable[[Any], int]
    """The `stamp_ms` in a decoded row."""
    age: Age = Age.AT_LEAST
    is_oldest_first: bool = False
    """The keys are in order of age, so a sweep ends at the first young row."""


@dataclass(frozen=True, slots=True)
class Retention:
    keep: Keep
    rule: str
    """What bounds the table, in a sentence for operators."""
    reserved_in: tuple[BudgetClass, ...] = ()
    """The classes that its rows are reserved against. Needed if rows expire or are queued."""
    lifetime: Lifetime | None = None

    def classes(self) -> tuple[BudgetClass, ...]:
        return self.reserved_in or _LASTING.get(self.keep, ())


TABLES: dict[int, "Table"] = {}


def key_of(*parts: Part) -> bytes:
    """An order-preserving key of strings and non-negative integers. Prefixes nest."""
    key = b""
    for part in parts:
        key += (
            part.encode().translate(_SHIFT) + b"\0" if isinstance(part, str) else part.to_bytes(8)
        )
    return key


def key_of_texts(*texts: str) -> bytes:
    """The same as `key_of` for one or more strings, and quicker."""
    return (b"\xff".join(map(str.encode, texts)) + b"\xff").translate(_SHIFT)


def parts_of(key: bytes, *kinds: type[Part]) -> tuple[Any, ...]:
    """The inverse of `key_of`, for the leading parts of a key."""
    parts: list[Part] = []
    for kind in kinds:
        if kind is str:
            text, _, key = key.partition(b"\0")
            parts.append(text.translate(_UNSHIFT).decode())
        else:
            parts.append(int.from_bytes(key[:8]))
            key = key[8:]
    return tuple(parts)


def table_prefix(number: int) -> bytes:
    """What a table's keys begin with. The shard itself uses the first bytes 0, 1 and 255."""
    if number in (0, 1, ESCAPE, 255) or not 0 <= number < 1 << 16:
        raise ValueError(f"No table can have the number {number}")
    return bytes([number]) if number < 256 else bytes([ESCAPE]) + number.to_bytes(2)


class Table:
    """Bytes to bytes. `number` is part of the stored format, and is never reused."""

    row_type: Any = None
    """What `Records` stores in it. None if its module encodes the rows."""

    def __init__(self, number: int, name: str, retention: Retention) -> None:
        if number in TABLES:
            raise ValueError(f"Table number {number} of {name} is taken")
        self.prefix = table_prefix(number)
        TABLES[number] = self
        self.name = name
        self.retention = retention
        self.decode: Callable[[bytes], Any] = bytes

    def get(self, shard: Shard, key: bytes) -> bytes | None:
        return shard.store.get(self.prefix + key)

    def put(self, shard: Shard, key: bytes, value: bytes) -> None:
        shard.store.set(self.prefix + key, value)
        if self.prefix in shard.awaiting_rows:
            for chore in shard.awaiting_rows.pop(self.prefix):
                shard.local(Timetable).wake(chore)

    def wake_on_first_row(self, shard: Shard, chore: Hashable) -> bool:
        """Whether the table is empty. If so, the next `put` wakes that chore of the `Timetable`."""
        if self.scan(shard, b"", None, 1):
            return False
        shard.awaiting_rows.setdefault(self.prefix, set()).add(chore)
        return True

    def delete(self, shard: Shard, key: bytes) -> None:
        shard.store.set(self.prefix + key, None)

    def scan(
        self, shard: Shard, start: bytes, end: bytes | None, limit: int, reverse: bool = False
    ) -> list[Row]:
        """Up to `limit` rows with `start <= key < end`. No `end` means the end of the table."""
        stop = prefix_end(self.prefix) if end is None else self.prefix + end
        rows = shard.store.scan(self.prefix + start, stop, limit, reverse)
        width = len(self.prefix)
        return [(key[width:], value) for key, value in rows]

    def under(
        self, shard: Shard, prefix: bytes = b"", start: bytes = b"", page_rows: int = PAGE_ROWS
    ) -> Iterator[Row]:
        """Every row whose key has the prefix, from the key `start` on, read a page at a time."""
        end = prefix_end(prefix) if prefix.rstrip(b"\xff") else None
        start = max(prefix, start)
        while True:
            rows = self.scan(shard, start, end, page_rows)
            yield from rows
            if len(rows) < page_rows:
                return
            start, page_rows = rows[-1][0] + b"\0", min(4 * page_rows, PAGE_ROWS)

    def with_pauses(self, shard: Shard, start: bytes, end: bytes) -> Iterator[Row]:
        """The rows of a range. It pauses between pages, so each row is current when it comes."""
        while rows := self.scan(shard, start, end, PAGE_ROWS):
            yield from rows
            start = rows[-1][0] + b"\0"
            shard.pause()


class Records(Generic[T]):
    """A table from tuples of strings and integers to MessagePack values of one type."""

    def __init__(self, number: int, name: str, kind: type[T], retention: Retention) -> None:
        self.table = Table(number, name, retention)
        self.table.row_type = kind
        self.decode = self.table.decode = msgspec.msgpack.Decoder(kind).decode

    def get(self, shard: Shard, *key: Part) -> T | None:
        value = self.table.get(shard, key_of(*key))
        return None if value is None else self.decode(value)

    def put(self, shard: Shard, *key: Part, value: T) -> None:
        self.table.put(shard, key_of(*key), msgspec.msgpack.encode(value))

    def delete(self, shard: Shard, *key: Part) -> None:
        self.table.delete(shard, key_of(*key))

    def under(
        self, shard: Shard, *prefix: Part, start: tuple[Part, ...] = ()
    ) -> Iterator[tuple[bytes, T]]:
        """The rest of each key below `prefix` (see `parts_of`) from `start` on, and its value."""
        stem = key_of(*prefix)
        for key, value in self.table.under(shard, stem, stem + key_of(*start)):
            yield key[len(stem) :], self.decode(value)

    def delete_under(self, shard: Shard, *prefix: Part) -> None:
        for key, _ in self.table.under(shard, key_of(*prefix)):
            self.table.delete(shard, key)
