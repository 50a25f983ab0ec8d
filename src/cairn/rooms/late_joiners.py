"""Servers that enter a room beside a fork, and so were not sent the events of its other side.

Such a server fetches them when an event cites them, and a quiet room has none. Until then it shows
another state, so the room owes it a merge.
"""

from collections import Counter
from contextlib import suppress
from math import inf

from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import job, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms import upkeep
from cairn.rooms.model import StateChange
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import REMOVALS
from cairn.rooms.write import overtaking

FROM_LEVEL = 8
AFTER_RETURN_MS = 2000
"""One that was put out may have missed much. A newcomer's fork is nearly always cited in time."""

OWED_MERGES = Records(
    2169, "merges owed to servers", int, Retention(Keep.QUEUE, "A row a room.", (WORKING,))
)
"""By room: when it is due."""


def follow_members(room: Room, changes: list[StateChange]) -> None:
    shard = room.shard
    if not _is_forked(room) or level_of(shard) < FROM_LEVEL or is_importing(shard):
        return
    joins = [each for each in changes if each.new_membership == "join" != each.old_membership]
    for server, count in Counter(server_of(each.key[1]) for each in joins).items():
        if server != shard.server_name and room.joined_servers.get(server, 0) <= count:
            is_return = REMOVALS.get(shard, room.room_id, server) is not None
            due_ms = aged_ms(shard) + (AFTER_RETURN_MS if is_return else upkeep.MAX_FORKED_S * 1000)
            earlier_ms = OWED_MERGES.get(shard, room.room_id) or due_ms
            OWED_MERGES.put(shard, room.room_id, value=min(due_ms, earlier_ms))
            wake(shard, pay_merges)


@job(1.0)
def pay_merges(shard: Shard) -> float:
    next_ms = inf
    for key, due_ms in OWED_MERGES.under(shard):
        [room_id] = parts_of(key, str)
        if due_ms <= aged_ms(shard):
            with suppress(MatrixError):  # A room that takes no writes just now is tried again.
                _merge(require_room(shard, room_id))
            if OWED_MERGES.get(shard, room_id) is None:
                continue
            OWED_MERGES.put(
                shard, room_id, value=(due_ms := aged_ms(shard) + upkeep.MAX_FORKED_S * 1000)
            )
        next_ms = min(next_ms, due_ms)
        shard.pause()
    return (next_ms - aged_ms(shard)) / 1000


def _merge(room: Room) -> None:
    """It stays owed while no member may send it, or while it could reset the room's state."""
    if _is_forked(room) and not overtaking.may_merge_reset(room):
        upkeep.merge(room)
    with room.writing():
        if not (_is_forked(room) and room.is_joined):
            OWED_MERGES.delete(room.shard, room.room_id)


def _is_forked(room: Room) -> bool:
    return len(room.head.tips) > 1 or bool(room.head.parked)
