"""One state, held as its difference from the room's current state."""

from collections.abc import Callable, Mapping
from typing import TypeVar

from cairn.protocol.names import StateKey
from cairn.rooms.auth_graph import AuthGraph
from cairn.rooms.history import Difference, StateHistory
from cairn.rooms.model import StateVersion

K = TypeVar("K")


class Fork:
    def __init__(self, graph: AuthGraph, history: StateHistory) -> None:
        self.version = history.current
        self.values: dict[StateKey, int] = {}
        self.counts: dict[int, int] = {}
        """Auth chain counts (see `auth_graph`). Like `values`, only those that differ."""
        self._graph = graph
        self._history = history

    def copy(self) -> "Fork":
        fork = Fork(self._graph, self._history)
        fork.version, fork.values, fork.counts = self.version, {**self.values}, {**self.counts}
        return fork

    def get(self, key: StateKey) -> int:
        number = self.values.get(key)
        return self._history.newest(key).number if number is None else number

    def count(self, number: int) -> int:
        count = self.counts.get(number)
        return self._graph.count(number) if count is None else count

    def move(self, version: StateVersion, tick: Callable[[], None]) -> tuple[Difference, list[int]]:
        """Become another state. Gives what changed, and what entered or left the auth chain."""
        history, graph = self._history, self._graph
        difference = history.difference(self.version, version, tick)
        for key, (_, new) in difference.items():
            tick()
            note(self.values, key, new, history.newest(key).number)
        crossed = []
        for number, (old, new) in graph.recount(difference.values(), self.count, tick).items():
            tick()
            note(self.counts, number, new, graph.count(number))
            if not (old and new):
                crossed.append(number)
        self.version = version
        return difference, crossed

    def follow_current(self, difference: Difference, counts: Mapping[int, tuple[int, int]]) -> None:
        """Stay the same state while the current one changes."""
        rebase(self.values, difference)
        rebase(self.counts, counts)
        if not self.values:
            self.version = self._history.current


def note(overlay: dict[K, int], key: K, value: int, underneath: int) -> None:
    if value == underneath:
        overlay.pop(key, None)
    else:
        overlay[key] = value


def rebase(overlay: dict[K, int], changes: Mapping[K, tuple[int, int]]) -> None:
    for key, (old, new) in changes.items():
        note(overlay, key, overlay.get(key, old), new)
