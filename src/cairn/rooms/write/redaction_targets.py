"""The target of each redaction that has applied since the anchor horizon."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec

from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.rooms.store.schema import CUT_TARGETS, REDACTION_TARGETS
from cairn.rooms.stored_room import StoredRoom
from cairn.storage.engine import prefix_end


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
    start, end = room.prefix + position.to_bytes(8), prefix_end(room.prefix)
    while True:
        # Only the first read can suspend, so a cut moves no row between the two.
        rows = CUT_TARGETS.scan(room.shard, start, end, PAGE_ROWS)
        rows = sorted(rows + REDACTION_TARGETS.scan(room.shard, start, end, PAGE_ROWS))[:PAGE_ROWS]
        for key, row in rows:
            yield Target(int.from_bytes(key[-16:-8]), int.from_bytes(key[-8:]), *_decode(row))
            room.shard.pause()
        if len(rows) < PAGE_ROWS:
            return
        start = rows[-1][0] + b"\0"
