"""A room's resolvers. Each question goes to the one that has least to do to answer it.

Everything here needs the room's lock, since it is all held relative to the current state. But a
long update may *step aside*: it lets go of the lock, follows the current state as that changes, and
then has its event judged again from the start, which finds the work done.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import TypeVar

from cairn.cluster.shard.shard import Call, Shard
from cairn.protocol.names import StateKey
from cairn.rooms.model import StateVersion
from cairn.rooms.resolution.resolver import LARGE, Resolver, long_absence
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.cache import new_owner
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.history import Difference, StateHistory
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

T = TypeVar("T")

MAX_RESOLVERS = 3
IDLE_ALLOWANCE = 16
"""A resolver is dropped once following the current state has cost more than a new one would."""
TICKS_PER_PAUSE = 16
LONG_TICKS = 4000
"""About 20 ms. An update that has taken this many steps aside, if it may."""
URGENT_TICKS = 60_000
"""Live events may be waiting for an update that has stepped aside, so only then does it yield."""
FAR_VERSIONS = 1000
FEW_BYSTANDERS = 5000
MAX_RESTARTS = 6

_RESULTS = MemoryClass("results of resolution", 12 * MIB)


def _weigh(key: tuple[int, frozenset[int]], _: StateVersion) -> int:
    return 350 + 80 * len(key[1])


_by_states: Cache[tuple[int, frozenset[StateVersion]], StateVersion] = Cache(_RESULTS, _weigh)
_by_events: Cache[tuple[int, frozenset[int]], StateVersion] = Cache(_RESULTS, _weigh)


class _Overtaken(Exception):
    """Other writers have had the room since the event's judging began."""


