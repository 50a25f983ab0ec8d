"""Keeping a room's `message_bytes` true through cuts.

A cut takes off the length of what it drops. That is less than was added for a message that has been
redacted, and earlier releases took off a guess. So the figure is kept in two parts, for the events
up to a mark and for the rest. A cut that passes the mark takes off the whole first part, with any
error in it, and moves the mark to the newest event.
"""

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.room import Room


class Older(Struct, array_like=True):
    mark: int
    size: int
    is_guess: bool = False
    """True lengths could use it up early, so it falls by the number of events instead."""


OLDER = Records(1700, "bytes of older messages", Older, Retention(Keep.FLOOR, "A row a room."))


class Weighing:
    """Of the messages that one cut drops."""

    def __init__(self, room: Room) -> None:
        self._room, head = room, room.head
        whole = Older(head.last, head.message_bytes, head.cut > 0)
        self._older = OLDER.get(room.shard, room.room_id) or whole
        self._dropped_older = self._dropped_newer = 0

    def add(self, number: int, json_bytes: int) -> None:
        if number <= self._older.mark:
            self._dropped_older += json_bytes
        else:
            self._dropped_newer += json_bytes

    def commit(self, cut: int) -> None:
        """Before the head has the cut. The caller saves the head."""
        room, head, older = self._room, self._room.head, self._older
        newer = max(0, head.message_bytes - older.size - self._dropped_newer)
        if cut >= older.mark:
            older = Older(head.last, newer if cut < head.last else 0)
            head.message_bytes = older.size
        else:
            guess = older.size * (cut - head.cut) // (older.mark - head.cut)
            older.size = max(0, older.size - (guess if older.is_guess else self._dropped_older))
            head.message_bytes = older.size + newer
        OLDER.put(room.shard, room.room_id, value=older)
