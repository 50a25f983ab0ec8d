"""Every state that a room has had, each stored as changes from another.

Versions form a tree of *lines*. Line 0, the trunk, is the succession of current states, and is
indexed by key: a row for the newest value, and one for each value that was superseded. Any other
state is on a side line, which holds only what differs and is indexed in memory when it is read.
A version is its line's number and its place on that line, and what it names never changes.
"""

import heapq
import struct
from bisect import bisect_right
from collections.abc import Callable, Collection, Iterator, Mapping
from itertools import chain, groupby, islice
from operator import itemgetter

from msgspec import Struct

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, key_of, key_of_texts, parts_of
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.model import StateChange, StateVersion
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.cache import new_owner
from cairn.rooms.store.head import Head, head_saver
from cairn.rooms.store.schema import (
    CHANGES,
    CURRENT,
    LINES,
    SUPERSEDED,
    pack_numbers,
    unpack_numbers,
)
from cairn.runtime.cache import FixedCache, GenerationalCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.engine import prefix_end

LINE_SHIFT = 32
MAX_DEPTH = 8
"""Of side lines that branch from side lines. Past it, a state is rewritten from the trunk."""
CHANGES_PER_VERSION = 256

LAST_TRUNK_VERSION = _PLACE = (1 << LINE_SHIFT) - 1
_VALUE = struct.Struct(">QI")
"""An event number, and the trunk version since which the key has had it."""
_ABSENT = (0, 0)
_FEW_NUMBERS = 8
_LINE_BYTES, _VALUE_BYTES = 600, 300

Difference = dict[StateKey, tuple[int, int]]


class Newest(Struct, gc=False):
    """A key's current value, with enough to cite it and to authorise by it without its body."""

    number: int
    since: StateVersion
    membership: str | None
    event_id: str
    previous: int = 0
    previous_since: StateVersion = LAST_TRUNK_VERSION
    """The value before, if it was replaced lately. Most reads of the past want that one."""
    unset_from: StateVersion = LAST_TRUNK_VERSION
    """A version from which the key has been found to have had no value until this one."""


_NEVER_SET = Newest(0, 0, None, "")
_MEMBERSHIPS = (None, "join", "leave", "invite", "ban", "knock")


class _Line:
    def __init__(self, ancestry: tuple[StateVersion, ...], start: StateVersion) -> None:
        self.ancestry = ancestry
        self.parent = ancestry[-1]
        self.indexed = start
        self.end = 0
        """Its last version, if that was written while this object was cached."""
        self.values: dict[StateKey, list[tuple[StateVersion, int]]] = {}

    def weight(self) -> int:
        """Capped, so that using one long line does not keep turning out all the others."""
        return min(_LINE_BYTES + _VALUE_BYTES * len(self.values), 1 << 20)


_lines: GenerationalCache[int, _Line] = GenerationalCache(
    MemoryClass("lines of state", 8 * MIB), _Line.weight
)
_recent_changes: "FixedCache[int, list[int]]" = fixed_cache(
    MemoryClass("state changes", 10 * MIB), 500
)
_newest: "FixedCache[tuple[int, StateKey], Newest]" = fixed_cache(
    MemoryClass("current state", 60 * MIB), 1200
)
_LONGEST_KEY = 2 * 255
"""A client can ask for a longer one than any event has, which would outweigh its entry."""


