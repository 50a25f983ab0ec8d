"""Whole auth chains, for peers that ask for a state. Each is read a page at a time.

Chain counts are held relative to the current state, so reading them takes the room's lock. To keep
live events flowing, readers hold it only briefly, and only one of them at a time waits for it.
"""

from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from itertools import islice

from cairn.cluster.shard.shard import Shard
from cairn.protocol.names import StateKey
from cairn.rooms.model import ChainLink, StateVersion
from cairn.rooms.resolution.fork import Fork
from cairn.rooms.store.auth_graph import USUAL_COUNT, AuthGraph
from cairn.rooms.store.history import Difference, StateHistory

MAX_VIEWS = 4
STRIDE = 256
"""How many versions a view moves, or events a page grows, in one turn with the lock."""

_Locking = Callable[[], AbstractContextManager[None]]


class Chains:
    def __init__(self, shard: Shard, graph: AuthGraph, history: StateHistory) -> None:
        self._shard = shard
        self._graph = graph
        self._history = history
        self._views: list[Fork] = []
        self._was_used = False

    def page(
        self, state: StateVersion, after: int, limit: int, locked: _Locking
    ) -> list[ChainLink]:
        links: list[ChainLink] = []
        nodes = self._graph.keys(after)
        while len(links) < limit and (batch := list(islice(nodes, STRIDE))):
            with self._shard.lock(self):
                view = self._view(state, locked)
                with locked():
                    links += self._links(view, batch)
            self._shard.pause()
        return links[:limit]

    def follow_current(self, difference: Difference, counts: Mapping[int, tuple[int, int]]) -> None:
        for view in self._views:
            view.follow_current(difference, counts)

    def forget_if_idle(self) -> None:
        if not self._was_used and self._views:
            with self._shard.lock(self):
                self._views = []
        self._was_used = False

    def _links(self, view: Fork, nodes: list[tuple[int, StateKey]]) -> list[ChainLink]:
        """It goes past the caches, which a whole room would only empty."""
        links, counts = [], self._graph.unusual_counts(nodes[0][0], nodes[-1][0])
        for number, key in nodes:
            if count := view.counts.get(number, counts.get(number, USUAL_COUNT)):
                current, event_id = self._history.newest_name(key)
                in_state = view.values.get(key, current) == number
                known_id = event_id if current == number else ""
                links.append(ChainLink(number, in_state, count > in_state, known_id))
        return links

    def _view(self, state: StateVersion, locked: _Locking) -> Fork:
        history, self._was_used = self._history, True
        for view in self._views:
            if view.version == state:
                return view
        with locked():
            starts = [Fork(self._graph, history), *self._views]
            view = min(starts, key=lambda each: history.distance(each.version, state)).copy()
            self._views = [view, *self._views[: MAX_VIEWS - 1]]
            # Kept here, as a view that equals the current state takes on that one's version.
            reached = view.version
        while reached != state:
            with locked():
                reached = history.towards(reached, state, STRIDE)
                # Out of the list while it moves, so that a failed read cannot leave half of one.
                self._views.remove(view)
                view.move(reached, self._shard.pause)
                self._views.insert(0, view)
        return view
