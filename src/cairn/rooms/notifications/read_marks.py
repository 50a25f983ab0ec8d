"""How far a member has read: by their receipts, and as far as they have spoken in each thread."""

from operator import itemgetter

from cairn.cluster.shard.migrating import unfinished_migrations
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral import older_receipts
from cairn.rooms.ephemeral.receipts import MAX_PER_USER, on_pushed_out, own_receipts
from cairn.rooms.model import Entry, Found
from cairn.rooms.notifications.alerts import alert_of, is_speech
from cairn.rooms.notifications.earlier_marks import earlier_mark, keep_mark
from cairn.rooms.notifications.mentions import last_mentions
from cairn.rooms.notifications.tallies import is_tallied
from cairn.rooms.relations import children_of
from cairn.rooms.room import Room
from cairn.rooms.views.sight import Sight, is_withheld
from cairn.rooms.views.updates import MAIN_THREAD, Receipt

ALL_THREADS = ""
MAX_THREADS = 100
"""Older ones go to `earlier_marks`."""
RECEIPTS_MIGRATION, SPEECH_MIGRATION = 69, 70

SPOKEN = Records(
    222,
    "where members last spoke",
    dict[str, int],
    Retention(Keep.FLOOR, f"Two rows a local user and room, for their last {MAX_THREADS} threads."),
)
"""By room, user and whether it is for threads, so that a plain message rewrites little."""
FORGOTTEN = Records(
    554, "receipts that format 5 forgot", int, Retention(Keep.FLOOR, "Only the upgrade adds rows.")
)
"""By room and user: a position that none of those receipts was after."""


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
        for pushed_out in newest[:-MAX_THREADS]:
            keep_mark(room, sender, *pushed_out)


@on_pushed_out
def _keep_receipt(room: Room, receipt: Receipt) -> None:
    if RECEIPTS_MIGRATION in unfinished_migrations(room.shard):
        note_forgotten(room, receipt.user_id, receipt.position)
    if _is_for_a_thread(room, receipt):
        keep_mark(room, receipt.user_id, receipt.thread_id, receipt.read_position)
        older_receipts.keep(room, receipt)


def _is_for_a_thread(room: Room, receipt: Receipt) -> bool:
    """Made-up threads must take no space. What relates to a reply can outlast every reply."""
    thread = receipt.thread_id
    if thread == MAIN_THREAD or any(children_of(room, thread)):
        return True
    if any(each.thread == thread for each in last_mentions(room, receipt.user_id)):
        return True
    found = room.lookup(receipt.event_id)
    return isinstance(found, Found) and is_tallied(room, found.entry.number, thread)


class ReadMarks:
    """One member's, for the length of one count."""

    def __init__(self, sight: Sight) -> None:
        room, user_id = self._room, self._user_id = sight.room, sight.viewer.user_id
        shard, receipts = room.shard, own_receipts(room, user_id)
        spoken = SPOKEN.get(shard, room.room_id, user_id, 1) or {}
        self._marks = (SPOKEN.get(shard, room.room_id, user_id, 0) or {}) | spoken
        for receipt in receipts:
            self.advance(receipt.thread_id, receipt.read_position)
        self.everywhere = max(sight.standing.position, self._marks.get(ALL_THREADS, 0))
        """Every thread is read up to this position."""
        self.in_threads = self.everywhere
        """Every thread but the main one is."""
        is_full = {
            SPEECH_MIGRATION: len(spoken) >= MAX_THREADS,
            RECEIPTS_MIGRATION: sum(bool(each.thread_id) for each in receipts) >= MAX_PER_USER,
        }
        self._has_earlier, self._looked_up = any(is_full.values()), {ALL_THREADS}
        self.is_complete = True
        """False while the upgrade is still finding the marks that format 5 forgot."""
        if self._has_earlier:
            self.is_complete = not any(map(is_full.get, unfinished_migrations(shard)))
            self.in_threads = max(self.everywhere, FORGOTTEN.get(shard, room.room_id, user_id) or 0)

    def advance(self, thread: str, position: int) -> None:
        self._marks[thread] = max(self._marks.get(thread, 0), position)

    def of(self, thread: str) -> int:
        """The position up to which the thread is read."""
        if self._has_earlier and thread not in self._looked_up:
            self._looked_up.add(thread)
            self.advance(thread, earlier_mark(self._room, self._user_id, thread))
        floor = self.everywhere if thread in (ALL_THREADS, MAIN_THREAD) else self.in_threads
        return max(floor, self._marks.get(thread, 0))


def last_spoken(sight: Sight) -> int:
    room, user_id = sight.room, sight.viewer.user_id
    rows = (SPOKEN.get(room.shard, room.room_id, user_id, each) or {} for each in (0, 1))
    return max((position for row in rows for position in row.values()), default=0)


def note_forgotten(room: Room, user_id: str, position: int) -> None:
    if FORGOTTEN.get(room.shard, room.room_id, user_id) is None:
        FORGOTTEN.put(room.shard, room.room_id, user_id, value=position)
