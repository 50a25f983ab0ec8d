"""Reading what the trunk did to its members between two versions, in bulk and keeping little.

A member's events are *regular* if no other key cites them, and each is a join, leave, kick or ban
that cites the one before, is younger than it, and cites power levels that descend from its.
Every resolution then takes them in that order. What is kept of an event is only its *form*.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from typing import NamedTuple

from msgspec import Struct

from cairn.protocol.names import MEMBER
from cairn.rooms.auth_graph import AuthGraph, Node
from cairn.rooms.history import StateHistory
from cairn.rooms.model import StateVersion

WINDOW = 1024
"""Nodes are read this many numbers at a time, newest first, so each sealed block is read once."""
MAX_FORMS = 1024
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
    last_read: Node | None = None
    cited: tuple[int, ...] = ()
    """By that event, whose form is not known until the one before it is read."""
    has_met: bool = False
    """Whether the reading has got back to `forked`."""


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
        self._places: dict[tuple[object, ...], int] = {}
        self._shared: set[int] = set()
        """Events that are known to be cited under other keys."""
        self._descends = cache(self._levels_descend)

    def regular(
        self, pairs: Iterable[tuple[int, int]], is_whole: bool
    ) -> Iterator[tuple[str, Lineage]]:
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
                node = node_of((lineage := waiting.pop()).unread)
                if not self._take(lineage, node):
                    continue
                goes_on = is_whole if lineage.has_met else lineage.unread >= lineage.forked
                if lineage.unread and goes_on:
                    windows[lineage.unread // WINDOW].append(lineage)
                elif (lineage.has_met or not lineage.forked) and self._add_form(
                    lineage, node, UNREAD if lineage.unread else None
                ):
                    yield node.key[1], lineage
            del windows[window]

    def _take(self, lineage: Lineage, node: Node) -> bool:
        """False if the event is irregular."""
        if (following := lineage.last_read) is None:
            if node.key[0] != MEMBER or self._graph.is_cited_across(node.key):
                return False
        elif not (
            node.key == following.key
            and node.origin_server_ts < following.origin_server_ts
            and self._descends(following.power_levels, node.power_levels)
            and self._add_form(lineage, following, node.membership)
        ):
            return False
        auth, shared = node.auth, self._shared
        cited = tuple(filter(shared.__contains__, auth))
        if len(auth) - len(cited) > 1 or node.power_levels not in cited:
            shared.update(each for each in auth if self._graph.node(each).key != node.key)
            cited = tuple(filter(shared.__contains__, auth))
        lineage.has_met |= lineage.unread == lineage.forked
        # If the one that is left is under another key after all, reading it will show that.
        lineage.unread, lineage.last_read, lineage.cited = sum(auth) - sum(cited), node, cited
        return True

    def _add_form(self, lineage: Lineage, node: Node, before: str | None) -> bool:
        form = node.membership, node.is_plain, lineage.cited, before
        place = self._places.get(form)
        if place is None and (place := self._new_place(Form(*form), node)) is None:
            return False
        lineage.forms |= 1 << place
        if not lineage.has_met:
            lineage.later += (place,)
        return True

    def _new_place(self, form: Form, node: Node) -> int | None:
        """None unless it can be judged without its body (see `outline_of`)."""
        senders = sum(self._graph.node(cited).key[0] == MEMBER for cited in form.cited)
        is_removal = form.membership in ("ban", "leave") and senders == 1
        if not (node.power_levels and (form.is_plain or is_removal)) or len(self.forms) > MAX_FORMS:
            return None
        self._places[form] = len(self.forms)
        self.forms.append(form)
        self.servers.append(node.key[1].partition(":")[2])
        return self._places[form]

    def _levels_descend(self, levels: int, ancestor: int) -> bool:
        while levels > ancestor:
            self._tick()
            levels = self._graph.node(levels).power_levels
        return levels == ancestor