class StateHistory:
    def __init__(self, shard: Shard, prefix: bytes, head: Head, graph: AuthGraph) -> None:
        self._shard = shard
        self._prefix = prefix
        self._head = head
        self._save_head = head_saver(shard, prefix, head)
        self._graph = graph
        self.owner = new_owner()
        """Stands for this history in the process's caches."""

    @property
    def current(self) -> StateVersion:
        return self._head.current

    # Reading.

    def get(self, version: StateVersion, key: StateKey) -> int:
        while version > LAST_TRUNK_VERSION:
            line = self._indexed_line(version)
            values = line.values.get(key, ())
            if values and (place := bisect_right(values, version, key=itemgetter(0))):
                return values[place - 1][1]
            version = line.parent
        newest = self.newest(key)
        if newest.since <= version:
            return newest.number
        if newest.previous_since <= version:
            return newest.previous
        return 0 if newest.unset_from <= version else self._earlier(key, version, newest)

    def newest(self, key: StateKey) -> Newest:
        newest = _newest.get((self.owner, key))
        if newest is None:
            newest = _NEVER_SET
            if (data := CURRENT.get(self._shard, self._prefix + key_of_texts(*key))) is not None:
                number, since = _VALUE.unpack_from(data)
                membership, event_id = _MEMBERSHIPS[data[_VALUE.size]], data[_VALUE.size + 1 :]
                newest = Newest(number, since, membership, event_id.decode())
            elif len(key[0]) + len(key[1]) > _LONGEST_KEY:
                return newest
            _newest[self.owner, key] = newest
        return newest

    def newest_name(self, key: StateKey) -> tuple[int, str]:
        """The number and ID of a key's current event, past the cache: for a read of many keys."""
        if (data := CURRENT.get(self._shard, self._prefix + key_of_texts(*key))) is None:
            return 0, ""
        return int.from_bytes(data[:8]), data[_VALUE.size + 1 :].decode()

    def membership(self, key: StateKey, number: int) -> str | None:
        """That of a state event under this key. The current one's is at hand."""
        newest = self.newest(key)
        if number == newest.number:
            return newest.membership
        return self._graph.node(number).membership if number else None

    def items(
        self, version: StateVersion, type: str | None, skip_members: bool, after: StateKey | None
    ) -> Iterator[tuple[StateKey, int]]:
        trunk = self.ancestry(version)[0]
        rows = self._trunk_items(trunk, type, skip_members, after)
        if trunk != version:
            own = sorted(
                (key, new)
                for key, (_, new) in self.difference(trunk, version).items()
                if type in (None, key[0])
                and not (skip_members and key[0] == MEMBER)
                and (after is None or key > after)
            )
            merged = heapq.merge(own, rows, key=itemgetter(0))
            rows = (next(same) for _, same in groupby(merged, itemgetter(0)))
        return (row for row in rows if row[1])

    def removed(self, skip_members: bool) -> Iterator[StateKey | None]:
        """The keys that the current state has lost. None for each other, so a caller can pause."""
        rows = self._trunk_items(self.current, None, skip_members, None)
        return (None if number else key for key, number in rows)

    def numbers_page(
        self,
        version: StateVersion,
        type: str | None,
        after: StateKey | None,
        allows: Callable[[str | None], bool],
    ) -> tuple[list[int], StateKey | None]:
        """Some of a state's events whose membership is allowed, and the key to go on after.

        For the trunk alone. Unlike `items`, it decodes no key but the last.
        """
        stem = self._prefix + (b"" if type is None else key_of(type))
        start = stem if after is None else self._prefix + key_of(*after) + b"\0"
        rows = CURRENT.scan(self._shard, start, prefix_end(stem), PAGE_ROWS)
        numbers, is_allowed = [], [allows(membership) for membership in _MEMBERSHIPS]
        for row_key, value in rows:
            number, since = _VALUE.unpack_from(value)
            if since > version:
                number = self._superseded(row_key[len(self._prefix) :], version)
                if number and (all(is_allowed) or allows(self._graph.node(number).membership)):
                    numbers.append(number)
            elif number and is_allowed[value[_VALUE.size]]:
                numbers.append(number)
        if len(rows) < PAGE_ROWS:
            return numbers, None
        return numbers, parts_of(rows[-1][0][len(self._prefix) :], str, str)

    def difference(
        self, old: StateVersion, new: StateVersion, tick: Callable[[], None] | None = None
    ) -> Difference:
        """Takes time that follows the path between the two versions. `tick` must pause."""
        tick = tick or self._shard.pause
        net = self._net(old, new, tick)
        difference: Difference = {}
        # In the order they are stored, which is also the order that callers then see.
        for number in sorted(net):
            if number and (sign := net[number]):
                tick()
                key = self._graph.node(number).key
                was, now = difference.get(key, _ABSENT)
                difference[key] = (was, number) if sign > 0 else (number, now)
        return difference

    def turnover(self, old: StateVersion, new: StateVersion) -> tuple[list[int], list[int]]:
        """The events that only `old` has, and those that only `new` has. Pauses."""
        net = self._net(old, new, self._shard.pause)
        net.pop(0, None)
        return [n for n, sign in net.items() if sign < 0], [n for n, s in net.items() if s > 0]

    def _net(
        self, old: StateVersion, new: StateVersion, tick: Callable[[], None]
    ) -> dict[int, int]:
        """How often each event enters on the way, less how often it leaves."""
        net: dict[int, int] = {}
        left, right = self._parting(old, new)
        for sign, (first, *rest) in ((-1, left), (1, right)):
            for span in [(min(left[0], right[0]), first), *((at & ~_PLACE, at) for at in rest)]:
                for _, numbers in self.changes(*span):
                    tick()
                    for removed, added in zip(numbers[::2], numbers[1::2], strict=True):
                        net[removed] = net.get(removed, 0) - sign
                        net[added] = net.get(added, 0) + sign
        return net

    def unchanged_since(self, trunk: StateVersion) -> Iterator[tuple[int, str]]:
        """The numbers and IDs of the events that have been current ever since. Pauses."""
        for _, value in CURRENT.under(self._shard, self._prefix):
            number, since = _VALUE.unpack_from(value)
            if number and since <= trunk:
                yield number, value[_VALUE.size + 1 :].decode()
            self._shard.pause()

    def replaced_since(self, trunk: StateVersion, last: int) -> list[int]:
        """The other events of that version, which has none numbered above `last`. Pauses."""
        replaced, seen = [], {0}
        for _, numbers in self.changes(trunk, self.current):
            replaced += [n for n in numbers[::2] if n <= last and n not in seen]
            seen.update(n for n in numbers if n <= last)
            self._shard.pause()
        return replaced

    def values_of(self, key: StateKey) -> Iterator[int]:
        """Every event that has been current under a key."""
        for _, value in SUPERSEDED.under(self._shard, self._prefix + key_of_texts(*key)):
            yield _VALUE.unpack(value)[0]
        if number := self.newest(key).number:
            yield number

    def superseded(self) -> Iterator[tuple[StateKey, int, StateVersion, StateVersion]]:
        """Each past value of the trunk, with the versions that set and replaced it."""
        for row_key, value in SUPERSEDED.under(self._shard, self._prefix):
            key = parts_of(row_key[len(self._prefix) : -4], str, str)
            number, since = _VALUE.unpack(value)
            yield key, number, since, int.from_bytes(row_key[-4:])

    def keys_varying(self, versions: Collection[StateVersion], most: int) -> set[StateKey] | None:
        """Every other key has one value in all these states. None past `most` changes."""
        ends: dict[int, StateVersion] = {}
        ancestries = list(map(self.ancestry, versions))
        for at in chain.from_iterable(ancestries):
            ends[at & ~_PLACE] = max(at, ends.get(at & ~_PLACE, 0))
        numbers: list[int] = []
        for start, end in ends.items():
            for _, pairs in self.changes(start or min(ancestries)[0], end):
                numbers += map(max, pairs[::2], pairs[1::2])
                if len(numbers) > most:
                    return None
        return {self._graph.node(number).key for number in set(numbers) if number}

    def change_at(self, version: StateVersion) -> list[int]:
        """The old and new event numbers, in turn, by which a version differs from the last."""
        numbers = _recent_changes.get(self.owner + version)
        return numbers or next(self.changes(version - 1, version))[1]

    def distance(self, one: StateVersion, other: StateVersion) -> int:
        """How many versions lie between two: a guess at the cost of their difference."""
        if one >> LINE_SHIFT == other >> LINE_SHIFT:
            return abs(one - other)
        left, right = self._parting(one, other)
        distance = abs(left[0] - right[0])
        for version in left[1:] + right[1:]:
            distance += version & _PLACE
        return distance

    # Writing.

    def advance(
        self, changes: Mapping[StateKey, int], event_id: Callable[[int], str]
    ) -> list[StateChange]:
        """Add a version to the trunk, which makes it current. The caller saves the head."""
        applied = [
            self._set(key, number, self.membership(key, number), event_id(number) if number else "")
            for key, number in changes.items()
        ]
        numbers = [number for change in applied for number in (change.old, change.new)]
        self._save_changes(self._head.current + 1, numbers)
        self._head.current += 1
        return applied

    def advance_one(
        self, key: StateKey, number: int, membership: str | None, event_id: str
    ) -> StateChange:
        """Like `advance`, for one event that is at hand."""
        change = self._set(key, number, membership, event_id)
        self._save_changes(self._head.current + 1, [change.old, number])
        self._head.current += 1
        return change

    def _set(self, key: StateKey, number: int, membership: str | None, name: str) -> StateChange:
        """Give a key its value in the trunk's next version."""
        shard, version, old = self._shard, self._head.current + 1, self.newest(key)
        row_key = self._prefix + key_of_texts(*key)
        if old.number:
            SUPERSEDED.put(shard, row_key + version.to_bytes(4), _VALUE.pack(old.number, old.since))
        summary = b"%c%b" % (_MEMBERSHIPS.index(membership), name.encode())
        CURRENT.put(shard, row_key, _VALUE.pack(number, version) + summary)
        _newest[self.owner, key] = Newest(number, version, membership, name, old.number, old.since)
        return StateChange(key, old.number, number, old.membership, membership)

    def retract(self, key: StateKey, event_id: Callable[[int], str]) -> StateChange:
        """For repairs: remove a key's newest value, which no version's changes record."""
        wrong, row_key = self.newest(key), self._prefix + key_of_texts(*key)
        replaced_key = row_key + wrong.since.to_bytes(4)
        replaced = SUPERSEDED.get(self._shard, replaced_key)
        number, since = _ABSENT if replaced is None else _VALUE.unpack(replaced)
        if since == wrong.since:
            number, since = _ABSENT  # Overwritten twice, so the value before is lost.
        membership = self._graph.node(number).membership if number else None
        summary = b"%c%b" % (
            _MEMBERSHIPS.index(membership),
            event_id(number).encode() if number else b"",
        )
        SUPERSEDED.delete(self._shard, replaced_key)
        CURRENT.put(self._shard, row_key, _VALUE.pack(number, since) + summary)
        _newest.pop((self.owner, key), None)
        return StateChange(key, wrong.number, number, wrong.membership, membership)

    def derive(self, parent: StateVersion, changes: Mapping[StateKey, int]) -> StateVersion:
        """Name the state that is `parent` with these changes, off the trunk. Pauses."""
        if not changes:
            return parent
        version, inherited = parent, Difference()
        if not self._is_end(parent):
            ancestry = self.ancestry(parent)
            if len(ancestry) > MAX_DEPTH:
                inherited = self.difference(ancestry[0], parent)
                changes = {**{key: new for key, (_, new) in inherited.items()}, **changes}
                parent = ancestry[0]
            version = self._branch(parent)

        def old(key: StateKey) -> int:
            # Looking up a value that was superseded takes a read of every sealed run.
            return inherited[key][0] if key in inherited else self.get(parent, key)

        pending = iter(changes.items())
        while batch := list(islice(pending, CHANGES_PER_VERSION)):
            numbers = [number for key, new in batch for number in (old(key), new)]
            version += 1
            self._save_changes(version, numbers)
            self._shard.pause()
        return version

    def can_extend(self, parent: StateVersion) -> bool:
        return len(self.ancestry(parent)) <= MAX_DEPTH

    def extend(self, parent: StateVersion, numbers: list[int]) -> StateVersion:
        """Like `derive`, given old and new event numbers in turn. It never pauses."""
        version = parent if self._is_end(parent) else self._branch(parent)
        for start in range(0, len(numbers), 2 * CHANGES_PER_VERSION):
            version += 1
            self._save_changes(version, numbers[start : start + 2 * CHANGES_PER_VERSION])
        return version

    def _is_end(self, version: StateVersion) -> bool:
        """Whether a side line can go on from here."""
        if version <= LAST_TRUNK_VERSION:
            return False
        if end := self._line(version).end:
            return end == version
        return CHANGES.get(self._shard, self._key(version + 1)) is None

    def _save_changes(self, version: StateVersion, numbers: list[int]) -> None:
        if version > LAST_TRUNK_VERSION:
            self._line(version).end = version
        CHANGES.put(self._shard, self._key(version), pack_numbers(numbers))
        if len(numbers) <= _FEW_NUMBERS:
            _recent_changes[self.owner + version] = numbers

    def _branch(self, parent: StateVersion) -> StateVersion:
        self._head.lines += 1
        line = self._head.lines
        LINES.put(self._shard, self._key(line), parent.to_bytes(8))
        self._save_head()
        _lines.put(self.owner + line, _Line(self.ancestry(parent), line << LINE_SHIFT))
        return line << LINE_SHIFT

    # The trunk.

    def _earlier(self, key: StateKey, version: StateVersion, newest: Newest) -> int:
        value = self._superseded_after(key_of(*key), version)
        if value is _ABSENT:
            newest.unset_from = version
        return value[0] if value[1] <= version else 0

    def _superseded(self, packed_key: bytes, version: StateVersion) -> int:
        number, since = self._superseded_after(packed_key, version)
        return number if since <= version else 0

    def _superseded_after(self, packed_key: bytes, version: StateVersion) -> tuple[int, int]:
        stem = self._prefix + packed_key
        rows = SUPERSEDED.scan(self._shard, stem + (version + 1).to_bytes(4), prefix_end(stem), 1)
        return _VALUE.unpack(rows[0][1]) if rows else _ABSENT

    def _trunk_items(
        self, version: StateVersion, type: str | None, skip_members: bool, after: StateKey | None
    ) -> Iterator[tuple[StateKey, int]]:
        """A key that was ever set keeps its row, so the newest rows name every key there was."""
        stem = self._prefix + (b"" if type is None else key_of(type))
        ranges = [(stem, prefix_end(stem))]
        if skip_members:
            members = self._prefix + key_of(MEMBER)
            ranges = [(stem, min(members, ranges[0][1])), (prefix_end(members), ranges[0][1])]
        floor = stem if after is None else max(stem, self._prefix + key_of(*after) + b"\0")
        for first, end in ranges:
            start = max(first, floor)
            while rows := CURRENT.scan(self._shard, start, end, PAGE_ROWS):
                for row_key, value in rows:
                    packed_key = row_key[len(self._prefix) :]
                    number, since = _VALUE.unpack_from(value)
                    if since > version:
                        number = self._superseded(packed_key, version)
                    yield parts_of(packed_key, str, str), number
                start = rows[-1][0] + b"\0" if len(rows) == PAGE_ROWS else end

    # The tree of lines.

    def _key(self, number: int) -> bytes:
        return self._prefix + number.to_bytes(8)

    def _line(self, version: StateVersion) -> _Line:
        number = version >> LINE_SHIFT
        line = _lines.get(self.owner + number)
        if line is None:
            parent = LINES.get(self._shard, self._key(number))
            if parent is None:
                raise ValueError(f"{self._head.room_id} has no state version {version}")
            line = _Line(self.ancestry(int.from_bytes(parent)), number << LINE_SHIFT)
            _lines.put(self.owner + number, line)
        return line

    def _indexed_line(self, version: StateVersion) -> _Line:
        line = self._line(version)
        if line.indexed < version:
            for at, numbers in self.changes(line.indexed, version):
                pairs = zip(numbers[::2], numbers[1::2], strict=True)
                values = [
                    (self._graph.node(old or new).key, new) for old, new in pairs if old != new
                ]
                # Another reader may have got here while those reads were suspended.
                if at > line.indexed:
                    line.indexed = at
                    _lines.charge(_VALUE_BYTES * len(values))
                    for key, new in values:
                        line.values.setdefault(key, []).append((at, new))
        return line

    def changes(self, after: StateVersion, last: StateVersion) -> Iterator[tuple[int, list[int]]]:
        """Each version in the span, with its old and new event numbers in turn."""
        while after < last and (numbers := _recent_changes.get(self.owner + after + 1)):
            after += 1
            yield after, numbers
        while after < last:
            start, end = self._key(after + 1), self._key(last + 1)
            if after + 1 < last:
                rows = CHANGES.scan(self._shard, start, end, PAGE_ROWS)
            else:
                rows = [(start, data)] if (data := CHANGES.get(self._shard, start)) else []
            if not rows:
                raise ValueError(f"{self._head.room_id} has no state version {after + 1}")
            for key, data in rows:
                after = int.from_bytes(key[-8:])
                yield after, unpack_numbers(data)

    def ancestry(self, version: StateVersion) -> tuple[StateVersion, ...]:
        """The last version on each line from the trunk to this one."""
        if version <= LAST_TRUNK_VERSION:
            return (version,)
        return (*self._line(version).ancestry, version)

    def _parting(
        self, one: StateVersion, other: StateVersion
    ) -> tuple[tuple[StateVersion, ...], tuple[StateVersion, ...]]:
        """Both ancestries, from the last line that they share."""
        left, right = self.ancestry(one), self.ancestry(other)
        while left[1:] and right[1:] and left[1] >> LINE_SHIFT == right[1] >> LINE_SHIFT:
            left, right = left[1:], right[1:]
        return left, right
