"""What a walk back through the timeline has already shown.

An event moves back when a late link proves it to be an ancestor, which can put it in the path of a
reader who has passed it once. So a token carries the stretches that its walk has read, each with
how many moves the room had had by then. What later syncs showed is in `handed`.

When a token is full, its stretches go to a row of the shard, which the next tokens name.
"""

from hashlib import blake2b
from typing import Self

from msgspec import Struct, msgpack

from cairn.cluster.shard.tables import Keep, Retention, Table, key_of
from cairn.protocol.errors import invalid_param
from cairn.rooms.history.cursors import cursor_from
from cairn.rooms.history.handed import Handed, handed_near
from cairn.rooms.model import Cursor, Entry
from cairn.rooms.room import Room
from cairn.rooms.views.news import Viewer
from cairn.storage.engine import prefix_end

MAX_STRETCHES = 8
"""In a token. A new one starts only after a move."""
MAX_WALKS = 32
"""Of one user in one room, whose tokens fill up between one move and the next."""

TRAILS = Table(
    880, "trails of walks", Retention(Keep.COMPACTED, "Until a cut passes the walk's place.")
)
"""By room, user and name. A name is the room's count of moves, and a digest of the row."""

Stretches = tuple[tuple[int, Cursor], ...]


class _Saved(Struct, array_like=True, frozen=True):
    low: Cursor
    stretches: Stretches
    earlier: bytes


_decode = msgpack.Decoder(_Saved).decode


class Trail(Struct, frozen=True):
    low: Cursor
    stretches: Stretches = ()
    """A count of moves and an upper end. Each reaches down to the next, and the last to `low`."""
    saved: int = 0
    """How many of the stretches are in rows."""
    row_name: bytes = b""
    """Of the last such row."""

    @classmethod
    def of(cls, room: Room, viewer: Viewer, token: str | None, cursor: Cursor) -> Self:
        """For a token that `cursor_from` has accepted. Pauses."""
        if token and token[0] == "p":
            # Events are pushed as they arrive, so this sync showed them whenever they moved.
            return cls(cursor, ((0, cursor_from(room, "p" + token[1:].rpartition("_")[2])),))
        carried, _, name = (token or "").partition("_t")
        parts = (part.partition("-") for part in carried.split("_")[1:])
        recent = tuple((int(moves), bytes.fromhex(high)) for moves, _, high in parts)
        earlier = _load(room, viewer, row_name := bytes.fromhex(name))
        return cls(cursor, earlier + recent, len(earlier), row_name)

    def has_shown(self, room: Room, entry: Entry, viewer: Viewer) -> bool:
        if not self.stretches or self.stretches[0][0] == room.head.moves:
            return False
        moves, low = room.order.moves_of(entry.number), self.low
        if not moves:
            return False
        for count, high in reversed(self.stretches):
            if _was_within(moves, Handed(low, high, count)):
                return True
            low = high
        # Only above where the walk began: below that, it is to show all that it passes.
        began, top = self.stretches[0]
        later = [(before, cursor) for before, cursor in moves if before >= began]
        return bool(later) and any(
            _was_within(later, Handed(max(each.low, top), each.high, each.moves))
            for each in handed_near(room, viewer, entry.number)
        )

    def suffix(self, room: Room, viewer: Viewer, moves: int, has_gone_on: bool) -> str:
        """For the token at the end of a page that was read after so many moves."""
        recent, name = self.stretches[self.saved :], self.row_name
        if has_gone_on and not (recent and recent[-1][0] == moves):
            if len(recent) == MAX_STRETCHES:
                recent, name = (), _save(room, viewer, moves, _Saved(self.low, recent, name))
            recent = (*recent, (moves, self.low))
        carried = "".join(stretch_suffix(count, high) for count, high in recent)
        return f"{carried}_t{name.hex()}" if name else carried


def stretch_suffix(moves: int, high: Cursor) -> str:
    """For a token whose holder has read down from `high`, after so many moves."""
    return f"_{moves}-{high.hex()}"


def drop_trails(room: Room) -> None:
    prefix = room.prefix
    for key, row in TRAILS.with_pauses(room.shard, prefix, prefix_end(prefix)):
        if _decode(row).low <= room.cut:
            TRAILS.delete(room.shard, key)


def _load(room: Room, viewer: Viewer, name: bytes) -> Stretches:
    """Pauses."""
    rows: list[_Saved] = []
    while name and (row := TRAILS.get(room.shard, _key(room, viewer, name))):
        rows.append(_decode(row))
        name = rows[-1].earlier
        room.shard.pause()
    return tuple(stretch for each in reversed(rows) for stretch in each.stretches)


def _save(room: Room, viewer: Viewer, moves: int, saved: _Saved) -> bytes:
    row = msgpack.encode(saved)
    name = key_of(moves) + blake2b(row, digest_size=12).digest()
    if TRAILS.get(room.shard, key := _key(room, viewer, name)) is None:
        prefix = _key(room, viewer, key_of(moves))
        if len(TRAILS.scan(room.shard, prefix, prefix_end(prefix), MAX_WALKS)) == MAX_WALKS:
            raise invalid_param("Too many paginations of this room at once. Start this one again")
        TRAILS.put(room.shard, key, row)
    return name


def _key(room: Room, viewer: Viewer, name: bytes) -> bytes:
    return room.prefix + key_of(viewer.user_id) + name


def _was_within(moves: list[tuple[int, Cursor]], stretch: Handed) -> bool:
    was_at = next((cursor for before, cursor in moves if before >= stretch.moves), None)
    return was_at is not None and stretch.low <= was_at < stretch.high
