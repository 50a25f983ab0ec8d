"""Names the rooms in which a reset of state may have been signed before level 7.

That cannot be undone, and a cut leaves no trace of which event did it. What stays is a ban or a
join that is stored and goes on from the user's current membership, yet is not in force.
"""

import logging

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.protocol.names import MEMBER
from cairn.rooms.model import ACCEPTED
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room

logger = logging.getLogger(__name__)

STALE_EXTREMITIES = 100
MAX_NAMED = 20


@migration(152, level=7)
def name_voided_members(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, STALE_EXTREMITIES)
    mend_each_room(shard, progress, lambda head: head.lines, _name_voided)


def _name_voided(room: Room) -> None:
    voided: dict[str | None, set[str]] = {"ban": set(), "join": set()}
    for number, node in room.graph.nodes(0) if room.is_joined else ():
        held = room.state_number(node.key) if node.key[0] == MEMBER else number
        if not held or held in node.auth:
            membership, user_id = room.history.membership(node.key, number), node.key[1]
            is_accepted = room.events.kept_record(number).verdict is ACCEPTED
            if is_accepted and membership in voided and membership != room.membership(user_id):
                voided[membership].add(user_id)
        room.shard.pause()
    for membership, users in voided.items():
        if users:
            logger.warning(
                "A fork or a gap has voided the %s of %d users in %s, such as %s. "
                "Have its moderators check them",
                membership,
                len(users),
                room.room_id,
                sorted(users)[:MAX_NAMED],
            )
