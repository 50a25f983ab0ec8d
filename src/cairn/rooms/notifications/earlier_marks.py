"""Read marks of threads that have left a member's short lists of the newest ones.

A count looks up only the threads that it meets, so it costs no more for a member who has many.
"""

from hashlib import blake2b

from cairn.cluster.shard.tables import Keep, Retention, Table, key_of_texts
from cairn.rooms.room import Room

_SUBJECT_BYTES = 16

_UNTIL_CUT = Retention(Keep.COMPACTED, "Until a cut passes the mark.")
MARKS = Table(552, "earlier read marks", _UNTIL_CUT)
"""By room, and a hash of the member and the thread: a position."""
BY_POSITION = Table(553, "earlier read marks, by position", _UNTIL_CUT)


def earlier_mark(room: Room, user_id: str, thread: str) -> int:
    return int.from_bytes(MARKS.get(room.shard, room.prefix + _subject(user_id, thread)) or b"")


def keep_mark(room: Room, user_id: str, thread: str, position: int) -> None:
    """A mark never moves back."""
    shard, subject = room.shard, _subject(user_id, thread)
    if position > (old := earlier_mark(room, user_id, thread)):
        if old:
            BY_POSITION.delete(shard, room.prefix + old.to_bytes(8) + subject)
        MARKS.put(shard, room.prefix + subject, position.to_bytes(8))
        BY_POSITION.put(shard, room.prefix + position.to_bytes(8) + subject, b"\1")


def drop_marks(room: Room) -> None:
    """What is compacted counts as read."""
    if (last_cut := room.events.record(room.head.cut)) is not None:
        end = room.prefix + (last_cut.position + 1).to_bytes(8)
        for key, _ in BY_POSITION.with_pauses(room.shard, room.prefix, end):
            MARKS.delete(room.shard, room.prefix + key[-_SUBJECT_BYTES:])
            BY_POSITION.delete(room.shard, key)


def _subject(user_id: str, thread: str) -> bytes:
    return blake2b(key_of_texts(user_id, thread), digest_size=_SUBJECT_BYTES).digest()
