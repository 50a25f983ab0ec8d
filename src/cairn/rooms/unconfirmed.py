"""Shared rooms in which, after a restore, no other server confirms that we have a member.

All of ours may have left since the backup. A refusal does not prove that, so nobody is taken out:
the members and the operator are told, until another server's event arrives or our members leave.
"""

from cairn.cluster.restores import last_restore
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, add_task
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import Entry
from cairn.rooms.stored_room import StoredRoom

TELL_UNCONFIRMED = "tell a member of an unconfirmed room"

UNCONFIRMED = Records(
    232, "rooms unconfirmed after a restore", bool, Retention(Keep.FLOOR, "At most a row a room.")
)


def note_unconfirmed(room: StoredRoom) -> None:
    shard = room.shard
    if room.is_joined and len(room.joined_servers) > 1:
        UNCONFIRMED.put(shard, room.room_id, value=True)
        for user_id, _ in room.members("join", server=shard.server_name):
            add_task(shard, Task(TELL_UNCONFIRMED, user_id, room.room_id.encode()))
            shard.pause()


def follow_event(room: StoredRoom, entry: Entry) -> None:
    shard = room.shard
    if last_restore(shard) is None or not UNCONFIRMED.get(shard, room.room_id):
        return
    if not room.is_joined or server_of(entry.event.sender) != shard.server_name:
        UNCONFIRMED.delete(shard, room.room_id)


def unconfirmed_rooms(shard: Shard) -> list[str]:
    return [parts_of(key, str)[0] for key, _ in UNCONFIRMED.under(shard)]
