"""Any number of states, held as just what resolution needs of them.

That is the values that each key has in some state, and the events that are in some auth chains but
not in all. One fork finds both by visiting each state. A fork for each would take memory that grows
with the square of their number.
"""

from collections.abc import Callable

from cairn.protocol.names import StateKey
from cairn.rooms.model import StateVersion
from cairn.rooms.resolution.fork import Fork
from cairn.rooms.store.history import StateHistory


class Crowd:
    def __init__(self, history: StateHistory, tick: Callable[[], None]) -> None:
        self.states: set[StateVersion] = set()
        self.tour: list[Fork] = []
        """A fork that is at one of the states, if there are any."""
        self.values: dict[StateKey, set[int]] = {}
        """For the keys on which the states differ."""
        self.auth_difference: set[int] = set()
        self._history = history
        self._tick = tick

    def become(
        self, states: set[StateVersion], other: Fork, rest: StateVersion
    ) -> tuple[set[StateKey], set[int]]:
        """Gives the keys and the auth events for which anything may have changed.

        A tour begins as a copy of `other`, and ends at `rest`, which is a state that stays.
        """
        keys, crossed = set[StateKey](), set[int]()

        def visit(version: StateVersion) -> None:
            [fork] = self.tour
            difference = self._history.difference(fork.version, version, self._tick)
            keys.update(difference)
            crossed.update(events := fork.apply(difference, version, self._tick))
            if self.states:
                self.auth_difference.update(events)
                for key, values in difference.items():
                    self.values.setdefault(key, set()).update(values)

        if not self.states <= states:  # A summary cannot tell what one state had added.
            keys.update(self.values)
            crossed.update(self.auth_difference)
            self.states, self.values, self.auth_difference = set(), {}, set()
        if states and not self.tour:
            self.tour = [other.copy()]
        for version in sorted(states - self.states):
            visit(version)
            self.states.add(version)
        if self.tour and not states:
            visit(rest)
            self.tour = []
        return keys, crossed
