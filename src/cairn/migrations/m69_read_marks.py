"""Format 5 forgot a member's read marks in all but their newest threads."""

from collections import Counter
from itertools import groupby

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import key_of, parts_of
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.receipts import MAX_PER_USER, RECEIPTS, own_receipts
from cairn.rooms.notifications import read_marks
from cairn.rooms.notifications.earlier_marks import keep_mark
from cairn.rooms.notifications.recent import live_alert
from cairn.rooms.notifications.tallies import tallied_thread
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.room import Room
from cairn.rooms.views.updates import MAIN_THREAD


@migration(read_marks.RECEIPTS_MIGRATION)
def note_forgotten_receipts(shard: Shard, progress: Progress) -> None:
    """They are gone for good. Each was older than the oldest that its member still has."""
    with shard.in_background():
        for room_id in room_ids(shard):
            if (room := open_room(shard, room_id)) is not None:
                _note_receipts_of(room)
            shard.pause()


def _note_receipts_of(room: Room) -> None:
    counts = Counter[str]()
    for receipt in RECEIPTS.after(room, 0):
        counts[receipt.user_id] += bool(receipt.thread_id)
        room.shard.pause()
    for user_id, count in counts.items():
        if count >= MAX_PER_USER and server_of(user_id) == room.shard.server_name:
            positions = [each.position for each in own_receipts(room, user_id) if each.thread_id]
            if len(positions) >= MAX_PER_USER:
                read_marks.note_forgotten(room, user_id, min(positions))
            room.shard.pause()


@migration(read_marks.SPEECH_MIGRATION)
def recover_where_members_spoke(shard: Shard, progress: Progress) -> None:
    spoken = read_marks.SPOKEN
    rows = spoken.table.under(shard, start=progress.cursor)
    with shard.in_background():
        for (room_id,), of_room in groupby(rows, lambda row: parts_of(row[0], str)):
            members = set()
            for key, marks in of_room:
                if len(spoken.decode(marks)) >= read_marks.MAX_THREADS:
                    members.add(parts_of(key, str, str)[1])
                shard.pause()
            if members and (room := open_room(shard, room_id)) is not None:
                progress.save(key_of(room_id))
                _recover_in(room, members)


def _recover_in(room: Room, members: set[str]) -> None:
    for number in range(room.last_number, room.head.cut, -1):
        alert = live_alert(room, number)
        if alert is None:
            _recover_redacted(room, members, number)
        elif alert.sender in members and alert.is_speech and alert.thread != MAIN_THREAD:
            keep_mark(room, alert.sender, alert.thread, alert.position)


def _recover_redacted(room: Room, members: set[str], number: int) -> None:
    entry = room.entry(number)
    if entry is None or not entry.redacted_by or entry.event.sender not in members:
        return
    if (thread := tallied_thread(room, number)) != MAIN_THREAD:
        keep_mark(room, entry.event.sender, thread, entry.position)
