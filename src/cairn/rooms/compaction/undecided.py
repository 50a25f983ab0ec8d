"""The events that an open gap leaves undecided, and for which a cut for space waits.

A message that is pardoned behind a cut has no text left, so no member reads it.
The governor waits only while the unused shares hold what it spares (`budget.sharing`), so a
withheld parent stops no cut that is needed. An ordered cut does not wait. Before level 8 it also
makes a peer's word for a gap's state final, and says so.
"""

import logging
from collections.abc import Iterator

from msgspec import Struct

from cairn.cluster.budget.agreed import cluster_of
from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.compaction.settings import agreed_history
from cairn.rooms.model import END, SOFT_FAILED, Cursor
from cairn.rooms.outbox.kept_waiting import firsts_awaited
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.store import skeletons
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.write.moments import FAILED_AT
from cairn.rooms.write.provisional import Word, given_for

logger = logging.getLogger(__name__)


class Wait(Struct, array_like=True):
    """What a verdict has just shown is new to members, so it gets `history.min_age` too."""

    slot: int
    undecided: int
    """The first slot that still was, or 0."""
    changed_ms: int


WAITS = Records(1600, "waits of cuts", Wait, Retention(Keep.FLOOR, "At most a row a room."))


@operation("compaction.undecided_since")
def undecided_since(shard: Shard, index: int, room_ids: list[str]) -> dict[str, int]:
    """For those of these rooms that have one: when the first event arrived that should stay."""
    found = {}
    with shard.in_background():
        for room_id in room_ids:
            room = open_room(shard, room_id)
            if room and (slot := _first_to_stay(room)) and (record := room.events.record(slot)):
                found[room_id] = record.received_s * 1000
            shard.pause()
    return found


def warn_if_passed(room: Room, cut: int) -> None:
    """Before a cut is made. Pauses."""
    if level_of(room.shard) < skeletons.FROM_LEVEL and 0 < _first_slot(room) <= cut:
        logger.warning(
            "A cut passes events of %s that an open gap leaves undecided. "
            "Their states and soft failures now stay as they are",
            room.room_id,
        )


def _first_to_stay(room: Room) -> int:
    """Or 0. No cut passes what a server is kept waiting for, so that is spared in the same way."""
    awaited = [max(first, room.head.cut + 1) for first in firsts_awaited(room.shard, room.room_id)]
    return min(filter(None, [_wait_from(room), *awaited]), default=0)


def _wait_from(room: Room) -> int:
    shard, first = room.shard, _first_slot(room)
    old = WAITS.get(shard, room.room_id)
    min_age_ms = int(agreed_history(cluster_of(shard), shard.settings).min_age * 1000)
    if old is None or old.slot <= room.head.cut:
        wait = Wait(first, first, 0)
    elif old.undecided != first:
        wait = Wait(min(old.slot, first or old.slot), first, stamp_ms(shard))
    elif old.changed_ms <= ago_ms(shard, min_age_ms):
        wait = Wait(first, first, 0)
    else:
        wait = old
    if wait.slot and wait != old:
        WAITS.put(shard, room.room_id, value=wait)
    elif old and not wait.slot:
        WAITS.delete(shard, room.room_id)
    return wait.slot


def _first_slot(room: Room) -> int:
    """Or 0. The history before a join is left out, as the join's state stands for good. Pauses."""

    def first_of(places: Iterator[Cursor]) -> int:
        for slot in (int.from_bytes(place[:NUMBER_BYTES]) for place in places):
            given = given_for(room, slot)
            if slot > room.head.cut and not (given and given.word is Word.JOIN):
                return slot
        return 0

    kinds = (_on_a_peers_word(room), _soft_failed(room)) if room.head.gaps else ()
    return min(filter(None, map(first_of, kinds)), default=0)


def _on_a_peers_word(room: Room) -> Iterator[Cursor]:
    start = room.cut
    while gaps := room.order.gaps(start, END):
        for gap in gaps:
            start = gap.cursor + b"\0"
            for _, number in room.order.rows(gap.cursor, start, 1, backwards=False):
                if (given := given_for(room, number)) and given.states and not given.is_fixed:
                    yield gap.cursor
            room.shard.pause()


def _soft_failed(room: Room) -> Iterator[Cursor]:
    for key, _ in FAILED_AT.under(room.shard, room.room_id, start=(room.head.cut + 1,)):
        record = room.events.record(parts_of(key, int)[0])
        if record and record.verdict is SOFT_FAILED:
            yield room.order.cursor_of(record.number)
        room.shard.pause()
