"""What a walk back through the timeline has already shown.

An event moves back when a late link proves it to be an ancestor, which can put it in the path of a
reader who has passed it once. So a token carries the stretches that its walk has read, each with
how many moves the room had had by then. What later syncs showed is in `handed`.
"""

from typing import Self

from msgspec import Struct

from cairn.rooms.history.cursors import cursor_from
from cairn.rooms.history.handed import Handed, handed_near
from cairn.rooms.model import Cursor, Entry
from cairn.rooms.room import Room
from cairn.rooms.views.news import Viewer

MAX_STRETCHES = 8
"""A new one starts only after a move."""


class Trail(Struct, frozen=True):
    low: Cursor
    stretches: tuple[tuple[int, Cursor], ...] = ()
    """A count of moves and an upper end. Each reaches down to the next, and the last to `low`."""

    @classmethod
    def of(cls, room: Room, token: str | None, cursor: Cursor) -> Self:
        """For a token that `cursor_from` has accepted."""
        if token and token[0] == "p":
            # Events are pushed as they arrive, so this sync showed them whenever they moved.
            return cls(cursor, ((0, cursor_from(room, "p" + token[1:].rpartition("_")[2])),))
        parts = (part.partition("-") for part in (token or "").split("_")[1:])
        return cls(cursor, tuple((int(moves), bytes.fromhex(high)) for moves, _, high in parts))

    def has_shown(self, room: Room, entry: Entry, viewer: Viewer) -> bool:
        if not self.stretches or self.stretches[0][0] == room.head.moves:
            return False
        moves, low = room.order.moves_of(entry.number), self.low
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

    def suffix(self, moves: int, has_gone_on: bool) -> str:
        """For the token at the end of a page that was read after so many moves."""
        stretches = self.stretches
        if has_gone_on and not (stretches and stretches[-1][0] == moves):
            stretches = (*stretches, (moves, self.low))[-MAX_STRETCHES:]
        return "".join(f"_{count}-{high.hex()}" for count, high in stretches)


def _was_within(moves: list[tuple[int, Cursor]], stretch: Handed) -> bool:
    was_at = next((cursor for before, cursor in moves if before >= stretch.moves), None)
    return was_at is not None and stretch.low <= was_at < stretch.high
