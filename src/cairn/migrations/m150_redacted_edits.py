"""Hides the edits of messages that were redacted when their bodies had gone.

Format 5 marked none of those messages, and format 6 none that was past the anchor horizon.
It has a second number, as 0.6.0 may have owned the shard since 0.7.0 ran it under the first.
"""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.rooms import relations
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room
from cairn.rooms.sync.missed_redactions import targets_in


@migration(150)
@migration(180)
def hide_redacted_edits(shard: Shard, progress: Progress) -> None:
    mend_each_room(shard, progress, lambda head: head.cut, _hide_edits)


def _hide_edits(room: Room) -> None:
    for target_id in targets_in(room):
        if relations.bundle_of(room, target_id) is not None:
            with room.writing():
                relations.hide_edits(room, target_id)
