"""How far each other server's compacted messages reach, for when their anchors have expired.

A server sends its events in order. So one that is neither deeper nor newer than its last
compacted message has either been here before, or was overtaken by messages that are gone.

Cuts before format 4 kept no figures. For a server that has none, the date of the last such cut
stands in.
"""

from collections.abc import Iterator
from typing import NamedTuple

from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import ACCEPTED, SOFT_FAILED
from cairn.rooms.store import checkpoints
from cairn.rooms.store.record import MESSAGE, PLACED, REDACTED, author_in
from cairn.rooms.store.schema import RECORDS
from cairn.rooms.stored_room import StoredRoom

_LIVE_MESSAGES = {MESSAGE | PLACED | r | v for r in (0, REDACTED) for v in (ACCEPTED, SOFT_FAILED)}
"""The flags of those that joined the end of the timeline."""
_BEFORE_FORMAT_4 = ""
"""Stands for a server, in the row that has the date of the last cut that kept no figures."""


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
    if reach is None:
        return event.origin_server_ts < _last_cut_without_figures(room).origin_server_ts
    return event.depth <= reach.depth and event.origin_server_ts <= reach.origin_server_ts


def note_cut(room: StoredRoom, cut: int) -> None:
    """Before the cut is made. It reads every record, but only one body of each server. Pauses."""
    LAST_HEARD.put(
        room.shard, room.room_id, _BEFORE_FORMAT_4, value=_last_cut_without_figures(room)
    )
    newest: dict[str, int] = {}
    for author, number in _newest_by_author(room, cut):
        if author:
            server = room.graph.server_of_member(author)
        elif entry := room.entry(number):
            server = server_of(entry.event.sender)
        else:
            continue
        newest[server] = max(number, newest.get(server, 0))
        room.shard.pause()
    newest.pop(room.shard.server_name, None)
    for number in sorted(newest.values()):
        if entry := room.entry(number):
            _extend(room, entry.event)
        room.shard.pause()


def _last_cut_without_figures(room: StoredRoom) -> Reach:
    if (row := LAST_HEARD.get(room.shard, room.room_id, _BEFORE_FORMAT_4)) is not None:
        return row
    last = checkpoints.latest(room)
    return Reach(0, last.created_ts if last else 0)


def _newest_by_author(room: StoredRoom, cut: int) -> Iterator[tuple[int, int]]:
    """Numbers of member events and messages. Each from before format 4 comes, with no author."""
    start, end = room.events.key(room.head.cut + 1), room.events.key(cut + 1)
    newest: dict[int, bytes] = {}
    while start < end:
        rows, start = RECORDS.leading(room.shard, start, end, PAGE_ROWS)
        for key, data in rows.items():
            if data and data[0] in _LIVE_MESSAGES:
                if not (author := author_in(data)):
                    yield 0, int.from_bytes(key[-8:])
                elif key > newest.get(author, b""):
                    newest[author] = key
        room.shard.pause()
    yield from ((author, int.from_bytes(key[-8:])) for author, key in newest.items())


def _extend(room: StoredRoom, event: Event) -> None:
    key = room.room_id, server_of(event.sender)
    old = LAST_HEARD.get(room.shard, *key) or Reach(0, 0)
    new = Reach(max(old.depth, event.depth), max(old.origin_server_ts, event.origin_server_ts))
    LAST_HEARD.put(room.shard, *key, value=new)
