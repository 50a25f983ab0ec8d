"""Lifts the precautions that format 4 took from unverified events that came after our join."""

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.federation.verify.shard.left_out_store import (
    rooms_with_left_out,
    withdraw_late_precautions,
)
from cairn.rooms.registry import open_room


@migration(4)
def review_precautions(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, 3)
    for room_id in rooms_with_left_out(shard):
        if (room := open_room(shard, room_id)) and (room.head.precautions or room.head.veils):
            with room.writing():
                withdraw_late_precautions(room)
        shard.pause()
