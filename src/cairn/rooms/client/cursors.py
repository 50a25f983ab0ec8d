"""Pagination tokens: a place in one room's timeline.

`c` and hex digits is a cursor. `p` and a number is a position in the room's shard, which is all
that a front knows; it means the boundary just after everything up to that position. A cursor
may be followed by a trail (see `trails`), and a position by the last one that its sync showed.
"""

import re

from cairn.protocol.errors import invalid_param
from cairn.rooms.model import Cursor
from cairn.rooms.room import Room

_CURSOR = "(?:[0-9a-f]{2}){0,1024}"
_POSITIONS = "p[0-9]{1,19}(?:_[0-9]{1,19})?"
_TOKEN = re.compile(f"c{_CURSOR}(?:_[0-9]{{1,19}}-{_CURSOR}){{0,8}}|{_POSITIONS}")


def cursor_token(cursor: Cursor) -> str:
    return "c" + cursor.hex()


def position_token(position: int, shown_through: int | None = None) -> str:
    return f"p{position}" if shown_through is None else f"p{position}_{shown_through}"


def cursor_from(room: Room, token: str, *, is_older_end: bool = False) -> Cursor:
    if not _TOKEN.fullmatch(token):
        raise invalid_param("This server did not issue that token")
    if token[0] == "c":
        return bytes.fromhex(token[1:].partition("_")[0])
    position = min(int(token[1:].partition("_")[0]), room.position)
    return room.cursor_since(position) if is_older_end else room.cursor_at(position)
