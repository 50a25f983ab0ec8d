"""How much a room's floor has grown since we joined, and freezing a room that grows too much."""

from msgspec import Struct

from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room
from cairn.rooms.store.frozen import FrozenRooms, save_frozen
from cairn.rooms.store.head import Head

SMALL_FLOOR_BYTES = 16_000
ENVELOPE_BYTES = 700
"""About the JSON of an event besides its content."""
PACKED_ENVELOPE, PACKED_CONTENT = 0.15, 0.75
ANCHOR_BYTES = 20
MEMBER_BYTES = 200
"""The sealed bytes that would take as much disk as a member's rows in the current state."""


class Baseline(Struct, array_like=True):
    """What a room had when it was first measured, or when the operator last thawed it."""

    state_bytes: int
    events: int
    state_events: int
    members: int


class Measurement(Struct, frozen=True):
    """A room's state in sealed bytes: at its baseline, and when it was last measured."""

    old: Baseline
    old_size: int
    at: Baseline
    size: int
    row_bytes: int
    """The part of `size` that is not sealed."""


class Measurements(dict[str, Measurement]):
    """By room. `measuring` fills it."""

    def __init__(self, shard: Shard) -> None:
        super().__init__()


BASELINES = Records(170, "old floors of rooms", Baseline, Retention(Keep.FLOOR, "A row a room."))
NEARLY_FROZEN = Records(
    555, "nearly frozen rooms", bool, Retention(Keep.FLOOR, "Until the room is out of danger.")
)


def packed_size(json_bytes: int, events: int) -> int:
    """An estimate. Small events pack far better than large ones."""
    content = max(0, json_bytes - ENVELOPE_BYTES * events)
    return int(PACKED_ENVELOPE * (json_bytes - content) + PACKED_CONTENT * content)


def member_rows(head: Head) -> int:
    return sum(head.member_counts.values())


def rows_in_members(room: Room) -> int:
    """How many usual members would take as much as the room's unsealed rows."""
    if last := room.shard.local(Measurements).get(room.room_id):
        return last.row_bytes // MEMBER_BYTES + max(0, member_rows(room.head) - last.at.members)
    return member_rows(room.head)


def floor_size(room: Room) -> int:
    """As last measured, with a guess at what has come since."""
    head = room.head
    if last := room.shard.local(Measurements).get(room.room_id):
        state = last.size + _state_since(head, last.at)
    else:
        old = BASELINES.get(room.shard, room.room_id) or baseline_of(head)
        state = guessed_size(old) + _state_since(head, old)
    return state + ANCHOR_BYTES * (head.last - head.horizon)


def floor_growth(room: Room) -> int:
    """All that the room has gained since its baseline, however slowly. It may write.

    What a room has when it is first measured, as after our join, is no growth.
    """
    head = room.head
    if (old := BASELINES.get(room.shard, room.room_id)) is None:
        is_arriving = head.importing or is_importing(room.shard)
        if not is_arriving and floor_size(room) >= SMALL_FLOOR_BYTES:
            _accept_floor(room)
        return 0
    if (last := room.shard.local(Measurements).get(room.room_id)) and last.old == old:
        state = max(0, last.size - last.old_size) + _state_since(head, last.at)
    else:
        state = _state_since(head, old)
    return state + ANCHOR_BYTES * (head.last - max(old.events, head.horizon))


def begin_counting(room: Room) -> None:
    """For one who cannot wait for the governor to measure the room."""
    if BASELINES.get(room.shard, room.room_id) is None:
        _accept_floor(room)


def state_growth(room: Room) -> int:
    """The growth without the anchors, which expire."""
    old = BASELINES.get(room.shard, room.room_id)
    return _state_since(room.head, old) if old else 0


def _state_since(head: Head, old: Baseline) -> int:
    return guessed_growth(old, baseline_of(head))


def guessed_size(old: Baseline) -> int:
    """Of the events before a baseline, it may not be known how many were state."""
    return packed_size(old.state_bytes, old.events) + MEMBER_BYTES * old.members


def guessed_growth(old: Baseline, new: Baseline) -> int:
    state = packed_size(new.state_bytes - old.state_bytes, new.state_events - old.state_events)
    return state + MEMBER_BYTES * max(0, new.members - old.members)


def baseline_of(head: Head) -> Baseline:
    return Baseline(head.state_bytes, head.last, head.state_events, member_rows(head))


def _accept_floor(room: Room) -> None:
    BASELINES.put(room.shard, room.room_id, value=baseline_of(room.head))


@operation("compaction.floor_bytes")
def floor_bytes(shard: Shard, room_id: str) -> int:
    room = open_room(shard, room_id)
    return floor_size(room) if room else 0


@command("compaction.set_frozen")
def set_frozen(shard: Shard, room_id: str, frozen: bool) -> None:
    save_frozen(shard, room_id, frozen)


@command("compaction.thaw")
def thaw(shard: Shard, room_id: str) -> None:
    """The operator accepts the room's floor as it is, so all rooms now pay for it."""
    _accept_floor(require_room(shard, room_id))
    save_frozen(shard, room_id, False)
    NEARLY_FROZEN.delete(shard, room_id)


@operation("compaction.frozen_rooms")
def frozen_rooms(shard: Shard, index: int) -> list[str]:
    return sorted(shard.local(FrozenRooms))


@operation("compaction.set_nearly_frozen")
def set_nearly_frozen(shard: Shard, room_id: str, is_near: bool) -> None:
    if is_near:
        NEARLY_FROZEN.put(shard, room_id, value=True)
    else:
        NEARLY_FROZEN.delete(shard, room_id)


@operation("compaction.nearly_frozen_rooms")
def nearly_frozen_rooms(shard: Shard, index: int) -> list[str]:
    return [parts_of(key, str)[0] for key, _ in NEARLY_FROZEN.table.under(shard)]
