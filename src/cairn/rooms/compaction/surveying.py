"""What a shard holds, and how old it is, for the budget governor."""

from collections.abc import Iterator, Mapping

from msgspec import Struct

from cairn.accounts.pool import MEASURERS
from cairn.cluster.sealed import usage
from cairn.cluster.sealed.groups import RUN
from cairn.cluster.sealed.upkeep import live_bytes
from cairn.cluster.shard.ages import is_false_stamp
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms import relations
from cairn.rooms.compaction.causes import SINGLED_OUT
from cairn.rooms.compaction.cutting import CutCounts
from cairn.rooms.compaction.doubted_sizes import doubted_runs
from cairn.rooms.compaction.growth import floor_growth, floor_size, packed_size, rows_in_members
from cairn.rooms.compaction.measuring import IndexSizes, measure_messages
from cairn.rooms.compaction.retention import retention_of
from cairn.rooms.compaction.stretches import Profile, stretch_ends
from cairn.rooms.compaction.worth import least_cut
from cairn.rooms.gaps.compacted_ids import COMPACTED_IDS
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room
from cairn.rooms.store import schema
from cairn.rooms.store.frozen import is_frozen
from cairn.rooms.store.milestones import MILESTONES
from cairn.rooms.store.skeletons import SKELETONS
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

NEVER_MS = 1 << 53

_arrivals: "FixedCache[int, int]" = fixed_cache(MemoryClass("times of arrival", 12 * MIB), 80)

_LAYER_OF = {
    schema.MESSAGES.name: "messages",
    schema.TIMELINE.name: "messages",
    schema.SLOTS.name: "messages",
    schema.PAST_TIPS.name: "messages",
    **{table.name: "messages" for table in relations.SEALED_WITH_EVENTS},
    schema.ANCHORS.name: "anchors",
    schema.RECORDS.name: "anchors",
    # Only the horizon frees these, and the size of this layer is what moves it.
    **{t.name: "anchors" for t in (SKELETONS, schema.CUT_REDACTED_BY, schema.CUT_TARGETS)},
    schema.AUTH_EVENTS.name: "state events",
    schema.OTHER_STATE.name: "state events",
}


class Stored(Struct, array_like=True):
    """Bytes before copies and parity."""

    hot: int = 0
    sealed: int = 0


class Ages(Struct, array_like=True):
    """A room's messages, as stretches of equal bytes, and its floor."""

    room_id: str
    is_exempt: bool
    stretch_bytes: int
    """Of JSON, before packing."""
    ends_ms: list[int]
    """When the last event of each stretch arrived, or a later one that a cut must reach."""
    oldest_anchor_ms: int | None
    packed_bytes: int = 0
    """Of all its messages. This and the next two are estimates."""
    floor_bytes: int = 0
    floor_growth: int = 0
    is_frozen: bool = False
    members: int = 0
    """Its unsealed rows, in units of `MEMBER_BYTES`."""
    message_rows: int = 0
    """The part of `packed_bytes` that stands for unsealed rows."""


@operation("compaction.stored_layers")
def stored_layers(shard: Shard, index: int) -> dict[str, Stored]:
    layers: dict[str, Stored] = {}
    with shard.in_background():
        sealed = live_bytes(shard)
    tables = usage(shard)
    del tables[COMPACTED_IDS.name]  # A class of its own.
    for table, used in tables.items():
        layer = layers.setdefault(_LAYER_OF.get(table, "state history and indexes"), Stored())
        layer.hot += used.hot_bytes
        layer.sealed += sealed[table]
    return layers


@operation("compaction.message_ages")
def message_ages(shard: Shard, index: int) -> list[Ages]:
    cuts = shard.local(CutCounts)
    cuts.at_weighing = cuts.swept
    with shard.in_background():
        for measure in MEASURERS:  # A new owner has no measurements yet, and a cut is for good.
            measure(shard)
        measured = measure_messages(shard)
        return [_ages(room, measured) for room in _rooms(shard)]


@operation("compaction.newest_cut_ms")
def newest_cut_ms(shard: Shard, index: int) -> int:
    """When the last compacted event of any room arrived, or 0. A room's own cuts are left out."""
    with shard.in_background():
        cut = (room for room in _rooms(shard) if room.head.cut)
        return max(map(_cut_ms, cut), default=0)


def _cut_ms(room: Room) -> int:
    earlier_ms = SINGLED_OUT.get(room.shard, room.room_id)
    return _arrival_ms(room, room.head.cut) if earlier_ms is None else earlier_ms


def _rooms(shard: Shard) -> Iterator[Room]:
    for room_id in room_ids(shard):
        if (room := open_room(shard, room_id)) is not None:
            yield room
        shard.pause()


def _ages(room: Room, measured: Mapping[bytes, bytearray] | None) -> Ages:
    room.events.check_stamps()
    head = room.head
    cut, count, size = head.cut, head.last - head.cut, head.message_bytes
    if measured is None:
        runs = [(cut + 1, head.last, packed_size(size, count))]
    else:
        runs = list(RUN.iter_unpack(measured.get(room.prefix, b"")))
    profile = Profile(cut, runs + (doubted := doubted_runs(room)))
    ends = stretch_ends(cut, count, profile)
    known_s = MILESTONES.get(room.shard, room.room_id) or {}
    ends_ms = [1000 * known_s.get(end, 0) or _arrival_ms(room, end) for end in ends]
    if (least := least_cut(room)) != 0:
        first_ms = NEVER_MS if least is None else _arrival_ms(room, least)
        ends_ms = [max(first_ms, end_ms) for end_ms in ends_ms]
    sealed, rows = room.shard.local(IndexSizes).get(room.prefix, (0, 0))
    bodies = profile.total
    return Ages(
        room_id=room.room_id,
        is_exempt=retention_of(room.shard, room.room_id).is_exempt,
        stretch_bytes=max(size, bodies) // max(1, len(ends)),
        ends_ms=ends_ms,
        oldest_anchor_ms=_arrival_ms(room, head.horizon + 1) if cut > head.horizon else None,
        packed_bytes=bodies + min(sealed, size) + rows,  # Any more are dead relations.
        message_rows=rows + sum(run[2] for run in doubted),
        floor_bytes=floor_size(room),
        members=rows_in_members(room),
        is_frozen=is_frozen(room.shard, room.room_id),
        floor_growth=floor_growth(room),
    )


def _arrival_ms(room: Room, number: int) -> int:
    """In a large room, each takes a block of its own from the vault."""
    arrival_ms = _arrivals.get(room.history.owner + number)
    if arrival_ms is None or is_false_stamp(room.shard, arrival_ms):
        record = room.events.record(number)
        arrival_ms = 0 if record is None else record.received_s * 1000
        _arrivals[room.history.owner + number] = arrival_ms
    return arrival_ms
