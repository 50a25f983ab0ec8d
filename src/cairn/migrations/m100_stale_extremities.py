"""Stops the extremities that level 6 left behind open gaps from resetting their rooms' states."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room
from cairn.rooms.write import overtaking


@migration(100, level=7)
def review_extremities(shard: Shard, progress: Progress) -> None:
    mend_each_room(shard, progress, lambda head: head.gaps and head.tips[1:], _review)


def _review(room: Room) -> None:
    with room.writing():
        overtaking.review(room)
