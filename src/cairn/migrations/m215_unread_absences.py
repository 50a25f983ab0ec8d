"""Takes up the absences that level 7 had not read to their end."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.federation.fetch.shard import absences
from cairn.federation.fetch.shard.absences_at_level_7 import UNREAD
from cairn.rooms.registry import open_room


@migration(215, level=absences.FROM_LEVEL)
def take_up_unread_absences(shard: Shard, progress: Progress) -> None:
    for key, joins in UNREAD.under(shard):
        [room_id] = parts_of(key, str)
        if room := open_room(shard, room_id):
            with room.writing():
                for join in joins:
                    absences.note_return(room, join)
        UNREAD.delete(shard, room_id)
        shard.pause()
