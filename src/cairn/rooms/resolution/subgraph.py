"""The conflicted subgraph of resolution 2.1: the auth paths from one conflicted event to another.

We walk back from the conflicted events, but only through those that could descend from one. An
event can do so along its own key, if it is no older than that key's oldest conflicted event. Or
through another key, which must then be one that is cited across keys: the power levels, or a
moderator's membership. Ordinary members are not, so their long histories are never read.
"""

import heapq
from collections.abc import Callable, Iterable

from cairn.protocol.names import StateKey
from cairn.rooms.resolution.edges import Citers
from cairn.rooms.store.auth_graph import AuthGraph

_NEVER = 1 << 62


class Subgraph:
    def __init__(self, graph: AuthGraph, conflicted: set[int], tick: Callable[[], None]) -> None:
        self.members: set[int] = set()
        self._graph = graph
        self._conflicted = conflicted
        self._tick = tick
        self._floor = _NEVER
        """No event below it can descend from a conflicted one under another key."""
        self._sources: set[int] = set()
        """The conflicted events under keys that are cited across."""
        self._key_floors: dict[StateKey, int] = {}
        """These only fall. A floor that is too low costs time, and changes no answer."""
        self._cited_floor = _NEVER
        """Stands in for the events of keys that were first cited after they had a conflict."""
        self._walked: set[int] = set()
        self._citers = Citers()
        """Among the walked events."""
        self._beneath: dict[StateKey, set[int]] = {}
        """Events at which the walk stopped, and goes on if a floor falls."""
        self._woken: list[int] = []

    def note_cited(self, key: StateKey) -> None:
        self._cited_floor = min(self._cited_floor, self._key_floors.get(key, _NEVER))

    def toggle_root(self, cited: int, citer: int) -> None:
        """Note or forget a citation by conflicted events that are not walked."""
        if self._citers.toggle(cited, citer):
            self._woken.append(cited)

    def update(self, changed: Iterable[int], lowest: int) -> set[int]:
        """Given the events that became or ceased to be conflicted, gives the members that did.

        They are exact unless a cited event below `lowest` is conflicted, where the walk stops.
        """
        changed = sorted(changed)
        for number in changed:
            self._tick()
            if number not in self._conflicted:
                self._sources.discard(number)
                continue
            key = self._graph.node(number).key
            if number < self._key_floors.get(key, _NEVER):
                self._key_floors[key] = number
                self._woken += self._beneath.pop(key, ())
            if self._graph.is_cited_across(key):
                self._sources.add(number)
        before, self._floor = self._floor, max(lowest, min((self._cited_floor, *self._sources)))
        if self._floor < before:
            self._woken += (number for each in self._beneath.values() for number in each)
            self._beneath.clear()
        pending, self._woken = changed + self._woken, []
        return self._descend({*changed, *self._walk(pending)})

    def _walk(self, pending: list[int]) -> list[int]:
        """Newest first, so that each sealed block of the graph is read once."""
        turned, heap, last = [], sorted(-number for number in pending), 0
        while heap:
            if (number := -heapq.heappop(heap)) == last:
                continue
            self._tick()
            node = self._graph.node(last := number)
            is_wanted = number in self._conflicted or number in self._citers
            if is_wanted and number < min(self._floor, self._key_floors.get(node.key, _NEVER)):
                self._beneath.setdefault(node.key, set()).add(number)
            elif is_wanted != (number in self._walked):
                self._walked ^= {number}
                turned.append(number)
                for cited in node.auth:
                    if self._citers.toggle(cited, number):
                        heapq.heappush(heap, -cited)
        return turned

    def _descend(self, doubtful: set[int]) -> set[int]:
        heap, changed, last = sorted(doubtful), set(), 0
        while heap:
            self._tick()
            if (number := heapq.heappop(heap)) == last:
                continue
            last = number
            is_member = number in self._walked and (
                number in self._conflicted
                or not self.members.isdisjoint(self._graph.node(number).auth)
            )
            if is_member != (number in self.members):
                self.members ^= {number}
                changed.add(number)
                for citer in self._citers.of(number):
                    heapq.heappush(heap, citer)
        return changed
