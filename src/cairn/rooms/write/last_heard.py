"""How far each other server's compacted messages reach, for when their anchors have expired.

A server sends its events in order. So one that is neither deeper nor newer than its last
compacted message has either been here before, or was overtaken by messages that are gone.
"""

from typing import NamedTuple

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import REJECTED
from cairn.rooms.store.record import DISPLACED, KIND, PLACED, Record, decode_record
from cairn.rooms.store.schema import RECORDS
from cairn.rooms.stored_room import StoredRoom


class Reach(NamedTuple):
    depth: int
    origin_server_ts: int


LAST_HEARD = Records(
    68,
    "reach of compacted messages",
    Reach,
    Retention(Keep.FLOOR, "A row for each server that has had a room's message compacted."),
)


def is_covered(room: StoredRoom, event: Event) -> bool:
    reach = LAST_HEARD.get(room.shard, room.room_id, server_of(event.sender))
    return (
        reach is not None
        and event.depth <= reach.depth
        and event.origin_server_ts <= reach.origin_server_ts
    )


def note_cut(room: StoredRoom, cut: int) -> None:
    """Before the cut is made. It reads every record, but only one body of each server. Pauses."""
    authors: dict[int, int] = {}
    newest: dict[str, int] = {}
    for key, data in RECORDS.under(room.shard, room.prefix, room.events.key(room.head.cut + 1)):
        if (number := int.from_bytes(key[-8:])) > cut:
            break
        if _is_live_message(record := decode_record(number, data)):
            if record.author:
                authors[record.author] = number
            elif entry := room.entry(number):
                newest[server_of(entry.event.sender)] = number
        room.shard.pause()
    for author, number in authors.items():
        server = server_of(room.graph.node(author).key[1])
        newest[server] = max(number, newest.get(server, 0))
        room.shard.pause()
    newest.pop(room.shard.server_name, None)
    for number in sorted(newest.values()):
        if entry := room.entry(number):
            _extend(room, entry.event)
        room.shard.pause()


def _is_live_message(record: Record) -> bool:
    return record.flags & (KIND | PLACED | DISPLACED) == PLACED and record.verdict is not REJECTED


def _extend(room: StoredRoom, event: Event) -> None:
    key = room.room_id, server_of(event.sender)
    old = LAST_HEARD.get(room.shard, *key) or Reach(0, 0)
    new = Reach(max(old.depth, event.depth), max(old.origin_server_ts, event.origin_server_ts))
    LAST_HEARD.put(room.shard, *key, value=new)
