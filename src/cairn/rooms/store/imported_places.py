"""Where each imported event stood in Synapse's order, for the page tokens that clients hold."""

import struct
from bisect import bisect_left, bisect_right

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.import_phase import has_imported
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.store.schema import PREFIX_BYTES
from cairn.storage.engine import prefix_end

Backfilled = tuple[int, int]
"""The depth and the negative stream position of an event that was fetched as history."""

IMPORTED_PLACES = SealedTable(
    591,
    "places of imported events",
    Retention(Keep.COMPACTED, "Until the cut passes the event."),
    group_bytes=PREFIX_BYTES,
    is_expiring=True,
)
"""By room and slot: the last stream position, and the last `Backfilled`. Neither ever falls."""

LATE_PLACES = Records(
    711,
    "places of events imported late",
    bytes,
    Retention(Keep.FLOOR, "A row for each event that Synapse backfilled during the move."),
)
"""By room, and depth and stream position: the cursor of an event that was put in a gap."""
PERSISTERS = Records(
    1151, "persisters of imported rooms", str, Retention(Keep.FLOOR, "A row for each such room.")
)
"""By room: the name of Synapse's worker that stored its newest events, if not the main process."""
PERSISTER_NUMBERS = Records(
    1152, "numbers of persisters", dict[str, int], Retention(Keep.FLOOR, "One row.")
)
MAIN_PROCESS = "master"
_PLACE = struct.Struct(">qqq")


def note_place(shard: Shard, prefix: bytes, slot: int, stream: int, backfilled: Backfilled) -> None:
    IMPORTED_PLACES.put(shard, prefix + slot.to_bytes(8), _PLACE.pack(stream, *backfilled))


def last_imported(shard: Shard, prefix: bytes, cut: int) -> int:
    """No later slot has an imported event. Behind the cut, that is not known."""
    newest = IMPORTED_PLACES.scan(shard, prefix, prefix_end(prefix), 1, reverse=True)
    return int.from_bytes(newest[0][0][-8:]) if newest else cut


def note_late_place(shard: Shard, room_id: str, depth: int, stream: int, cursor: bytes) -> None:
    LATE_PLACES.put(shard, room_id, f"{depth} {stream}", value=cursor)


def own_stream(shard: Shard, room_id: str, common: int, ahead: dict[int, int]) -> int:
    """A token gives the position that all persisters had reached, and those of any further on."""
    numbers = (PERSISTER_NUMBERS.get(shard) or {}) if ahead else {}
    return ahead.get(numbers.get(PERSISTERS.get(shard, room_id) or MAIN_PROCESS, -1), common)


def late_boundary(shard: Shard, room_id: str, depth: int, stream: int) -> bytes | None:
    """A token lies just after the event that it names, or just before the next position's."""
    if cursor := LATE_PLACES.get(shard, room_id, f"{depth} {stream}"):
        return cursor + b"\0"
    return LATE_PLACES.get(shard, room_id, f"{depth} {stream + 1}")


def slots_at(shard: Shard, prefix: bytes, depth: int, stream: int) -> tuple[int, int] | None:
    """The first and the last slot after which a token may lie. None if no event has a place.

    They differ where events of the other kind, live or backfilled, follow the token's own.
    """
    end = prefix_end(prefix)
    if not (newest := IMPORTED_PLACES.scan(shard, prefix, end, 1, reverse=True)):
        return None

    def place_from(slot: int) -> tuple[int, ...]:
        rows = IMPORTED_PLACES.scan(shard, prefix + slot.to_bytes(8), end, 1) or newest
        place = _PLACE.unpack(rows[0][1])
        return place[1:] if stream < 0 else place[:1]

    slots = range(int.from_bytes(newest[0][0][PREFIX_BYTES:]) + 1)
    wanted: tuple[int, ...] = (depth, stream) if stream < 0 else (stream,)
    last = bisect_right(slots, wanted, key=place_from) - 1
    if last < 0:
        return 0, 0
    first = bisect_left(slots, place_from(last), key=place_from)
    rows = IMPORTED_PLACES.scan(shard, prefix + first.to_bytes(8), end, 1) or newest
    return int.from_bytes(rows[0][0][PREFIX_BYTES:]), last


def next_imported_slot(shard: Shard, prefix: bytes, slot: int) -> int | None:
    rows = IMPORTED_PLACES.scan(shard, prefix + (slot + 1).to_bytes(8), prefix_end(prefix), 1)
    return int.from_bytes(rows[0][0][PREFIX_BYTES:]) if rows else None


def was_imported(
    shard: Shard, room_id: str, prefix: bytes, number: int, cursor: bytes | None
) -> bool:
    """Of an event that no cut has passed."""
    if not has_imported(shard):
        return False
    is_early = next_imported_slot(shard, prefix, number - 1) is not None
    return is_early or any(late == cursor for _, late in LATE_PLACES.under(shard, room_id))


def drop_places(shard: Shard, prefix: bytes, cut: int) -> None:
    """It may pause."""
    end = prefix + (cut + 1).to_bytes(8)
    if IMPORTED_PLACES.scan(shard, prefix, end, 1):
        IMPORTED_PLACES.drop(shard, prefix, end)
