"""One state, held as its difference from the room's current state."""

from collections.abc import Callable, Iterable, Mapping
from itertools import chain
from typing import TypeVar

from cairn.protocol.names import StateKey
from cairn.rooms.model import StateVersion
from cairn.rooms.store.auth_graph import AuthGraph
from cairn.rooms.store.history import Difference, StateHistory

K = TypeVar("K")


class Fork:
    def __init__(self, graph: AuthGraph, history: StateHistory) -> None:
        self.version = history.current
        self.values: dict[StateKey, int] = {}
        self.counts: dict[int, int] = {}
        """Auth chain counts (see `auth_graph`). Like `values`, only those that differ."""
        self.is_away = False
        """If so, it holds bystanders' later values in place of its own (see `bystanders`)."""
        self._graph = graph
        self._history = history

    def copy(self) -> "Fork":
        fork = Fork(self._graph, self._history)
        fork.version, fork.values, fork.counts = self.version, {**self.values}, {**self.counts}
        fork.is_away = self.is_away
        return fork

    def get(self, key: StateKey) -> int:
        number = self.values.get(key)
        return self._history.newest(key).number if number is None else number

    def count(self, number: int) -> int:
        count = self.counts.get(number)
        return self._graph.count(number) if count is None else count

    def move(self, version: StateVersion, tick: Callable[[], None]) -> None:
        self.apply(self._history.difference(self.version, version, tick), version, tick)

    def apply(
        self,
        difference: Difference,
        version: StateVersion,
        tick: Callable[[], None],
        uncited: Iterable[int] = (),
    ) -> list[int]:
        """Become another state. Gives what entered or left the auth chain."""
        history, graph = self._history, self._graph
        for key, (_, new) in difference.items():
            tick()
            note(self.values, key, new, history.newest(key).number)
        crossed = []
        swaps = chain(difference.values(), ((number, 0) for number in uncited))
        for number, (old, new) in graph.recount(swaps, self.count, tick).items():
            tick()
            note(self.counts, number, new, graph.count(number))
            if not (old and new):
                crossed.append(number)
        self.version = version
        return crossed

    def take_back(self, key: StateKey, value: int, later_events: list[int]) -> None:
        """Hold a bystander's own value. What the later events cite was never counted."""
        note(self.values, key, value, self._history.newest(key).number)
        for number in later_events:
            note(self.counts, number, 0, self._graph.count(number))

    def follow_current(self, difference: Difference, counts: Mapping[int, tuple[int, int]]) -> None:
        """Stay the same state while the current one changes."""
        rebase(self.values, difference)
        rebase(self.counts, counts)
        if not self.values and not self.is_away:
            self.version = self._history.current


def note(overlay: dict[K, int], key: K, value: int, underneath: int) -> None:
    if value == underneath:
        overlay.pop(key, None)
    else:
        overlay[key] = value


def rebase(overlay: dict[K, int], changes: Mapping[K, tuple[int, int]]) -> None:
    for key, (old, new) in changes.items():
        note(overlay, key, overlay.get(key, old), new)
