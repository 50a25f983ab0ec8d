"""Format 5 kept only a member's last mentions, so those before them counted as plain messages."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.rooms.ephemeral.receipts import own_receipts
from cairn.rooms.notifications.mentions import (
    MAX_MENTIONS_KEPT,
    MENTIONS,
    mentioned_by,
    note_earlier,
)
from cairn.rooms.notifications.recent import live_alert
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room


@migration(246)
def find_older_mentions(shard: Shard, progress: Progress) -> None:
    with shard.in_background():
        mend_each_room(shard, progress, lambda head: head.last > MAX_MENTIONS_KEPT, _find)


def _find(room: Room) -> None:
    """It reads only what lies between a member's receipt and the mentions that were kept."""
    unread = dict[str, range]()
    for key, kept in MENTIONS.under(room.shard, room.room_id):
        if len(kept) == MAX_MENTIONS_KEPT:
            receipts = own_receipts(room, user_id := parts_of(key, str)[0])
            read = max((each.read_position for each in receipts if not each.thread_id), default=0)
            if numbers := range(room.events.last_at_position(read) + 1, kept[0].number):
                unread[user_id] = numbers
        room.shard.pause()
    first = max(room.head.cut + 1, min((each.start for each in unread.values()), default=0))
    for number in range(first, max((each.stop for each in unread.values()), default=0)):
        if number > room.head.cut and (alert := live_alert(room, number)):
            for user_id in mentioned_by(alert):
                if number in unread.get(user_id, ()):
                    note_earlier(room, user_id, number)
