"""The few current state events that every event in a room is judged and shown by."""

from collections.abc import Callable, Container
from typing import Any, Final, TypeVar

from msgspec import Struct

from cairn.protocol import names
from cairn.protocol.events import Event
from cairn.protocol.names import StateKey
from cairn.rooms.store.cache import new_owner
from cairn.rooms.store.event_store import EventStore
from cairn.rooms.store.history import StateHistory

T = TypeVar("T")

GROUND_KEYS: Final = frozenset(
    {
        names.CREATE_KEY,
        names.POWER_LEVELS_KEY,
        names.JOIN_RULES_KEY,
        names.SERVER_ACL_KEY,
        names.HISTORY_VISIBILITY_KEY,
        ("m.room.name", ""),
        ("m.room.avatar", ""),
        ("m.room.canonical_alias", ""),
    }
)


class Held(Struct, gc=False):
    number: int
    event: Event | None


class Ground(dict[StateKey, Held]):
    """Index it with one of `GROUND_KEYS`. A miss may suspend, and is current when it returns.

    Whatever changes one of those keys, or redacts an event, calls `forget` in the same step.
    """

    __slots__ = ("_derived", "_events", "_history", "era", "named")

    def __init__(self, events: EventStore, history: StateHistory) -> None:
        self._events = events
        self._history = history
        self.era = new_owner()
        """Stands for these events, as they are now, in the process's caches."""
        self.named: Container[object] | None = None
        """The users whom these events single out. Kept by `write.precedents`."""
        self._derived: dict[object, Any] = {}

    def derived(self, derive: Callable[["Ground"], T]) -> T:
        """A function of these events alone, worked out once. It must not give None."""
        while (value := self._derived.get(derive)) is None:
            era, value = self.era, derive(self)
            if era == self.era:
                self._derived[derive] = value
        found: T = value
        return found

    def forget(self) -> None:
        self.era, self.named, self._derived = new_owner(), None, {}
        self._events.held.clear()
        self.clear()

    def json_bytes(self) -> int:
        return sum(len(event.json) for event in self._events.held.values())

    def __missing__(self, key: StateKey) -> Held:
        while True:
            era, number = self.era, self._history.newest(key).number
            held = Held(number, self._events.event_of_type(key[0], number) if number else None)
            if era == self.era:
                self[key] = held
                if held.event is not None:
                    self._events.held[number] = held.event
                return held
