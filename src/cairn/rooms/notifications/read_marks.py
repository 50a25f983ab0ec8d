"""How far a member has read: by their receipts, and as far as they have spoken in each thread."""

from operator import itemgetter

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.receipts import MAX_PER_USER, own_receipts
from cairn.rooms.model import Entry
from cairn.rooms.notifications.alerts import alert_of, is_speech
from cairn.rooms.room import Room
from cairn.rooms.views.sight import Sight, is_withheld
from cairn.rooms.views.updates import MAIN_THREAD

ALL_THREADS = ""
MAX_THREADS = 100

SPOKEN = Records(
    222,
    "where members last spoke",
    dict[str, int],
    Retention(Keep.FLOOR, f"Two rows a local user and room, for their last {MAX_THREADS} threads."),
)
"""By room, user and whether it is for threads, so that a plain message rewrites little."""


def note_speech(room: Room, entry: Entry) -> None:
    shard, sender = room.shard, entry.event.sender
    if server_of(sender) != shard.server_name or not is_speech(entry.event):
        return
    if not is_withheld(room, entry):
        thread = alert_of(room, entry).thread
        key = room.room_id, sender, int(thread != MAIN_THREAD)
        marks = (key[2] and SPOKEN.get(shard, *key)) or {}
        newest = sorted((marks | {thread: entry.position}).items(), key=itemgetter(1))
        SPOKEN.put(shard, *key, value=dict(newest[-MAX_THREADS:]))


def read_marks(sight: Sight) -> dict[str, int]:
    """A position for each thread, and under `ALL_THREADS` one for all of them."""
    room, user_id = sight.room, sight.viewer.user_id
    marks = {ALL_THREADS: sight.standing.position}
    for is_threads in (0, 1):
        marks |= SPOKEN.get(room.shard, room.room_id, user_id, is_threads) or {}
    for receipt in own_receipts(room, user_id):
        marks[receipt.thread_id] = max(marks.get(receipt.thread_id, 0), receipt.read_position)
    return marks


def last_spoken(sight: Sight) -> int:
    room, user_id = sight.room, sight.viewer.user_id
    rows = (SPOKEN.get(room.shard, room.room_id, user_id, each) or {} for each in (0, 1))
    return max((position for row in rows for position in row.values()), default=0)


def forgotten_through(sight: Sight) -> int:
    """A position that no thread's mark is after, of those that newer marks have pushed out."""
    room, user_id = sight.room, sight.viewer.user_id
    spoken = list((SPOKEN.get(room.shard, room.room_id, user_id, 1) or {}).values())
    receipts = [each.position for each in own_receipts(room, user_id) if each.thread_id]
    lists = (spoken, MAX_THREADS), (receipts, MAX_PER_USER)
    return max((min(kept) for kept, most in lists if len(kept) >= most), default=0)
