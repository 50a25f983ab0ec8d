"""Checking anchors, and the list of damaged rooms."""

from collections.abc import Iterator
from itertools import filterfalse, islice

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.compaction import verifying
from cairn.rooms.compaction.expected_anchors import AwaitingAnchors
from cairn.rooms.compaction.operations import DAMAGED, compacting
from cairn.rooms.compaction.verifying import MAX_PROBLEMS
from cairn.rooms.registry import OpenRooms, require_room
from cairn.rooms.repair import anchors
from cairn.rooms.store.schema import ANCHORS, HEADS

MAX_ROOMS_NAMED = 10


class DamagedRooms(Struct):
    count: int
    first: list[str]


@operation("rooms.damaged_rooms")
def damaged_rooms(shard: Shard, index: int) -> DamagedRooms:
    """Those in which the last `cairn verify`, or a repair, left something wrong."""
    found = [room_id.decode() for room_id, _ in DAMAGED.under(shard)]
    return DamagedRooms(len(found), found[:MAX_ROOMS_NAMED])


@operation("rooms.verify_further")
def verify_further(shard: Shard, room_id: str) -> tuple[list[str], bool] | None:
    """Check the next piece of the timeline that `verify_room` left.

    Gives what is wrong in the timeline so far, and whether more is left.
    None if this owner has no check of the room under way, which must then begin again.
    """
    room = require_room(shard, room_id)
    with compacting(room), shard.in_background(), verifying.reading_ahead(room):
        if (expected := shard.local(AwaitingAnchors).get(room.prefix)) is None:
            return None
        problems = expected.timeline_problems
        if expected.unread is not None:
            found = verifying.timeline(room, expected, verifying.PIECE_ROWS)
            for _ in islice(found, MAX_PROBLEMS - len(problems)):
                pass
        if problems:
            DAMAGED.put(shard, room_id.encode(), b"")
        return problems.copy(), expected.unread is not None and len(problems) < MAX_PROBLEMS


@operation("rooms.unconfirmed_states")
def unconfirmed_states(shard: Shard, room_id: str) -> int | None:
    """From level 8: how many events' states the check that has just ended had to take on trust.

    None if this owner has no such check.
    """
    expected = shard.local(AwaitingAnchors).get(require_room(shard, room_id).prefix)
    return expected.states.unconfirmed if expected else None


@operation("rooms.verify_anchors")
def verify_anchors(shard: Shard, index: int, room_id: str | None = None) -> list[str] | None:
    """What is wrong, in words, in one room or in all of the shard's.

    None if it must be called again. A new owner first reads the rooms, a piece in each call.
    """
    problems = []
    with shard.in_background(), ANCHORS.reading_ahead(shard):
        prefixes = [prefix for prefix, _ in HEADS.under(shard)]
        if room_id is not None:
            prefixes = [require_room(shard, room_id).prefix]
        if not _read_unchecked_rooms(shard, prefixes):
            return None
        for faulty_id, fault in islice(_anchor_faults(shard, prefixes), MAX_PROBLEMS):
            problems.append(f"{faulty_id}: {fault}")
            DAMAGED.put(shard, faulty_id.encode(), b"")
    return problems


def _read_unchecked_rooms(shard: Shard, prefixes: list[bytes]) -> bool:
    """Says whether the anchors that every room expects are known just now."""
    awaiting, events_left = shard.local(AwaitingAnchors), verifying.PIECE_ROWS

    def is_read(prefix: bytes) -> bool:
        return prefix in awaiting and awaiting[prefix].unread is None

    for prefix in filterfalse(is_read, prefixes):
        room = shard.local(OpenRooms).by_prefix(prefix)
        with compacting(room), verifying.reading_ahead(room):
            awaiting[prefix] = verifying.read_expected_anchors(room, awaiting.pop(prefix, None))
        if (events_left := events_left - room.last_number) <= 0:
            break
    return all(map(is_read, prefixes))


def _anchor_faults(shard: Shard, prefixes: list[bytes]) -> Iterator[tuple[str, str]]:
    """Each with its room's ID."""
    awaiting, room_at = shard.local(AwaitingAnchors), shard.local(OpenRooms).by_prefix
    expected = {prefix: awaiting.pop(prefix) for prefix in prefixes}
    for found in anchors.mismatches(shard, prefixes, expected):
        fault = "no anchor" if found.stray is None else "the anchor of another event"
        expected[found.room.prefix].forget(found.number)
        yield found.room.room_id, f"Event {found.number} has {fault}"
    for prefix in prefixes:
        shard.pause()
        room = room_at(prefix)
        for fault in verifying.misplaced_anchors(room, expected[prefix]):
            yield room.room_id, fault
