"""The auth graph of a room's state events, and what the current state reaches in it.

The reachability index is a reference count. An event's count is 1 if it is in the current state,
plus 1 for each event that cites it and has a count itself. So it is in the state or its auth chain
exactly when its count is not zero. Any other state's counts differ from these only along the
difference of the two states, which is what makes an auth difference cheap.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from copy import copy
from functools import cache

import msgspec
from msgspec import Struct

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, key_of_texts
from cairn.protocol.events import Event
from cairn.protocol.names import POWER_LEVELS_KEY, StateKey
from cairn.protocol.resolution import is_power_event
from cairn.rooms.store.cache import new_owner
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.store.node_facts import Ages
from cairn.rooms.store.schema import CITATIONS, CITED_ACROSS, NODES
from cairn.runtime.cache import FixedCache, GenerationalCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.engine import prefix_end

USUAL_COUNT = 1
"""Has no row. Nearly every member event is either current or cited by the next one."""


class Node(Struct, array_like=True, gc=False):
    """An accepted state event, without its body. What it cites always has a lower number."""

    key: StateKey
    auth: tuple[int, ...]
    power_levels: int
    membership: str | None
    is_power: bool
    is_plain: bool
    origin_server_ts: int


class _Keyed(Struct, array_like=True, gc=False):
    key: StateKey


_decode_key = msgspec.msgpack.Decoder(_Keyed).decode
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Node).decode
_nodes: GenerationalCache[int, Node] = GenerationalCache(
    MemoryClass("auth graph", 12 * MIB), lambda node: 400 + len(node.key[0]) + len(node.key[1])
)
_counts: "FixedCache[int, int]" = fixed_cache(MemoryClass("auth chain counts", 8 * MIB), 80)
_cited_keys: "FixedCache[tuple[int, StateKey], bool]" = fixed_cache(
    MemoryClass("cited keys", 14 * MIB), 800
)


class AuthGraph:
    def __init__(self, shard: Shard, prefix: bytes) -> None:
        self._shard = shard
        self._prefix = prefix
        self._owner = new_owner()
        self._ages = Ages()

    def node(self, number: int) -> Node:
        node = _nodes.get(self._owner + number)
        if node is None:
            data = NODES.get(self._shard, self._prefix + number.to_bytes(8))
            if data is None:
                raise MissingEventError(f"Event {number} is not in the auth graph")
            node = _decode(data)
            _nodes.put(self._owner + number, node)
        return node

    def is_before(self, number: int, origin_server_ts: int) -> bool:
        """Whether that event's timestamp is less than this one."""
        return (
            self._ages.is_surely_before(number, origin_server_ts)
            or self.node(number).origin_server_ts < origin_server_ts
        )

    def remembering(self) -> "AuthGraph":
        """The same graph, keeping every node it reads: a large conflict outgrows the cache."""
        graph = copy(self)
        graph.node = cache(self.node)  # type: ignore[method-assign]
        return graph

    def nodes(self, after: int) -> Iterator[tuple[int, Node]]:
        start = self._prefix + (after + 1).to_bytes(8)
        for key, data in NODES.under(self._shard, self._prefix, start):
            yield int.from_bytes(key[-8:]), _decode(data)

    def keys(self, after: int) -> Iterator[tuple[int, StateKey]]:
        """Like `nodes`, for a long read that wants only each event's key."""
        start, end = self._prefix + (after + 1).to_bytes(8), prefix_end(self._prefix)
        while start < end:
            rows, start = NODES.leading(self._shard, start, end, PAGE_ROWS)
            for row_key, data in sorted(rows.items()):
                if data is not None:
                    yield int.from_bytes(row_key[-8:]), _decode_key(data).key

    def window(self, start: int, stop: int) -> Callable[[int], Node]:
        """Like `node` for a range of numbers, for a reader that goes on to lower ones."""
        first, end = (self._prefix + number.to_bytes(8) for number in (start, stop))
        prefix, rows = self._prefix, NODES.window(self._shard, first, end)
        return lambda number: _decode(rows[prefix + number.to_bytes(8)] or b"")

    def count(self, number: int) -> int:
        count = _counts.get(self._owner + number)
        if count is None:
            data = CITATIONS.get(self._shard, self._prefix + number.to_bytes(8))
            count = USUAL_COUNT if data is None else int.from_bytes(data)
            _counts[self._owner + number] = count
        return count

    def is_cited_across(self, key: StateKey) -> bool:
        """Whether any event under this key is cited by a state event under another."""
        is_cited = _cited_keys.get((self._owner, key))
        if is_cited is None:
            is_cited = CITED_ACROSS.get(self._shard, self._prefix + key_of_texts(*key)) is not None
            _cited_keys[self._owner, key] = is_cited
        return is_cited

    def closure(self, numbers: Iterable[int], floor: int = 0) -> list[int]:
        """It goes no further back from an event below `floor`."""
        pending = list(numbers)
        seen = set(pending)
        while pending:
            self._shard.pause()
            unseen = set(self.node(pending.pop()).auth) - seen
            seen |= unseen
            pending += (number for number in unseen if number >= floor)
        return sorted(seen)

    def add(
        self,
        number: int,
        event: Event,
        auth: Mapping[StateKey, int],
        is_plain: bool,
        is_counted: bool,
    ) -> list[StateKey]:
        """Add an event that no state has yet. Gives the keys that are newly cited across.

        `is_counted`: the caller goes on to `follow_successor` in the same step.
        """
        key, newly_cited = event.key, []
        for cited_key in auth:
            if cited_key != key and not self.is_cited_across(cited_key):
                CITED_ACROSS.put(self._shard, self._prefix + key_of_texts(*cited_key), b"\1")
                _cited_keys[self._owner, cited_key] = True
                newly_cited.append(cited_key)
        node = Node(
            key,
            tuple(auth.values()),
            auth.get(POWER_LEVELS_KEY, 0),
            event.membership,
            is_power_event(event),
            is_plain,
            event.origin_server_ts,
        )
        NODES.put(self._shard, self._prefix + number.to_bytes(8), _encode(node))
        _nodes.put(self._owner + number, node)
        self._ages.note(number, event.origin_server_ts)
        if not is_counted:
            self._set_count(number, 0)
        return newly_cited

    def recount(
        self,
        swaps: Iterable[tuple[int, int]],
        count: Callable[[int], int],
        tick: Callable[[], None] | None = None,
    ) -> dict[int, tuple[int, int]]:
        """The old and new counts that follow from replacing events in a state. Writes nothing."""
        counts: dict[int, int] = {}
        before: dict[int, int] = {}
        for old, new in swaps:
            # Adding first keeps what both events cite from being walked at all.
            for first, step in ((new, 1), (old, -1)):
                pending = [first] if first else []
                while pending:
                    if tick is not None:
                        tick()
                    number = pending.pop()
                    was = counts.get(number)
                    if was is None:
                        was = before[number] = count(number)
                    counts[number] = was + step
                    if was == 0 or was + step == 0:
                        pending += self.node(number).auth
        return {n: (before[n], count) for n, count in counts.items() if count != before[n]}

    def follow_current(self, swaps: Iterable[tuple[int, int]]) -> dict[int, tuple[int, int]]:
        changed = self.recount(swaps, self.count)
        for number, (_, count) in changed.items():
            self._set_count(number, count)
        return changed

    def follow_successor(
        self, old: int, new: int, cited: Iterable[int]
    ) -> dict[int, tuple[int, int]]:
        """Like `follow_current`, for a new event that cites only the current state, `old` too.

        That one leaves the state as it gains a citation, so nothing is walked.
        """
        changed = {new: (0, USUAL_COUNT)}
        for number in cited:
            if number != old:
                count = self.count(number)
                changed[number] = count, count + 1
                self._set_count(number, count + 1)
        return changed

    def count_afresh(self, current: Iterable[int]) -> None:
        """For repairs: set every count from the events of the current state. Pauses."""
        counts = self.recount(((0, number) for number in current), lambda _: 0, self._shard.pause)
        for number, _ in self.keys(0):
            if (count := counts.get(number, (0, 0))[1]) != self.count(number):
                self._set_count(number, count)
            self._shard.pause()

    def _set_count(self, number: int, count: int) -> None:
        key = self._prefix + number.to_bytes(8)
        if count == USUAL_COUNT:
            CITATIONS.delete(self._shard, key)
        else:
            CITATIONS.put(self._shard, key, count.to_bytes(4))
        _counts[self._owner + number] = count
