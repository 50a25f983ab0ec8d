"""Checking anchors, and the list of damaged rooms."""

from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.compaction.operations import DAMAGED, MAX_PROBLEMS
from cairn.rooms.registry import require_room
from cairn.rooms.repair import anchors
from cairn.rooms.store.schema import HEADS

MAX_ROOMS_NAMED = 10


class DamagedRooms(Struct):
    count: int
    first: list[str]


@operation("rooms.damaged_rooms")
def damaged_rooms(shard: Shard, index: int) -> DamagedRooms:
    """Those in which the last `cairn verify`, or a repair, left something wrong."""
    found = [room_id.decode() for room_id, _ in DAMAGED.under(shard)]
    return DamagedRooms(len(found), found[:MAX_ROOMS_NAMED])


@operation("rooms.verify_anchors")
def verify_anchors(shard: Shard, index: int, room_id: str | None = None) -> list[str]:
    """What is wrong, in words, in one room or in all of the shard's."""
    problems = []
    with shard.in_background():
        prefixes = [prefix for prefix, _ in HEADS.under(shard)]
        if room_id is not None:
            prefixes = [require_room(shard, room_id).prefix]
        for found in islice(anchors.mismatches(shard, prefixes), MAX_PROBLEMS):
            fault = "no anchor" if found.stray is None else "the anchor of another event"
            problems.append(f"{found.room.room_id}: Event {found.number} has {fault}")
            DAMAGED.put(shard, found.room.room_id.encode(), b"")
    return problems
