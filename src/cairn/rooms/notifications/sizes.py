"""How many members a room had at an event, by which push rules tell a chat from a group."""

from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention, Table, key_of
from cairn.rooms.model import StateChange
from cairn.rooms.room import Room

MAX_EXACT = 10
"""Up to this size, the members who have like rules share verdicts that depend on it."""

SIZES = Records(
    1207,
    "past sizes of rooms",
    int,
    Retention(Keep.FLOOR, "A row a join or leave in a small room."),
)
"""By room and position: the number of members just before."""
ALL_SIZES = Table(1562, "all past sizes of rooms", Retention(Keep.FLOOR, "A row a join or leave."))
"""The same at any size, by the room's prefix."""
_POSITION_BYTES, _SIZE_BYTES = 8, 4


def note_size(room: Room, changes: list[StateChange]) -> None:
    growth = sum((c.new_membership == "join") - (c.old_membership == "join") for c in changes)
    shard, size = room.shard, room.member_count("join")
    if not growth:
        return
    if ALL_SIZES.get(shard, key := _key(room, room.position)) is None:
        ALL_SIZES.put(shard, key, (size - growth).to_bytes(_SIZE_BYTES))
    is_small = min(size, size - growth) <= MAX_EXACT
    if is_small and SIZES.get(shard, room.room_id, room.position) is None:
        SIZES.put(shard, room.room_id, room.position, value=size - growth)


def size_at(room: Room, position: int) -> int:
    span = _key(room, position + 1), _key(room, room.position + 1)
    later = ALL_SIZES.scan(room.shard, *span, 1) if position < room.position else []
    return int.from_bytes(later[0][1]) if later else room.member_count("join")


def sizes_since(room: Room, position: int) -> set[int]:
    """Empty if it has changed too often to tell. One above `MAX_EXACT` stands for any such."""
    past = _past_sizes(room, position, PAGE_ROWS)
    return set() if len(past) == PAGE_ROWS else {*past, room.member_count("join")}


def _key(room: Room, position: int) -> bytes:
    return room.prefix + position.to_bytes(_POSITION_BYTES)


def _past_sizes(room: Room, position: int, most: int) -> list[int]:
    if position >= room.position:
        return []
    first, end = key_of(room.room_id, position + 1), key_of(room.room_id, room.position + 1)
    return [SIZES.decode(row) for _, row in SIZES.table.scan(room.shard, first, end, most)]
