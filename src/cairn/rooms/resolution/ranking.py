"""Ranks that sort the full conflicted set into the specification's order, and seldom change.

Power events go in the topological order that always takes the least ready event. That order has a
closed form: take the rank of the parent that goes last, drop its trailing elements that are less
than the event's own priority, and append that priority. So a new event moves no other.

The rest go by where their power levels meet the mainline. An event is numbered after all that it
cites, so the meeting points sort by number. A rank holds only its meeting point's *tier* among
those in use, counted from the oldest, which a longer mainline leaves as it is.
"""

import heapq
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from cairn.protocol.names import MEMBER
from cairn.protocol.resolution import EventSource, power_rank
from cairn.rooms.resolution.edges import Citers
from cairn.rooms.resolution.replay import Rank, Replay
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.event_store import EventStore


class LazyId:
    """Sorts as an event's ID, which is read only if it has a tie to break. One for each event."""

    __slots__ = ("_events", "_number", "_text")

    def __init__(self, events: EventStore, number: int) -> None:
        self._events, self._number, self._text = events, number, ""

    def __lt__(self, other: "LazyId") -> bool:
        return self.text() < other.text()

    def text(self) -> str:
        self._text = self._text or self._events.event_id(self._number)
        return self._text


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
        self._citers = Citers()
        self._woken: list[int] = []

    def toggle_root(self, cited: int, citer: int) -> None:
        """Note or forget a citation by bystanders. Only their power events cite anything else."""
        if self._citers.toggle(cited, citer):
            self._woken.append(cited)

    def update(self, changed: Iterable[int], full_set: set[int]) -> set[int]:
        """Follow changes to the full set. Gives the events that entered or left this order."""
        heap, turned = sorted(-number for number in (*changed, *self._woken)), set()
        self._woken = []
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
                if self._citers.toggle(cited, number):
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
            for citer in self._citers.of(number):
                if citer > 0:
                    heapq.heappush(heap, citer)

    def _rank(self, number: int) -> Rank:
        known = self.ranks[number]
        priority = known[-1] if known else self._priority(number)
        auth = self._graph.node(number).auth
        parent = max((self.ranks.get(cited, ()) for cited in auth), default=())
        return (0, *(element for element in parent[1:] if element > priority), priority)

    def _priority(self, number: int) -> Rank:
        events, node = self._events, self._graph.node(number)
        event = self._replay.subject(number)
        keys = {cited: self._graph.node(cited).key for cited in node.auth}
        settings = tuple(events.event(n).event_id for n, key in keys.items() if key[0] != MEMBER)
        level = power_rank(self._source, replace(event, auth_events=settings))[0]
        return level, node.origin_server_ts, LazyId(events, number)


class MainlineOrder:
    def __init__(
        self, events: EventStore, graph: AuthGraph, replay: Replay, tick: Callable[[], None]
    ) -> None:
        self._events = events
        self._graph = graph
        self._replay = replay
        self._tick = tick
        self._groups = Citers()
        """The events, by the power levels that they cite."""
        self._tiers: dict[int, int] = {}
        self._top = self._unread = 0
        self._meetings: dict[int, int] = {0: 0}
        self._mainline: set[int] = set()

    def __contains__(self, number: int) -> bool:
        return number in self._groups.of(self._graph.node(number).power_levels)

    def add(self, number: int) -> None:
        node = self._graph.node(number)
        if node.power_levels not in self._groups:
            self._assign_tiers(node.power_levels)
        self._groups.toggle(node.power_levels, number)
        tier = self._tiers[node.power_levels]
        self._replay.put(number, (1, tier, node.origin_server_ts, LazyId(self._events, number)))

    def discard(self, number: int) -> None:
        """The caller takes it out of the replay, unless it has a new rank there."""
        self._groups.toggle(self._graph.node(number).power_levels, number)

    def set_top(self, power_levels: int) -> None:
        if power_levels != self._top:
            self._top = self._unread = power_levels
            self._meetings, self._mainline = {0: 0}, set()
            self._assign_tiers()

    def _assign_tiers(self, *joining: int) -> None:
        meetings = {levels: self._meeting(levels) for levels in (*self._groups, *joining)}
        order = {meeting: tier for tier, meeting in enumerate(sorted(set(meetings.values())))}
        before, self._tiers = self._tiers, {levels: order[at] for levels, at in meetings.items()}
        for levels, group in self._groups.items():
            if (tier := self._tiers[levels]) != before[levels]:
                for number in group:
                    self._tick()
                    self._replay.put(number, (1, tier, *self._replay.steps[number].rank[2:]))

    def _meeting(self, levels: int) -> int:
        self._tick()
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
