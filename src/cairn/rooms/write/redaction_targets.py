"""The target of each redaction that has applied since the anchor horizon."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from cairn.rooms.store.schema import REDACTION_TARGETS
from cairn.rooms.stored_room import StoredRoom


class Target(NamedTuple):
    position: int
    number: int
    """The redaction's, like the position."""
    came_at: int
    """The target's position, or 0 if any device may hold it."""
    event_id: str


_decode = msgspec.msgpack.Decoder(tuple[int, str]).decode


def note_target(room: StoredRoom, target: Target) -> None:
    key = room.prefix + target.position.to_bytes(8) + target.number.to_bytes(8)
    REDACTION_TARGETS.put(room.shard, key, msgspec.msgpack.encode(target[2:]))


def targets_from(room: StoredRoom, position: int) -> Iterator[Target]:
    """Pauses."""
    start = room.prefix + position.to_bytes(8)
    for key, row in REDACTION_TARGETS.under(room.shard, room.prefix, start):
        yield Target(int.from_bytes(key[-16:-8]), int.from_bytes(key[-8:]), *_decode(row))
        room.shard.pause()
