"""Reading what the trunk did to its members between two versions, in bulk and keeping little.

A member's events are *regular* if no other key cites them, and each is a join, leave, kick or ban
that cites the one before, is younger than it, and cites power levels that descend from its.
Every resolution then takes them in that order. What is kept of an event is only its *form*.
"""

from collections.abc import Callable, Iterable
from functools import cache
from typing import cast

from msgspec import Struct

from cairn.protocol.names import MEMBER
from cairn.rooms.auth_graph import AuthGraph, Node
from cairn.rooms.history import StateHistory
from cairn.rooms.model import StateVersion

WINDOW = 1024
"""Nodes are read this many numbers at a time, newest first, so each sealed block is read once."""
MAX_FORMS = 1024
UNREAD = "unread"


class Form(Struct, frozen=True, gc=False):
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
    has_met: bool = False
    """Whether the reading has got back to `forked`."""
    last_read: Node | None = None
    cited: tuple[int, ...] = ()
    """By that event, whose form is not known until the one before it is read."""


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
        self._places: dict[Form, int] = {}
        self._shared: set[int] = set()
        """Events that are known to be cited under other keys."""
        self._descends = cache(self._levels_descend)

    def read(
        self, pairs: Iterable[tuple[int, int]], is_whole: bool, regular: Callable[[Lineage], None]
    ) -> None:
        """Report each that is regular from its newest event to its forked one, or to its first."""
        windows: dict[int, list[tuple[int, Lineage]]] = {}
        for newest, forked in pairs:
            self._tick()
            windows.setdefault(newest // WINDOW, []).append((newest, Lineage(newest, forked)))
        for window in range(max(windows, default=-1), -1, -1):
            if window not in windows:
                continue
            waiting = windows[window]
            node_of = self._graph.window(window * WINDOW, max(n for n, _ in waiting) + 1)
            while waiting:
                self._tick()
                number, lineage = waiting.pop()
                before = self._take(lineage, number, node_of(number))
                if before is None:
                    continue
                if before and (is_whole or not lineage.has_met):
                    windows.setdefault(before // WINDOW, []).append((before, lineage))
                elif (lineage.has_met or not lineage.forked) and self._add_form(
                    lineage, UNREAD if before else None
                ):
                    regular(lineage)
            del windows[window]

    def _take(self, lineage: Lineage, number: int, node: Node) -> int | None:
        """Gives the member's event before this one, 0 for none, or None if it is irregular."""
        if (following := lineage.last_read) is None:
            if node.key[0] != MEMBER or self._graph.is_cited_across(node.key):
                return None
        elif not (
            node.key == following.key
            and node.origin_server_ts < following.origin_server_ts
            and self._descends(following.power_levels, node.power_levels)
            and self._add_form(lineage, node.membership)
        ):
            return None
        shared = self._shared
        shared.add(node.power_levels)
        own = [cited for cited in node.auth if cited not in shared]
        if len(own) > 1:
            shared.update(cited for cited in own if self._graph.node(cited).key != node.key)
            own = [cited for cited in own if cited not in shared]
        # If the one that is left is under another key after all, reading it will show that.
        before = own[0] if own else 0
        lineage.last_read, lineage.cited = node, tuple([n for n in node.auth if n != before])
        lineage.has_met |= number == lineage.forked
        return before

    def _add_form(self, lineage: Lineage, before: str | None) -> bool:
        node = cast(Node, lineage.last_read)
        form = Form(node.membership, node.is_plain, lineage.cited, before)
        place = self._places.get(form)
        if place is None and (place := self._new_place(form, node)) is None:
            return False
        lineage.forms |= 1 << place
        if not lineage.has_met:
            lineage.later += (place,)
        return True

    def _new_place(self, form: Form, node: Node) -> int | None:
        """None unless it can be judged without its body (see `outline_of`)."""
        if len(self.forms) == MAX_FORMS or not node.power_levels:
            return None
        if not form.is_plain and not (
            form.membership in ("ban", "leave")
            and sum(self._graph.node(cited).key[0] == MEMBER for cited in form.cited) == 1
        ):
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
