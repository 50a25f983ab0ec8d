"""Pagination tokens: a place in one room's timeline.

`c` and hex digits is a cursor. `p` and a number is a position in the room's shard, which is all
that a front knows; it means the boundary just after everything up to that position. A cursor
may be followed by a trail (see `trails`), and a position by the last one that its sync showed.
A position that was taken from a sync token is followed by `.` and its era.
"""

import re

from cairn.cluster.shard.eras import Eras
from cairn.protocol.errors import invalid_param
from cairn.rooms.model import Cursor
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.imported_places import (
    late_boundary,
    next_imported_slot,
    own_stream,
    slots_at,
)
from cairn.rooms.store.schema import NUMBER_BYTES

_CURSOR = "(?:[0-9a-f]{2}){0,1024}"
_POSITIONS = "p[0-9]{1,19}(?:[_.][0-9]{1,19})?"
_TRAIL = f"(?:_[0-9]{{1,19}}-{_CURSOR}){{0,8}}(?:_t[0-9a-f]{{40}})?"
_TOKEN = re.compile(f"c{_CURSOR}{_TRAIL}|{_POSITIONS}")
SYNAPSE_TOKEN = re.compile(
    r"(?:[sm]|t(?P<depth>[0-9]{1,19})-)(?P<stream>-?[0-9]{1,19})"
    r"(?P<ahead>(?:~[0-9]{1,19}\.[0-9]{1,19})*)(?:[_~][0-9_~.m]*)?"
)
"""A page token or a sync token from before a move from Synapse."""


def cursor_token(cursor: Cursor) -> str:
    return "c" + cursor.hex()


def position_token(position: int, shown_through: int | None = None) -> str:
    return f"p{position}" if shown_through is None else f"p{position}_{shown_through}"


def dated_token(position: int, era: int) -> str:
    return f"p{position}.{era}" if position else position_token(0)


def position_from(room: Room, token: str, *, is_older_end: bool = False) -> int:
    """One that was rolled back is moved to where the stretch that it ends can lack nothing."""
    text, is_dated, era = token[1:].partition("_")[0].partition(".")
    position = int(text)
    if is_dated and (kept := room.shard.local(Eras).surviving(int(era), position)) < position:
        position = kept if is_older_end else room.position
    return min(position, room.position)


def last_imported_before(room: Room, token: str) -> int | None:
    """The last event that Synapse's sync token surely covers. None if no event was imported."""
    imported = SYNAPSE_TOKEN.fullmatch(token)
    if imported and (slots := slots_at(room.shard, room.prefix, *_imported_place(room, imported))):
        return slots[0]
    return 0 if room.head.cut or not imported else None


def _imported_place(room: Room, token: re.Match[str]) -> tuple[int, int]:
    pairs = (each.split(".") for each in token["ahead"].split("~")[1:])
    ahead = {int(persister): int(stream) for persister, stream in pairs}
    stream = own_stream(room.shard, room.room_id, int(token["stream"]), ahead)
    return int(token["depth"] or 0), stream


def cursor_from(room: Room, token: str, *, is_older_end: bool = False) -> Cursor:
    if imported := SYNAPSE_TOKEN.fullmatch(token):
        place = _imported_place(room, imported)
        if boundary := late_boundary(room.shard, room.room_id, *place):
            return boundary
        if slots := slots_at(room.shard, room.prefix, *place):
            following = next_imported_slot(room.shard, room.prefix, slots[1])
            if following and not is_older_end:  # After whatever has filled a gap before it.
                return following.to_bytes(NUMBER_BYTES) + LIVE
            return room.order.boundary_after(slots[0] if is_older_end else slots[1])
        if room.head.cut:
            return room.order.boundary_after(0)
    if not _TOKEN.fullmatch(token):
        raise invalid_param("This server did not issue that token")
    if token[0] == "c":
        return bytes.fromhex(token[1:].partition("_")[0])
    position = position_from(room, token, is_older_end=is_older_end)
    return room.cursor_since(position) if is_older_end else room.cursor_at(position)
