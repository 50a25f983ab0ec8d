"""How much of a room's floor is new, and freezing a room that grows too fast."""

from msgspec import Struct

from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room
from cairn.rooms.store.frozen import FrozenRooms, is_frozen, save_frozen
from cairn.rooms.store.head import Head

HALF_LIFE_DAYS = 30
"""Of new floor, after which it counts as the room's size and no longer as its growth."""
SMALL_FLOOR_BYTES = 16_000
ENVELOPE_BYTES = 700
"""About the JSON of an event besides its content."""
PACKED_ENVELOPE, PACKED_CONTENT = 0.15, 0.75
ANCHOR_BYTES = 20
MEMBER_BYTES = 200
"""The sealed bytes that would take as much disk as a member's rows in the current state."""


class Baseline(Struct, array_like=True):
    """The part of a room that is not new."""

    state_bytes: int
    events: int
    at_ms: int
    members: int = 0


BASELINES = Records(170, "old floors of rooms", Baseline, Retention(Keep.FLOOR, "A row a room."))


def packed_size(json_bytes: int, events: int) -> int:
    """An estimate. Small events pack far better than large ones."""
    content = max(0, json_bytes - ENVELOPE_BYTES * events)
    return int(PACKED_ENVELOPE * (json_bytes - content) + PACKED_CONTENT * content)


def member_rows(head: Head) -> int:
    return sum(head.member_counts.values())


def floor_size(head: Head, since: Baseline | None = None) -> int:
    old = since or Baseline(0, 0, 0)
    events, members = head.last - old.events, max(0, member_rows(head) - old.members)
    state = packed_size(head.state_bytes - old.state_bytes, events)
    return state + ANCHOR_BYTES * events + MEMBER_BYTES * members


def floor_growth(room: Room) -> int:
    """What a room has when it is first measured, as after our join, is no growth. It may write."""
    shard, head, now_ms = room.shard, room.head, aged_ms(room.shard)
    if floor_size(head) < SMALL_FLOOR_BYTES:
        return 0
    old = BASELINES.get(shard, room.room_id)
    if old is None or head.importing or is_importing(shard):
        old = _accept_floor(room)
    elif (days := (now_ms - old.at_ms) // DAY_MS) > 0:
        aged = 0 if is_frozen(shard, room.room_id) else 1 - 0.5 ** (days / HALF_LIFE_DAYS)
        old.state_bytes += int(aged * (head.state_bytes - old.state_bytes))
        old.events += int(aged * (head.last - old.events))
        old.members += int(aged * (member_rows(head) - old.members))
        old.at_ms += days * DAY_MS
        BASELINES.put(shard, room.room_id, value=old)
    return floor_size(head, old)


def _accept_floor(room: Room) -> Baseline:
    head = room.head
    whole = Baseline(head.state_bytes, head.last, aged_ms(room.shard), member_rows(head))
    BASELINES.put(room.shard, room.room_id, value=whole)
    return whole


@operation("compaction.floor_bytes")
def floor_bytes(shard: Shard, room_id: str) -> int:
    room = open_room(shard, room_id)
    return floor_size(room.head) if room else 0


@command("compaction.set_frozen")
def set_frozen(shard: Shard, room_id: str, frozen: bool) -> None:
    save_frozen(shard, room_id, frozen)


@command("compaction.thaw")
def thaw(shard: Shard, room_id: str) -> None:
    """The operator accepts the room's floor as it is, so all rooms now pay for it."""
    _accept_floor(require_room(shard, room_id))
    save_frozen(shard, room_id, False)


@operation("compaction.frozen_rooms")
def frozen_rooms(shard: Shard, index: int) -> list[str]:
    return sorted(shard.local(FrozenRooms))
