"""Reading what the trunk did to its members between two versions, in bulk and keeping little.

A member's events are *regular* if no other key cites them, and each is a join, leave, kick or ban
that cites the one before, is younger than it, and cites power levels that descend from its.
Every resolution then takes them in that order. What is kept of an event is only its *form*.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from typing import NamedTuple, cast

from msgspec import Struct

from cairn.protocol.names import MEMBER
from cairn.rooms.model import StateVersion
from cairn.rooms.store.auth_graph import AuthGraph, Node
from cairn.rooms.store.history import StateHistory

WINDOW = 1024
"""Nodes are read this many numbers at a time, newest first, so each sealed block is read once."""
MAX_SHAPES = 512
UNREAD = "unread"


class Form(NamedTuple):
    """All that authorisation can tell of an event, apart from who the member is."""

    membership: str | None
    is_plain: bool
    cited: tuple[int, ...]
    """Under other keys."""
    before: str | None
    """The membership that it replaces, or `UNREAD`."""


class Lineage(Struct, gc=False):
    """One member's events, as far back as they have been read."""

    newest: int
    forked: int
    """The value at the older version, or 0."""
    forms: int = 0
    """A bit for each."""
    later: tuple[int, ...] = ()
    """The form of each event after `forked`."""
    unread: int = 0
    """The event to read next, or 0."""
    has_met: bool = False
    """Whether the reading has got back to `forked`."""
    user: str = ""
    # Of the event that was read last. Keeping its node would give the collector much to walk.
    origin_server_ts: int = 0
    power_levels: int = 0
    shape: "_Shape | None" = None


class _Shape(Struct, gc=False):
    """A form, but for what is not known until the event before it is read."""

    membership: str | None
    is_plain: bool
    cited: tuple[int, ...]
    places: dict[str | None, int]
    """Of the forms, by `before`."""


def net_changes(
    history: StateHistory, old: StateVersion, new: StateVersion, tick: Callable[[], None]
) -> tuple[dict[int, int], list[int]]:
    """Each new value with the one that it replaces, and the values that nothing replaces."""
    replaced: dict[int, int] = {}
    removed = []
    for _, numbers in history.changes(old, new):
        tick()
        for before, after in zip(numbers[::2], numbers[1::2], strict=True):
            first = replaced.pop(before, before)
            if not after and first:
                removed.append(first)
            elif after != first:
                replaced[after] = first
    return replaced, removed


class Lineages:
    def __init__(self, graph: AuthGraph, tick: Callable[[], None]) -> None:
        self.forms: list[Form] = []
        self.servers: list[str] = []
        """For each form, that of a member who has it."""
        self._graph = graph
        self._tick = tick
        self._shapes: dict[tuple[str | None, bool, tuple[int, ...]], _Shape] = {}
        self._shared: set[int] = set()
        """Events that are known to be cited under other keys."""
        self._descends = cache(self._levels_descend)

    def regular(self, pairs: Iterable[tuple[int, int]], is_whole: bool) -> Iterator[Lineage]:
        """The members who are, from a newest event back to a forked one, or else to their first."""
        windows: defaultdict[int, list[Lineage]] = defaultdict(list)
        for newest, forked in pairs:
            self._tick()
            windows[newest // WINDOW].append(Lineage(newest, forked, unread=newest))
        for window in range(max(windows, default=-1), -1, -1):
            if waiting := windows[window]:
                node_of = self._graph.window(window * WINDOW, (window + 1) * WINDOW)
            while waiting:
                self._tick()
                lineage = waiting.pop()
                if not self._take(lineage, node_of(lineage.unread)):
                    continue
                goes_on = is_whole if lineage.has_met else lineage.unread >= lineage.forked
                if lineage.unread and goes_on:
                    windows[lineage.unread // WINDOW].append(lineage)
                elif lineage.has_met or not lineage.forked:
                    self._add_form(lineage, UNREAD if lineage.unread else None)
                    yield lineage
            del windows[window]

    def _take(self, lineage: Lineage, node: Node) -> bool:
        """False if the event is irregular."""
        (kind, user), levels = node.key, node.power_levels
        if lineage.shape is None:
            lineage.user = user
            if kind != MEMBER or self._graph.is_cited_across(node.key):
                return False
        elif (
            user == lineage.user
            and kind == MEMBER
            and node.origin_server_ts < lineage.origin_server_ts
            and (levels == lineage.power_levels or self._descends(lineage.power_levels, levels))
        ):
            self._add_form(lineage, node.membership)
        else:
            return False
        auth = node.auth
        cited = tuple(filter(self._shared.__contains__, auth))
        shape = self._shapes.get((node.membership, node.is_plain, cited))
        if (shape is None or len(auth) - len(cited) > 1) and not (shape := self._learn(node)):
            return False
        lineage.shape = shape
        lineage.origin_server_ts, lineage.power_levels = node.origin_server_ts, levels
        lineage.has_met |= lineage.unread == lineage.forked
        # If the one that is left is under another key after all, reading it will show that.
        lineage.unread = sum(auth) - sum(shape.cited)
        return True

    def _learn(self, node: Node) -> _Shape | None:
        """None unless it can be judged without its body (see `outline_of`)."""
        if not node.power_levels or not (node.is_plain or node.membership in ("ban", "leave")):
            return None
        keys = {each: self._graph.node(each).key for each in node.auth}
        cited = tuple(each for each in node.auth if keys[each] != node.key)
        senders = sum(keys[each][0] == MEMBER for each in cited)
        if senders != (0 if node.is_plain else 1) or len(self._shapes) >= MAX_SHAPES:
            return None
        self._shared.update(cited)
        shape = _Shape(node.membership, node.is_plain, cited, {})
        return self._shapes.setdefault((node.membership, node.is_plain, cited), shape)

    def _add_form(self, lineage: Lineage, before: str | None) -> None:
        shape = cast(_Shape, lineage.shape)
        if (place := shape.places.get(before)) is None:
            place = shape.places[before] = len(self.forms)
            self.forms.append(Form(shape.membership, shape.is_plain, shape.cited, before))
            self.servers.append(lineage.user.partition(":")[2])
        lineage.forms |= 1 << place
        if not lineage.has_met:
            lineage.later += (place,)

    def _levels_descend(self, levels: int, ancestor: int) -> bool:
        while levels > ancestor:
            self._tick()
            levels = self._graph.node(levels).power_levels
        return levels == ancestor
