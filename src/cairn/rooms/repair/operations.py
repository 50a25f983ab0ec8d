"""Checking anchors, and the list of damaged rooms."""

from collections.abc import Iterator
from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.compaction.expected_anchors import AwaitingAnchors
from cairn.rooms.compaction.operations import DAMAGED, MAX_PROBLEMS, compacting
from cairn.rooms.compaction.verifying import misplaced_anchors, read_expected_anchors
from cairn.rooms.registry import OpenRooms, require_room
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
        for faulty_id, fault in islice(_anchor_faults(shard, prefixes), MAX_PROBLEMS):
            problems.append(f"{faulty_id}: {fault}")
            DAMAGED.put(shard, faulty_id.encode(), b"")
    return problems


def _anchor_faults(shard: Shard, prefixes: list[bytes]) -> Iterator[tuple[str, str]]:
    """Each with its room's ID."""
    awaiting, room_at = shard.local(AwaitingAnchors), shard.local(OpenRooms).by_prefix
    expected = {prefix: awaiting.pop(prefix) for prefix in prefixes if prefix in awaiting}
    for prefix in prefixes:
        if prefix not in expected:
            with compacting(room := room_at(prefix)):
                expected[prefix] = read_expected_anchors(room)
    for found in anchors.mismatches(shard, prefixes, expected):
        fault = "no anchor" if found.stray is None else "the anchor of another event"
        expected[found.room.prefix].forget(found.number)
        yield found.room.room_id, f"Event {found.number} has {fault}"
    for prefix in prefixes:
        shard.pause()
        room = room_at(prefix)
        for fault in misplaced_anchors(room, expected[prefix]):
            yield room.room_id, fault
