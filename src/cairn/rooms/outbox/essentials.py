"""Which of our events a cut keeps for absent servers, each with two generations of ancestors.

A server's removal is always kept, and so is a redaction whose target is from before its absence, as
it holds the text. Other redactions matter only if it has had the target from a third server, and
the events of `list_state` only if it gets their parents from one. A room keeps the newest of those,
up to what its copies may take of `shares.outbound`. The rest go like other `undelivered` events.
"""

import logging
import zlib
from bisect import bisect_right
from itertools import islice

from cairn.cluster.budget.reservations import most_for_one
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.cluster.shard.level import level_of
from cairn.rooms.descent import Descents
from cairn.rooms.model import ACCEPTED
from cairn.rooms.outbox import debts
from cairn.rooms.outbox.copies import senders
from cairn.rooms.outbox.debts import DEBTS, ESSENTIALS, OWED_FOR_MS, REPLAYS, Essential, doubted
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.undelivered import MOST_OF_SHARE
from cairn.rooms.registry import room_count
from cairn.rooms.store import skeletons
from cairn.rooms.store.record import KEPT
from cairn.rooms.stored_room import StoredRoom

logger = logging.getLogger(__name__)

PACKED_PER_ROW_BYTE = 2
"""Packed bodies take under half of the disk that a row does."""
PIN_BYTES = 100
"""What the engine's rows for a packed body take, in the same terms."""


def to_keep(room: StoredRoom, cut: int) -> list[int]:
    """By rising number. It changes nothing. Pauses."""
    owed = _owed(room)
    surplus = set(_surplus(room, owed, cut))
    return [number for number in owed if number not in surplus]


def needs_whole_ancestors(room: StoredRoom, number: int) -> bool:
    """A redaction's are kept as `outlines`, since there can be one for every few messages."""
    room.shard.pause()
    entry = room.entry(number) if level_of(room.shard) >= skeletons.FROM_LEVEL else None
    return entry is None or not entry.event.redacts


def list_state(room: StoredRoom, cut: int) -> None:
    """Before a cut is weighed: our owed state events that follow a third server's message. Pauses.

    Without its parents, Synapse holds such an event only as an outlier. That message then has no
    child there, and if its own server delivers it later, it is a fork with an old state.
    """
    shard, room_id, descents = room.shard, room.room_id, Descents(room)
    ours, firsts = shard.server_name, [number for _, number in DEBTS.under(shard, room_id)]
    firsts += islice(doubted(shard, room_id), 1)
    first = min([*firsts, _in_log(room) or cut + 1])
    if first > cut:
        return

    def is_thirds_message(number: int) -> bool:
        record, descent = room.events.record(number), descents.of(number)
        if not (record and descent) or record.flags & KEPT or descent.server == ours:
            return False
        return any(server not in (ours, descent.server) for server in room.joined_servers)

    last_stale = room.events.last_at_time(ago_ms(shard, OWED_FOR_MS) // 1000)
    first, owed = max(first, room.head.cut + 1, last_stale + 1), set(_owed(room))
    for number, server in senders(room, first, cut, are_state=True):
        if server == ours and number not in owed and (own := descents.of(number)):
            record = room.events.kept_record(number)
            is_shown = record.has_place and record.verdict is ACCEPTED
            if is_shown and any(map(is_thirds_message, own.parents)):
                listed = Essential(record.received_s * 1000, "")
                ESSENTIALS.put(shard, room_id, number, value=listed)
        shard.pause()


def forget_others(room: StoredRoom, cut: int) -> None:
    """Before a cut is made. Pauses."""
    shard, room_id = room.shard, room.room_id
    debts.forget_essentials(shard, room_id, cut, _in_log(room))
    if surplus := _surplus(room, _owed(room), cut):
        logger.warning(
            "Absent servers may miss %d of our redactions and state events in %s. "
            "Raise shares.outbound to keep more",
            len(surplus),
            room_id,
        )
    for number in surplus:
        ESSENTIALS.delete(shard, room_id, number)
        shard.pause()


def _in_log(room: StoredRoom) -> int | None:
    return room.shard.local(OutboundLog).oldest_event(room.room_id)


def _owed(room: StoredRoom) -> list[int]:
    return list(debts.essentials_owed(room.shard, room.room_id, _in_log(room)))


def _surplus(room: StoredRoom, owed: list[int], cut: int) -> list[int]:
    """Those that may go, and do not fit. Pauses."""
    shard, packer, counted = room.shard, zlib.compressobj(), set[int]()
    space = PACKED_PER_ROW_BYTE * MOST_OF_SHARE * most_for_one(shard, OUTBOUND)
    if not owed:
        return []
    redactions, state = _optional(room, owed, cut)
    # Other servers choose how many rooms have such state events, so all rooms share one allowance.
    optional, for_state = redactions + state, space / (room_count(shard) * shard.host.shard_count)
    for rank, number in enumerate(optional):
        if rank == len(redactions):
            space = min(space, for_state)
        is_whole = needs_whole_ancestors(room, number)
        for each in sorted(_with_ancestors(room, number) - counted):
            event = entry.event if (entry := room.events.outline(each)) else None
            if event and each != number and not is_whole:
                event = skeletons.skeleton_of(event, room.version)
            json = event.json if event else b""
            space -= PIN_BYTES + len(packer.compress(json) + packer.flush(zlib.Z_SYNC_FLUSH))
            counted.add(each)
        if space < 0:
            return optional[rank:]
        shard.pause()
    return []


def _optional(room: StoredRoom, owed: list[int], cut: int) -> tuple[list[int], list[int]]:
    """The redactions and the state events, each from the newest on. Pauses."""
    shard, room_id, in_log = room.shard, room.room_id, _in_log(room) or cut + 1
    starts = sorted(n for table in (DEBTS, REPLAYS) for _, n in table.under(shard, room_id))
    redactions, state = [], []
    for number in reversed(owed[: bisect_right(owed, cut)]):
        listed, entry = ESSENTIALS.get(shard, room_id, number), room.entry(number)
        if listed and not listed.server and entry:
            if entry.event.state_key is not None:
                state.append(number)
            elif number < in_log and (target := room.events.find(entry.event.redacts or "")):
                is_held = bisect_right(starts, target.number) != bisect_right(starts, number)
                redactions += [] if is_held else [number]
        shard.pause()
    return redactions, state


def _with_ancestors(room: StoredRoom, number: int) -> set[int]:
    found = {number}
    for _ in range(2):
        found.update(*[each.parents for each in map(Descents(room).of, list(found)) if each])
    return found
