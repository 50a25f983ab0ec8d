"""Lists the emptied messages and redactions that scrollback stored before level 7."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard import emptied
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room
from cairn.rooms.store.schema import PLACES


@migration(151, level=emptied.FROM_LEVEL)
def list_emptied_history(shard: Shard, progress: Progress) -> None:
    mend_each_room(shard, progress, lambda head: head.gap_depth, _list_emptied)


def _list_emptied(room: Room) -> None:
    rows = PLACES.under(room.shard, room.prefix, room.events.key(room.head.cut + 1))
    emptied.note(room, (int.from_bytes(key[-8:]) for key, _ in rows))
