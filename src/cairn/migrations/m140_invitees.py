"""Before level 7, a room did not hear of its invitees' devices."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.rooms.ephemeral.companions import OUTGROWN, enrol
from cairn.rooms.registry import open_room, room_ids


@migration(140)
def track_invitees(shard: Shard, progress: Progress) -> None:
    for room_id in room_ids(shard, progress.cursor.decode()):
        if (room := open_room(shard, room_id)) and OUTGROWN.get(shard, room_id) is None:
            enrol(room, "invite")
        progress.save(room_id.encode())
        shard.pause()
