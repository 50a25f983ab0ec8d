"""Telling a device of the redactions that were compacted before it synced.

It may hold their targets' text. Only each target's ID outlasts the cut, so the device is sent a
stand-in, which is in no room's graph.
"""

from collections import deque

import msgspec

from cairn.protocol import names
from cairn.rooms.client.filters import MAX_LIMIT, EventFilter
from cairn.rooms.client.notices import redaction_notice_id
from cairn.rooms.client.sight import is_withheld
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.store.schema import REDACTION_TARGETS

MAX_STAND_INS = MAX_LIMIT

_decode = msgspec.msgpack.Decoder(tuple[int, str]).decode


def note_redaction(room: Room, entry: Entry) -> None:
    if not (target_id := entry.event.redacts):
        return
    target = room.events.find(target_id)
    if (target or room.head.horizon) and not is_withheld(room, entry):
        key = room.prefix + room.head.position.to_bytes(8) + entry.number.to_bytes(8)
        row = target.position if target else 0, target_id
        REDACTION_TARGETS.put(room.shard, key, msgspec.msgpack.encode(row))


def stand_ins(room: Room, wanted: EventFilter, since: int, through: int) -> list[bytes]:
    """For those between two positions, if the target had come by the first. Pauses."""
    sender = f"@History:{room.shard.server_name}"
    if not (wanted.allows_room(room.room_id) and wanted.allows(names.REDACTION, sender)):
        return []
    targets: deque[str] = deque(maxlen=MAX_STAND_INS)
    start = room.prefix + (since + 1).to_bytes(8)
    for key, row in REDACTION_TARGETS.under(room.shard, room.prefix, start):
        if int.from_bytes(key[-16:-8]) > through:
            break
        came_at, target_id = _decode(row)
        number = int.from_bytes(key[-8:])
        if came_at <= since and room.order.is_behind_cut(room.order.cursor_of(number)):
            targets.append(target_id)
        room.shard.pause()
    return [_stand_in(room, sender, target_id) for target_id in dict.fromkeys(targets)]


def _stand_in(room: Room, sender: str, target_id: str) -> bytes:
    event = {
        "type": names.REDACTION,
        "event_id": redaction_notice_id(room.room_id, target_id),
        "sender": sender,
        "origin_server_ts": room.head.received_s * 1000,
        "redacts": target_id,
        "content": {"redacts": target_id},
    }
    return msgspec.json.encode(event)
