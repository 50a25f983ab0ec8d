"""The repairs that each shard makes once after an upgrade, and the list of damaged rooms."""

import logging
from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import DAMAGED, MAX_PROBLEMS, verify_room
from cairn.rooms.registry import open_room, peek_head, require_room, room_ids
from cairn.rooms.repair import anchors, filled_gaps, folds, unsaved_heads
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.store.schema import HEADS

logger = logging.getLogger(__name__)

REPAIRS = Table(56, "finished repairs", Retention(Keep.FLOOR, "A row for each kind of repair."))
_UNSAVED_HEADS = b"unsaved heads"
_EXTREMITIES = b"extremities"
_FIRST_SAFE_VERSION = 10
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


@job(3600.0)
def repair_unsaved_heads(shard: Shard) -> None:
    """Every step is harmless to repeat, so an owner that dies leaves it all to the next."""
    if REPAIRS.get(shard, _UNSAVED_HEADS) is not None:
        return
    rooms = []
    for room_id in room_ids(shard):
        shard.pause()
        head = peek_head(shard, room_id)
        is_old = head is not None and int(head.version) < _FIRST_SAFE_VERSION
        if is_old and (room := open_room(shard, room_id)) and unsaved_heads.was_at_risk(room):
            # At once, before another event can take the same number.
            with room.writing():
                shard.atomically(unsaved_heads.cover_unsaved_events, room)
            rooms.append(room)
    if rooms:
        _repair(shard, rooms)
    REPAIRS.put(shard, _UNSAVED_HEADS, b"")


@job(3600.0)
def repair_extremities(shard: Shard) -> None:
    """Its row names the last room that is done, and is empty once all are."""
    if (done := REPAIRS.get(shard, _EXTREMITIES)) == b"":
        return
    for room_id in room_ids(shard, (done or b"").decode()):
        try:
            if room := open_room(shard, room_id):
                folds.unfold(room)
                filled_gaps.check_all(room)
        except (MissingEventError, MatrixError):
            logger.exception("The extremities of %s cannot be checked", room_id)
            DAMAGED.put(shard, room_id.encode(), b"")
        REPAIRS.put(shard, _EXTREMITIES, room_id.encode())
        shard.pause()
    REPAIRS.put(shard, _EXTREMITIES, b"")


def _repair(shard: Shard, rooms: list[Room]) -> None:
    for room in rooms:
        keys = unsaved_heads.overwritten_state(room)
        with room.writing():
            for key in keys:
                logger.warning("Restoring %s in %s, which was overwritten", key, room.room_id)
                shard.atomically(unsaved_heads.restore_state, room, key)
            unsaved_heads.recount(room)
    with shard.in_background():
        for found in list(anchors.mismatches(shard, [room.prefix for room in rooms])):
            if found.stray is not None:
                logger.warning("Forgetting an overwritten event in %s", found.room.room_id)
                with found.room.writing():
                    unsaved_heads.forget_overwritten(found.room, found.number, found.stray)
    for room in rooms:
        for problem in verify_room(shard, room.room_id).problems:
            logger.error("%s is still damaged: %s", room.room_id, problem)
