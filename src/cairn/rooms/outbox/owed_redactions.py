"""Which of our redactions a cut keeps for absent servers, each with two generations of ancestors.

One whose target is from before a server's absence is always kept, as that server holds the text.
Any other matters only if it has had the target from elsewhere. A room keeps the newest of those, up
to what its copies may take of `shares.outbound`. The rest go like our other `undelivered` events.
"""

import logging
import zlib
from bisect import bisect_right

from cairn.cluster.budget.reservations import most_for_one
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.cluster.shard.level import level_of
from cairn.rooms.descent import Descents
from cairn.rooms.outbox.debts import DEBTS, ESSENTIALS, REPLAYS, essentials_owed, forget_essentials
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.undelivered import MOST_OF_SHARE
from cairn.rooms.stored_room import StoredRoom

logger = logging.getLogger(__name__)

FROM_LEVEL = 7
PACKED_PER_ROW_BYTE = 2
"""Packed bodies take under half of the disk that a row does."""
PIN_BYTES = 100
"""What the engine's rows for a packed body take, in the same terms."""


def to_keep(room: StoredRoom, cut: int) -> list[int]:
    """With the removals that are owed, by rising number. It changes nothing. Pauses."""
    return _divide(room, cut)[0]


def forget_others(room: StoredRoom, cut: int) -> None:
    """Before a cut is made. Pauses."""
    shard, room_id = room.shard, room.room_id
    forget_essentials(shard, room_id, cut, shard.local(OutboundLog).oldest_event(room_id))
    if surplus := _divide(room, cut)[1]:
        logger.warning(
            "Absent servers may miss %d redactions in %s, of events that came after they left. "
            "Raise shares.outbound to keep more",
            len(surplus),
            room_id,
        )
    for number in surplus:
        ESSENTIALS.delete(shard, room_id, number)
        shard.pause()


def _divide(room: StoredRoom, cut: int) -> tuple[list[int], set[int]]:
    shard, room_id = room.shard, room.room_id
    in_log = shard.local(OutboundLog).oldest_event(room_id)
    owed, surplus = list(essentials_owed(shard, room_id, in_log)), set[int]()
    if level_of(shard) < FROM_LEVEL or not owed:
        return owed, surplus
    starts = sorted(
        number for table in (DEBTS, REPLAYS) for _, number in table.under(shard, room_id)
    )
    space = PACKED_PER_ROW_BYTE * MOST_OF_SHARE * most_for_one(shard, OUTBOUND)
    packer, counted = zlib.compressobj(), set[int]()
    for number in reversed(owed):
        if number <= cut and number < (in_log or cut + 1) and _may_go(room, number, starts):
            for each in _with_ancestors(room, number) - counted if space >= 0 else ():
                json = entry.event.json if (entry := room.entry(each)) else b""
                space -= PIN_BYTES + len(packer.compress(json) + packer.flush(zlib.Z_SYNC_FLUSH))
                counted.add(each)
            surplus.update([number] * (space < 0))
        shard.pause()
    return [number for number in owed if number not in surplus], surplus


def _may_go(room: StoredRoom, number: int, starts: list[int]) -> bool:
    """Whether it is a redaction, and no server's debt `starts` between its target and itself."""
    redacts = entry.event.redacts if (entry := room.entry(number)) else None
    if (target := room.events.find(redacts) if redacts else None) is None:
        return False
    return bisect_right(starts, target.number) == bisect_right(starts, number)


def _with_ancestors(room: StoredRoom, number: int) -> set[int]:
    found = {number}
    for _ in range(2):
        found.update(*[each.parents for each in map(Descents(room).of, list(found)) if each])
    return found
