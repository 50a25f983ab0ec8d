"""Keeping a room's `message_bytes` true through cuts.

A cut takes off the length of what it drops. That is less than was added for a message that has been
redacted, and earlier releases took off a guess. So the figure is kept in two parts, for the events
up to a mark and for the rest. A cut that passes the mark takes off the whole first part, with any
error in it, and moves the mark to the newest event.
"""

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.room import Room

OLDER = Records(
    1700, "bytes of older messages", tuple[int, int], Retention(Keep.FLOOR, "A row a room.")
)
"""By room: the mark, and the part of the figure that is for the events up to it."""


class Weighing:
    """Of the messages that one cut drops."""

    def __init__(self, room: Room) -> None:
        self._room, head = room, room.head
        self._mark, self._older = OLDER.get(room.shard, room.room_id) or (
            head.last,
            head.message_bytes,
        )
        self._dropped_older = self._dropped_newer = 0

    def add(self, number: int, json_bytes: int) -> None:
        if number <= self._mark:
            self._dropped_older += json_bytes
        else:
            self._dropped_newer += json_bytes

    def commit(self, cut: int) -> None:
        """The caller saves the head."""
        room, head = self._room, self._room.head
        older = max(0, self._older - self._dropped_older) if cut < self._mark else 0
        newer = max(0, head.message_bytes - self._older - self._dropped_newer)
        head.message_bytes = older + newer if cut < head.last else 0
        if level_of(room.shard) >= 7:
            row = (self._mark, older) if cut < self._mark else (head.last, head.message_bytes)
            OLDER.put(room.shard, room.room_id, value=row)
