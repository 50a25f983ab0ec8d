"""A state of the past as readers must see it: as stored, with late-verified events laid over it.

Reading stores nothing. For what is stored when an event is built on one, see `amended_states`.
"""

from array import array
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from functools import partial
from typing import Self

from msgspec import Struct

from cairn.cluster.shard.tables import parts_of
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER, StateKey
from cairn.protocol.power import LenientLevels, PowerLevels
from cairn.rooms.model import Entry, StateVersion
from cairn.rooms.past import edges
from cairn.rooms.past.amended_states import RESTORED, Restored, follows, was_stored_without
from cairn.rooms.past.ancestry import descends
from cairn.rooms.store.record import DISPLACED, PLACED, Record
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

_NUMBER_BITS, _HASH_BITS = 40, 24

_indexes: Cache[tuple[int, int], Sequence[int]] = Cache(
    MemoryClass("keys of restored events", 4 * MIB), lambda _, index: 200 + 8 * len(index)
)


class PastState(Struct, array_like=True, frozen=True, gc=False):
    version: StateVersion
    event: int = 0
    """The number of the event at which the room had it. Zero if it is right as it was stored."""
    was_current: bool = False
    """It was the room's state once that event was in, rather than the event's own."""

    @classmethod
    def at_event(cls, room: StoredRoom, version: StateVersion, number: int) -> Self:
        """For the state before or after an event."""
        record = room.events.record(number) if room.head.restorations else None
        if record and (number <= room.head.restored_through or record.flags & DISPLACED):
            return cls(version, number)
        return cls(version)

    @classmethod
    def at_position(cls, room: StoredRoom, version: StateVersion, position: int) -> Self:
        """For what was current at a position of the shard."""
        if room.head.restorations and version != room.current:
            number = room.events.last_at_position(position)
            if number <= room.head.restored_through:
                return cls(version, number, was_current=True)
        return cls(version)

    def number(self, room: StoredRoom, key: StateKey) -> int:
        """That of the event under a key, or 0."""
        held = room.state_number(key, self.version)
        return self._amended(room, held, _restored_under(room, key)) if self.event else held

    def membership(self, room: StoredRoom, user_id: str) -> str | None:
        key = MEMBER, user_id
        return room.history.membership(key, self.number(room, key))

    def amendments(self, room: StoredRoom) -> dict[StateKey, tuple[int, int]]:
        """Under each key that is wrong in `version`, what it has and should have. Pauses."""
        found = {}
        for key, numbers in restored_keys(room).items() if self.event else ():
            held = room.state_number(key, self.version)
            if (true := self._amended(room, held, numbers)) != held:
                found[key] = held, true
            room.shard.pause()
        return found

    def _amended(self, room: StoredRoom, held: int, numbers: Iterable[int]) -> int:
        lacked = [n for n in numbers if n != held and self._lacks(room, held, n)]
        if len(lacked) > 1:
            return max(lacked, key=lambda number: room.event(number).depth)
        return lacked[0] if lacked else held

    def _lacks(self, room: StoredRoom, held: int, number: int) -> bool:
        if (restored := RESTORED.get(room.shard, room.room_id, number)) is None:
            return False
        is_untouched = held in (0, restored.stand_in)
        if self.was_current:
            return is_untouched and follows(room, self.event, self.version, restored)
        if (record := room.events.record(self.event)) is None:
            return False
        if is_untouched and was_stored_without(room, record, number, restored):
            return True
        return _was_fetched_past(room, record, held, number, restored)


def restored_keys(room: StoredRoom) -> dict[StateKey, list[int]]:
    """Every key under which a stored state may be wrong, with its restored events. Pauses."""
    keys: dict[StateKey, list[int]] = {}
    for entry in _index(room) if room.head.restorations else ():
        number = entry % (1 << _NUMBER_BITS)
        keys.setdefault(room.graph.node(number).key, []).append(number)
        room.shard.pause()
    return keys


def levels_before(room: StoredRoom, entry: Entry) -> PowerLevels:
    """The current ones, for an outlier."""
    if entry.state_before is None:
        return room.power_levels()
    state = PastState.at_event(room, entry.state_before, entry.number)

    def event_under(key: StateKey) -> Event | None:
        return room.event(number) if (number := state.number(room, key)) else None

    return LenientLevels.of(room.version, event_under)


def _was_fetched_past(
    room: StoredRoom, record: Record, held: int, number: int, restored: Restored
) -> bool:
    """Whether the event lies in a gap, between the restored one and the state that named that.

    Both are ancestors of one event, so on one line their depths tell their order. Depth is believed
    only within such a gap, or a false one could change the history visibility of all older history.
    """
    if not record.flags & DISPLACED or (entry := room.entry(record.number)) is None:
        return False
    slot = int.from_bytes((entry.cursor or b"")[:NUMBER_BYTES])
    if not (slot == restored.slot if restored.slot else slot > restored.last_number):
        return False
    own = room.event(number)
    is_between = own.depth < entry.event.depth and (not held or room.event(held).depth < own.depth)
    return is_between and descends(
        room, entry.event, own, partial(_is_behind, room, number, restored)
    )


def _is_behind(room: StoredRoom, number: int, restored: Restored, end_id: str) -> bool:
    """Whether a restored event belongs in the state after one that is missing or compacted."""
    own, record = room.event(number), room.events.find(end_id)
    if record and record.flags & (PLACED | DISPLACED) == PLACED:
        is_held = room.state_number(own.key, record.after) == number
        return is_held or was_stored_without(room, record, number, restored)
    # Our join has no edge, as its state had the event. A gap of format 5 has none at first.
    edge = edges.edge_at(room, end_id)
    return not (edge and edge.omissions) or edges.was_left_out(room, edge.omissions, own.event_id)


def _restored_under(room: StoredRoom, key: StateKey) -> list[int]:
    index, low = _index(room), _hashed(key)
    entries = index[bisect_left(index, low) : bisect_left(index, low + (1 << _NUMBER_BITS))]
    return [entry - low for entry in entries if room.graph.node(entry - low).key == key]


def _index(room: StoredRoom) -> Sequence[int]:
    """The restored events' numbers, each behind a hash of its key, in order. Pauses."""
    if (index := _indexes.get(place := (room.history.owner, room.head.restorations))) is None:
        entries = []
        for row_key, _ in RESTORED.under(room.shard, room.room_id):
            number = parts_of(row_key, int)[0]
            entries.append(_hashed(room.graph.node(number).key) + number)
            room.shard.pause()
        index = _indexes[place] = array("Q", sorted(entries))
    return index


def _hashed(key: StateKey) -> int:
    return hash(key) % (1 << _HASH_BITS) << _NUMBER_BITS
