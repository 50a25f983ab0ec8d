"""Ranks that sort the full conflicted set into the specification's order, and seldom change.

Power events go in the topological order that always takes the least ready event. That order has a
closed form: take the rank of the parent that goes last, drop its trailing elements that are less
than the event's own priority, and append that priority. So a new event moves no other.

The rest go by where their power levels meet the mainline. An event is numbered after all that it
cites, so the meeting point's number can stand for its position, and survives a longer mainline.
"""

import heapq
from collections.abc import Callable, Iterable

from cairn.protocol.resolution import EventSource, power_rank
from cairn.rooms.auth_graph import AuthGraph
from cairn.rooms.event_store import EventStore
from cairn.rooms.resolution.replay import Rank, Replay
from cairn.rooms.resolution.subgraph import toggle


class PowerOrder:
    """The power events of the full set, and their ancestors by paths inside it."""

    def __init__(
        self, source: EventSource, events: EventStore, graph: AuthGraph, replay: Replay
    ) -> None:
        self.ranks: dict[int, Rank] = {}
        self._source = source
        self._events = events
        self._graph = graph
        self._replay = replay
        self._citers: dict[int, set[int]] = {}

    def update(self, changed: Iterable[int], full_set: set[int]) -> set[int]:
        """Follow changes to the full set. Gives the events that entered or left this order."""
        heap, turned = sorted(-number for number in changed), set()
        while heap:
            self._source.tick()
            node = self._graph.node(number := -heapq.heappop(heap))
            is_wanted = number in full_set and (node.is_power or number in self._citers)
            if is_wanted == (number in self.ranks):
                continue
            turned.add(number)
            if is_wanted:
                self.ranks[number] = ()
            else:
                del self.ranks[number]
                self._replay.remove(number)
            for cited in node.auth:
                if toggle(self._citers, cited, number):
                    heapq.heappush(heap, -cited)
        self._rerank(turned)
        return turned

    def _rerank(self, turned: set[int]) -> None:
        heap, last = sorted(turned), 0
        while heap:
            self._source.tick()
            if (number := heapq.heappop(heap)) == last:
                continue
            last = number
            if number in self.ranks:
                rank = self._rank(number)
                if rank == self.ranks[number]:
                    continue
                self.ranks[number] = rank
                self._replay.put(number, rank)
            for citer in self._citers.get(number, ()):
                heapq.heappush(heap, citer)

    def _rank(self, number: int) -> Rank:
        known = self.ranks[number]
        priority = known[-1] if known else power_rank(self._source, self._events.event(number))
        auth = self._graph.node(number).auth
        parent = max((self.ranks.get(cited, ()) for cited in auth), default=())
        return (0, *(element for element in parent[1:] if element > priority), priority)


class MainlineOrder:
    def __init__(
        self, events: EventStore, graph: AuthGraph, replay: Replay, tick: Callable[[], None]
    ) -> None:
        self._events = events
        self._graph = graph
        self._replay = replay
        self._tick = tick
        self._groups: dict[int, set[int]] = {}
        """The events, by the power levels that they cite."""
        self._top = self._unread = 0
        self._meetings: dict[int, int] = {0: 0}
        self._mainline: set[int] = set()

    def __contains__(self, number: int) -> bool:
        return number in self._groups.get(self._graph.node(number).power_levels, ())

    def add(self, number: int) -> None:
        levels, event = self._graph.node(number).power_levels, self._events.event(number)
        toggle(self._groups, levels, number)
        self._replay.put(number, (1, self._meeting(levels), event.origin_server_ts, event.event_id))

    def discard(self, number: int) -> None:
        """The caller takes it out of the replay, unless it has a new rank there."""
        toggle(self._groups, self._graph.node(number).power_levels, number)

    def set_top(self, power_levels: int) -> None:
        if power_levels == self._top:
            return
        before = self._meetings
        self._top = self._unread = power_levels
        self._meetings, self._mainline = {0: 0}, set()
        for levels, group in self._groups.items():
            if (meeting := self._meeting(levels)) != before[levels]:
                for number in group:
                    self._tick()
                    self._replay.put(number, (1, meeting, *self._replay.steps[number].rank[2:]))

    def _meeting(self, levels: int) -> int:
        branch = []
        while levels not in self._meetings:
            while self._unread >= levels:
                self._tick()
                self._mainline.add(self._unread)
                self._unread = self._graph.node(self._unread).power_levels
            if levels in self._mainline:
                self._meetings[levels] = levels
            else:
                branch.append(levels)
                levels = self._graph.node(levels).power_levels
        self._meetings.update(dict.fromkeys(branch, self._meetings[levels]))
        return self._meetings[levels]
