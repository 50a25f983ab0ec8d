"""Packing the rows of the redactions that a cut has passed.

They are needed until the anchor horizon, and in the engine they would cost several anchors each.
"""

from cairn.cluster.shard.level import level_of
from cairn.rooms.store.record import KEPT
from cairn.rooms.store.schema import CUT_REDACTED_BY, CUT_TARGETS, REDACTED_BY, REDACTION_TARGETS
from cairn.rooms.stored_room import StoredRoom
from cairn.storage.engine import prefix_end

FROM_LEVEL = 8


def pack(room: StoredRoom) -> None:
    """While a cut is swept. Pauses."""
    shard, head, key_of = room.shard, room.head, room.events.key
    if level_of(shard) < FROM_LEVEL:
        return
    for key, row in REDACTION_TARGETS.with_pauses(shard, room.prefix, prefix_end(room.prefix)):
        if int.from_bytes(key[-8:]) > head.cut:
            break
        CUT_TARGETS.put(shard, key, row)
        REDACTION_TARGETS.delete(shard, key)
    for key, _ in REDACTED_BY.with_pauses(shard, key_of(head.swept + 1), key_of(head.cut + 1)):
        record = room.events.record(int.from_bytes(key[-8:]))
        # One with a body may outlast the horizon.
        is_bare = record and not record.flags & KEPT and room.events.stored_body(record) is None
        if is_bare and (number := REDACTED_BY.get(shard, key)):
            CUT_REDACTED_BY.put(shard, key, number)
            REDACTED_BY.delete(shard, key)


def expire(room: StoredRoom, horizon: int) -> None:
    """Pauses."""
    shard, prefix, end = room.shard, room.prefix, prefix_end(room.prefix)
    if CUT_REDACTED_BY.scan(shard, prefix, room.events.key(horizon + 1), 1):
        CUT_REDACTED_BY.drop(shard, prefix, room.events.key(horizon + 1))
    shard.pause()
    expired_to = prefix
    for key, _ in CUT_TARGETS.with_pauses(shard, prefix, end):
        if int.from_bytes(key[-8:]) > horizon:
            break
        expired_to = key + b"\0"
    CUT_TARGETS.drop(shard, prefix, expired_to)
    shard.pause()
