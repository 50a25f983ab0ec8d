"""What a shard holds, and how old it is, for the budget governor."""

from collections.abc import Iterator

from msgspec import Struct

from cairn.accounts.media.files import media_usage
from cairn.cluster.operations import operation
from cairn.cluster.sealed import usage
from cairn.cluster.shard import Shard
from cairn.rooms import schema
from cairn.rooms.compaction.retention import retention_of
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room

MAX_SAMPLES = 64
EVENTS_PER_SAMPLE = 16

_LAYER_OF = {
    schema.MESSAGES.name: "messages",
    schema.TIMELINE.name: "messages",
    schema.PAST_TIPS.name: "messages",
    schema.ANCHORS.name: "anchors",
    schema.RECORDS.name: "anchors",
    schema.AUTH_EVENTS.name: "state events",
    schema.OTHER_STATE.name: "state events",
}


class Stored(Struct, array_like=True):
    """Bytes before copies and parity."""

    hot: int = 0
    sealed: int = 0


class Ages(Struct, array_like=True):
    """A room's messages, as equal stretches."""

    room_id: str
    is_exempt: bool
    stretch_bytes: int
    """Of JSON, before packing."""
    ends_ms: list[int]
    """When the last event of each stretch arrived."""
    cut_ms: int
    """When the last compacted event arrived, or 0."""
    oldest_anchor_ms: int | None


@operation
def stored_layers(shard: Shard, index: int) -> dict[str, Stored]:
    media = media_usage(shard, index)
    layers = {"uploads": Stored(0, media.uploaded), "media cache": Stored(0, media.cached)}
    for table, used in usage(shard).items():
        layer = layers.setdefault(_LAYER_OF.get(table, "state history and indexes"), Stored())
        layer.hot += used.hot_bytes
        layer.sealed += used.sealed_bytes
    return layers


@operation
def message_ages(shard: Shard, index: int) -> list[Ages]:
    with shard.in_background():
        return [_ages(room) for room in _rooms(shard)]


def _rooms(shard: Shard) -> Iterator[Room]:
    for room_id in room_ids(shard):
        if (room := open_room(shard, room_id)) is not None:
            yield room
        shard.pause()


def _ages(room: Room) -> Ages:
    def arrival_ms(number: int) -> int:
        record = room.events.record(number)
        return 0 if record is None else record.received_s * 1000

    head = room.head
    cut, count, size = head.cut, head.last - head.cut, head.message_bytes
    samples = min(MAX_SAMPLES, -(-count // EVENTS_PER_SAMPLE))
    return Ages(
        room_id=room.room_id,
        is_exempt=retention_of(room.shard, room.room_id).is_exempt,
        stretch_bytes=size // max(1, samples),
        ends_ms=[arrival_ms(cut + count * step // samples) for step in range(1, samples + 1)],
        cut_ms=arrival_ms(cut) if cut else 0,
        oldest_anchor_ms=arrival_ms(head.horizon + 1) if cut > head.horizon else None,
    )