class Resolvers:
    def __init__(
        self, shard: Shard, lock: bytes, events: EventStore, graph: AuthGraph, history: StateHistory
    ) -> None:
        self._was_used = False
        self._shard = shard
        self._events = events
        self._graph = graph
        self._history = history
        self._resolvers: list[Resolver] = []
        self._ticks = 0
        self._owner = new_owner()
        self._lock = lock
        self._patient: Call | None = None
        """The holder of the lock, if it may step aside."""
        self._late: Call | None = None
        """The same, if its event is from long ago."""
        self._updating: tuple[Call, Resolver, int] | None = None
        """Its update, with the tick at which that counts as long."""
        self._aside: dict[Resolver, bool] = {}
        """Each with whether its result is still wanted."""
        self._urgent: dict[Resolver, tuple[Call, int]] = {}

    def letting_others_write(self, attempt: Callable[[], T]) -> T:
        """`attempt` must be harmless to abandon at any resolution, and to begin again."""
        call = self._shard.call
        if was_background := call.is_background:
            self._shard.release(self._lock)
            self._shard.acquire(self._lock)
        # It yields only between events: while it has the lock, live ones wait for all its reads.
        call.is_background = False
        try:
            restarts = 0
            while True:
                self._patient = call if restarts < MAX_RESTARTS else None
                try:
                    return attempt()
                except _Overtaken:
                    restarts += 1
        finally:
            if self._patient is call:
                self._patient = None
            call.is_background = was_background or self._late is call
            self._late = None

    def note_state_before(self, state: StateVersion) -> None:
        """Live events outrank a queue from long ago, for the loop and for the lock."""
        if self._history.current - self._history.ancestry(state)[0] > FAR_VERSIONS:
            self._late = self._patient

    def resolve(self, states: set[StateVersion]) -> StateVersion:
        key = (self._owner, frozenset(states))
        if (version := _by_states.get(key)) is None:
            version = self._name_result(self._updated(states, is_for_tips=False))
            _by_states.put(key, version)
        return version

    def remember_tips(self, numbers: Iterable[int]) -> None:
        """Other servers' events mostly cite what were our own extremities a moment ago."""
        _by_events.put((self._owner, frozenset(numbers)), self._history.current)

    def recall(self, numbers: Iterable[int]) -> StateVersion | None:
        return _by_events.get((self._owner, frozenset(numbers)))

    def changes_to_current(
        self, states: set[StateVersion]
    ) -> tuple[dict[StateKey, int], list[StateVersion]]:
        """What makes the resolution current, and which of the states are equal to it."""
        if len(states) == 1:
            difference = self._history.difference(self._history.current, min(states))
            return {key: new for key, (_, new) in difference.items()}, list(states)
        resolver = self._updated(states, is_for_tips=True)
        forks = (fork for fork in resolver.forks if not fork.is_away)
        equal = [fork.version for fork in forks if fork.values == resolver.result]
        return dict(resolver.result), equal

    def follow_current(self, difference: Difference, counts: Mapping[int, tuple[int, int]]) -> None:
        if self._resolvers or self._aside:
            for resolver in (*self._resolvers, *self._aside):
                resolver.follow_current(difference, counts)
            self._resolvers = [
                each for each in self._resolvers if each.idle_changes <= each.size + IDLE_ALLOWANCE
            ]

    def note_cited(self, keys: list[StateKey]) -> None:
        for key in keys:
            for resolver in (*self._resolvers, *self._aside):
                resolver.note_cited(key)

    def forget_if_idle(self) -> None:
        if not self._was_used:
            self._resolvers = []
        self._was_used = False

    def forget(self) -> None:
        self._resolvers, self._owner = [], new_owner()
        self._aside = dict.fromkeys(self._aside, False)

    def _name_result(self, resolver: Resolver) -> StateVersion:
        """As changes from whatever is closest."""
        if not resolver.result:
            return self._history.current
        if len(resolver.result) <= 2 * len(resolver.conflicted):
            return self._history.derive(self._history.current, resolver.result)
        fork = max(resolver.forks, key=lambda each: (not each.is_away, each.version))
        return self._history.derive(fork.version, resolver.changes_from(fork))

    def _updated(self, states: set[StateVersion], is_for_tips: bool) -> Resolver:
        self._was_used = True
        resolver = self._nearest_large(states)
        if self._aside and self._patient is self._shard.call:
            self._wait_if_far(resolver.cost(states) if resolver else self._cost_afresh(states))
        base = None if resolver else long_absence(self._history, states)
        if resolver is None and is_for_tips and base is None:
            resolver = next((each for each in self._resolvers if not each.is_large), None)
        # It is out of the pool while it changes, so that a failed read cannot leave half of one.
        if resolver is None:
            resolver = Resolver(self._events, self._graph, self._history, self._tick)
        else:
            self._resolvers = [each for each in self._resolvers if each is not resolver]
        self._update(resolver, states, base)
        if is_for_tips or resolver.is_large:
            self._keep(resolver)
        if resolver.lacks_pasts:
            self._read_pasts(resolver)
            self._resolvers = [each for each in self._resolvers if each is not resolver]
            self._update(resolver, states, None)
            self._keep(resolver)
        return resolver

    def _read_pasts(self, resolver: Resolver) -> None:
        """The resolver stays in the pool, for all the questions that it can answer without them."""
        shard, is_patient = self._shard, self._patient is self._shard.call
        if is_patient:
            self._patient = None
            shard.call.is_background = len(resolver.bystanders.members) > FEW_BYSTANDERS
            shard.release(self._lock)
        with shard.lock(resolver.bystanders):
            resolver.read_pasts()
        if is_patient:
            shard.call.is_background = False
            shard.acquire(self._lock)
            raise _Overtaken

    def _update(self, resolver: Resolver, states: set[StateVersion], base: int | None) -> None:
        shard = self._shard
        call, was_background = shard.call, shard.call.is_background
        if self._patient is call:
            self._updating = call, resolver, self._ticks + LONG_TICKS
        try:
            if base is not None:
                resolver.leap(base)
            resolver.update(states)
            if resolver in self._aside:
                del self._urgent[resolver]
                shard.call.is_background = False
                shard.acquire(self._lock)
                if self._aside[resolver]:
                    resolver.size, resolver.idle_changes = max(resolver.size, LARGE + 1), 0
                    self._keep(resolver)
                raise _Overtaken
        finally:
            call.is_background = was_background
            self._urgent.pop(resolver, None)
            if self._aside.pop(resolver, None) is None:
                self._updating = None
            else:
                shard.release(resolver)

    def _step_aside(self, resolver: Resolver) -> None:
        self._aside[resolver], self._updating, self._patient = True, None, None
        self._urgent[resolver] = self._shard.call, self._ticks + URGENT_TICKS
        self._shard.acquire(resolver)
        self._shard.release(self._lock)

    def _wait_if_far(self, cost: int) -> None:
        """It is probably the same conflict, and one resolver for that is enough."""
        if cost > FAR_VERSIONS:
            self._patient, busy = None, next(iter(self._aside))
            self._shard.release(self._lock)
            with self._shard.lock(busy):
                pass
            self._shard.acquire(self._lock)
            raise _Overtaken

    def _keep(self, resolver: Resolver) -> None:
        if len(self._resolvers) == MAX_RESOLVERS:
            self._resolvers.remove(min(self._resolvers, key=lambda each: each.size))
        self._resolvers.append(resolver)

    def _nearest_large(self, states: set[StateVersion]) -> Resolver | None:
        """None if starting afresh is less work. Small ones are not worth comparing."""
        large = [each for each in self._resolvers if each.is_large]
        if not large:
            return None
        cost, place = min((each.cost(states), place) for place, each in enumerate(large))
        # Only a new resolver can leave bystanders out.
        weight = 1 if long_absence(self._history, states) is None else 2
        return large[place] if weight * cost <= self._cost_afresh(states) else None

    def _cost_afresh(self, states: set[StateVersion]) -> int:
        distance, current = self._history.distance, self._history.current
        first = min(states, key=lambda state: distance(current, state))
        return distance(current, first) + sum(distance(first, state) for state in states)

    def _tick(self) -> None:
        self._ticks += 1
        if not self._ticks % TICKS_PER_PAUSE:
            if self._updating is not None:
                call, resolver, long_at = self._updating
                if self._ticks > long_at and call is self._shard.call:
                    self._step_aside(resolver)
            for call, until in self._urgent.values():
                call.is_background = self._ticks > until
            self._shard.pause()
