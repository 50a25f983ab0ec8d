"""How many members a room had at an event, by which push rules tell a chat from a group."""

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention, key_of
from cairn.rooms.model import StateChange
from cairn.rooms.room import Room

MAX_EXACT = 10
"""A larger room's changes are not kept, so its past size is only known to be larger."""

SIZES = Records(
    1207,
    "past sizes of rooms",
    int,
    Retention(Keep.FLOOR, "A row a join or leave in a small room."),
)
"""By room and position: the number of members just before."""


def note_size(room: Room, changes: list[StateChange]) -> None:
    growth = sum((c.new_membership == "join") - (c.old_membership == "join") for c in changes)
    shard, size = room.shard, room.member_count("join")
    is_kept = growth and min(size, size - growth) <= MAX_EXACT and level_of(shard) >= 7
    if is_kept and SIZES.get(shard, room.room_id, room.position) is None:
        SIZES.put(shard, room.room_id, room.position, value=size - growth)


def size_at(room: Room, position: int) -> int:
    past = _past_sizes(room, position, 1)
    return past[0] if past else room.member_count("join")


def sizes_since(room: Room, position: int) -> set[int]:
    """Empty if it has changed too often to tell."""
    past = _past_sizes(room, position, PAGE_ROWS)
    return set() if len(past) == PAGE_ROWS else {*past, room.member_count("join")}


def _past_sizes(room: Room, position: int, most: int) -> list[int]:
    if position >= room.position:
        return []
    first, end = key_of(room.room_id, position + 1), key_of(room.room_id, room.position + 1)
    return [SIZES.decode(row) for _, row in SIZES.table.scan(room.shard, first, end, most)]
