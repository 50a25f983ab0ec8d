"""A room's resolvers. Each question goes to the one that has least to do to answer it.

Everything here needs the room's lock, since it is all held relative to the current state.
"""

from collections.abc import Mapping
from itertools import islice

from cairn.cluster.shard import Shard
from cairn.protocol.names import StateKey
from cairn.rooms.auth_graph import AuthGraph
from cairn.rooms.event_store import EventStore
from cairn.rooms.history import Difference, StateHistory
from cairn.rooms.model import ChainLink, StateVersion
from cairn.rooms.resolution.fork import Fork
from cairn.rooms.resolution.resolver import Resolver

MAX_RESOLVERS = 3
MAX_VIEWS = 4
IDLE_ALLOWANCE = 16
"""A resolver is dropped once following the current state has cost more than a new one would."""
TICKS_PER_PAUSE = 16


class Resolvers:
    def __init__(
        self, shard: Shard, events: EventStore, graph: AuthGraph, history: StateHistory
    ) -> None:
        self.was_used = False
        self._shard = shard
        self._events = events
        self._graph = graph
        self._history = history
        self._resolvers: list[Resolver] = []
        self._views: list[Fork] = []
        self._ticks = 0

    def resolve(self, states: set[StateVersion]) -> StateVersion:
        """Name the resolution of several states, as changes from whatever is closest."""
        resolver = self._updated(states)
        if not resolver.result:
            return self._history.current
        if len(resolver.result) <= 2 * len(resolver.conflicted):
            return self._history.derive(self._history.current, resolver.result)
        fork = max(resolver.forks, key=lambda each: each.version)
        return self._history.derive(fork.version, resolver.changes_from(fork))

    def changes_to_current(
        self, states: set[StateVersion]
    ) -> tuple[dict[StateKey, int], list[StateVersion]]:
        """What makes the resolution current, and which of the states are equal to it."""
        if len(states) == 1:
            difference = self._history.difference(self._history.current, *states)
            return {key: new for key, (_, new) in difference.items()}, list(states)
        resolver = self._updated(states)
        equal = [fork.version for fork in resolver.forks if fork.values == resolver.result]
        return dict(resolver.result), equal

    def state_and_chain(self, state: StateVersion, after: int, limit: int) -> list[ChainLink]:
        view = self._view(state)

        def link(number: int, key: StateKey, count: int) -> ChainLink:
            in_state = self._history.get(state, key) == number
            return ChainLink(number, in_state, count > in_state)

        def reached(number: int) -> int:
            self._tick()
            return view.count(number)

        nodes = self._graph.nodes(after)
        links = (link(number, node.key, n) for number, node in nodes if (n := reached(number)))
        return list(islice(links, limit))

    def follow_current(self, difference: Difference, counts: Mapping[int, tuple[int, int]]) -> None:
        for view in self._views:
            view.follow_current(difference, counts)
        if self._resolvers:
            for resolver in self._resolvers:
                resolver.follow_current(difference, counts)
            self._resolvers = [
                each for each in self._resolvers if each.idle_changes <= each.size + IDLE_ALLOWANCE
            ]

    def note_cited(self, keys: list[StateKey]) -> None:
        for key in keys:
            for resolver in self._resolvers:
                resolver.subgraph.note_cited(key)

    def forget(self) -> None:
        self._resolvers, self._views = [], []

    def _updated(self, states: set[StateVersion]) -> Resolver:
        self.was_used = True
        distance, current = self._history.distance, self._history.current
        best, least = None, 0
        if self._resolvers:
            first = min(states, key=lambda state: distance(current, state))
            least = distance(current, first) + sum(distance(first, state) for state in states)
        for resolver in self._resolvers:
            if (cost := resolver.cost(states)) <= least:
                best, least = resolver, cost
        # It is out of the pool while it changes, so that a failed read cannot leave half of one.
        if best is None:
            best = Resolver(self._events, self._graph, self._history, self._tick)
        else:
            self._resolvers.remove(best)
        best.update(states)
        if len(self._resolvers) == MAX_RESOLVERS:
            self._resolvers.remove(min(self._resolvers, key=lambda each: each.size))
        self._resolvers.append(best)
        return best

    def _view(self, state: StateVersion) -> Fork:
        self.was_used = True
        for view in self._views:
            if view.version == state:
                return view
        view = Fork(self._graph, self._history)
        view.move(state, self._tick)
        self._views = [view, *self._views[: MAX_VIEWS - 1]]
        return view

    def _tick(self) -> None:
        self._ticks += 1
        if not self._ticks % TICKS_PER_PAUSE:
            self._shard.pause()
