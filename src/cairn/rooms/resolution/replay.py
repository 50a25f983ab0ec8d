"""Iterative authorisation over events that come and go.

Each event has a rank that sorts it into the order of the specification. Its verdict is reused
until its rank changes, or until something changes the value that it would read under some key.
"""

import heapq
from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable
from operator import attrgetter
from typing import Any

from msgspec import Struct

from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import CREATE_KEY, MEMBER, POWER_LEVELS_KEY, StateKey
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.outline import outline, outline_of

Rank = tuple[Any, ...]

FIRST: Rank = ()
AFTER_POWER: Rank = (1,)
"""Ranks of power events and their ancestors start with 0, and all others with 1."""
LAST: Rank = (2,)


class Step(Struct, gc=False):
    number: int
    key: StateKey
    rank: Rank
    reads: tuple[StateKey, ...] = ()
    is_allowed: bool = False
    is_doubtful: bool = False


_rank = attrgetter("rank")


class Replay:
    def __init__(
        self,
        events: EventStore,
        graph: AuthGraph,
        base: Callable[[StateKey], int],
        tick: Callable[[], None],
    ) -> None:
        self.steps: dict[int, Step] = {}
        self.changed_keys: set[StateKey] = set()
        """Those whose last value may have changed. The caller empties it."""
        self.borrowed_keys: set[StateKey] = set()
        """Those that events under other keys have begun to read. The caller empties it."""
        self._events = events
        self._graph = graph
        self._base = base
        self._tick = tick
        self._writers: dict[StateKey, list[Step]] = {}
        self._readers: dict[StateKey, list[Step]] = {}
        self._doubtful: list[tuple[Rank, int]] = []

    def written_before(self, key: StateKey, rank: Rank) -> int:
        writers = self._writers.get(key)
        place = bisect_left(writers, rank, key=_rank) if writers else 0
        return writers[place - 1].number if writers and place else 0

    def values_of(self, key: StateKey) -> list[int]:
        """All that an event can be shown under a key, apart from its own auth event."""
        written = [step.number for step in self._writers.get(key, ())]
        return [*written, base] if (base := self._base(key)) else written

    def put(self, number: int, rank: Rank) -> None:
        self.remove(number)
        step = self.steps[number] = Step(number, self._graph.node(number).key, rank)
        self._doubt(step)

    def remove(self, number: int) -> None:
        if (step := self.steps.pop(number, None)) is not None:
            self._set_reads(step, ())
            self._set_allowed(step, False)

    def doubt_readers(self, key: StateKey, after: Rank) -> None:
        """The key's value changed from this rank on, up to the next event that sets it."""
        if not (readers := self._readers.get(key)):
            return
        writers = self._writers.get(key, ())
        following = bisect_right(writers, after, key=_rank)
        until = writers[following].rank if following < len(writers) else LAST
        for place in range(
            bisect_right(readers, after, key=_rank), bisect_right(readers, until, key=_rank)
        ):
            self._tick()
            self._doubt(readers[place])

    def run(self, until: Rank) -> None:
        """Judge again every doubtful event before a rank. Doubt only ever spreads forwards."""
        heap = self._doubtful
        while heap and heap[0][0] < until:
            self._tick()
            rank, number = heapq.heappop(heap)
            step = self.steps.get(number)
            if step is not None and step.rank is rank and step.is_doubtful:
                step.is_doubtful = False
                self._judge(step)

    def subject(self, number: int) -> Event:
        """The event, or as much of it as judging it takes."""
        node = self._graph.node(number)
        cited = (self._graph.node(each).key for each in node.auth)
        return outline_of(self._events.room_id, node, cited) or self._events.original(number)

    def _doubt(self, step: Step) -> None:
        if not step.is_doubtful:
            step.is_doubtful = True
            heapq.heappush(self._doubtful, (step.rank, step.number))

    def _judge(self, step: Step) -> None:
        node, version = self._graph.node(step.number), self._events.version
        event = self.subject(step.number)
        # A room has one create event. Levels that must be integers cannot be malformed, and that
        # is the only way in which they bear on a plain join or leave.
        ignores_levels = version.integer_levels and node.is_plain
        reads: dict[StateKey, None] = {}

        def lookup(key: StateKey) -> Event | None:
            if key == POWER_LEVELS_KEY and ignores_levels:
                return None
            number = 0
            if key != CREATE_KEY:
                reads[key] = None
                number = self.written_before(key, step.rank) or self._base(key)
            number = number or self._cited(step.number, key)
            return self._authority(number) if number else None

        is_allowed = check_against_state(event, version, lookup) is None
        self._set_reads(step, tuple(step.key if key == step.key else key for key in reads))
        self._set_allowed(step, is_allowed)

    def _authority(self, number: int) -> Event:
        node = self._graph.node(number)
        if node.key[0] == MEMBER:
            return outline(self._events.room_id, node.key[1], node.membership)
        return self._events.original(number)

    def _cited(self, number: int, key: StateKey) -> int:
        node = self._graph.node
        for cited in node(number).auth:
            if node(cited).key == key:
                return cited
        return 0

    def _set_reads(self, step: Step, reads: tuple[StateKey, ...]) -> None:
        if reads != step.reads:
            for key in step.reads:
                _unlist(self._readers, key, step)
            for key in reads:
                _list(self._readers, key, step)
                if key is not step.key:
                    self.borrowed_keys.add(key)
            step.reads = reads

    def _set_allowed(self, step: Step, is_allowed: bool) -> None:
        if is_allowed != step.is_allowed:
            step.is_allowed = is_allowed
            (_list if is_allowed else _unlist)(self._writers, step.key, step)
            self.changed_keys.add(step.key)
            self.doubt_readers(step.key, step.rank)


def _list(lists: dict[StateKey, list[Step]], key: StateKey, step: Step) -> None:
    steps = lists.get(key)
    if steps is None:
        lists[key] = [step]
    elif steps[-1].rank < step.rank:
        steps.append(step)
    else:
        insort(steps, step, key=_rank)


def _unlist(lists: dict[StateKey, list[Step]], key: StateKey, step: Step) -> None:
    steps = lists[key]
    del steps[bisect_left(steps, step.rank, key=_rank)]
    if not steps:
        del lists[key]
