"""Joins that a room's server has taken, until we have stored the room or taken them back.

A leave that takes one back may be delayed, and so end up beside a later join in the room's graph.
The later date wins there, so no join begins unless it is dated well after such a leave.
"""

import msgspec

from cairn.accounts.errands import Errand, add_errand
from cairn.cluster.budget.classes import DAY_MS, WORKING
from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.registry import open_room
from cairn.rooms.remote.intents import intend, join_under_way

TAKE_BACK_JOIN = "take back a join"
MARGIN_MS = 5000
"""For the difference between two nodes' clocks."""
WRONG_CLOCK_MS = 120_000
"""No template is this old. A leave that is dated further ahead would bar joins for too long."""


class Unfinished(msgspec.Struct, array_like=True):
    join_id: str
    server: str
    since_ms: int
    left_ms: int = 0
    """The date of the last leave that may have been sent."""


UNFINISHED = Records(
    241,
    "unfinished joins",
    Unfinished,
    Retention(Keep.QUEUE, "Until finished or taken back, for up to a day.", (WORKING,)),
)
"""By room and user. Each has an errand."""


@operation("federation.note_taken")
def note_taken(shard: Shard, room_id: str, join: Event, server: str) -> None:
    if UNFINISHED.get(shard, room_id, join.sender) is None:
        add_errand(shard, Errand(TAKE_BACK_JOIN, room_id, join.sender.encode()))
    UNFINISHED.put(
        shard, room_id, join.sender, value=Unfinished(join.event_id, server, stamp_ms(shard))
    )


def could_lose_to_leave(shard: Shard, room_id: str, made_ms: int) -> bool:
    dates = (each.left_ms for _, each in UNFINISHED.under(shard, room_id) if each.left_ms)
    return any(-WRONG_CLOCK_MS < made_ms - left_ms < MARGIN_MS for left_ms in dates)


@operation("federation.unfinished_join")
def unfinished_join(shard: Shard, room_id: str, user_id: str) -> tuple[Unfinished | None, bool]:
    """What is owed, and whether a join is under way, which may yet settle it.

    Another member's join brings in the room's state, and with that this member.
    """
    room, owed = open_room(shard, room_id), UNFINISHED.get(shard, room_id, user_id)
    if owed and ((room and room.is_joined) or aged_ms(shard) > owed.since_ms + DAY_MS):
        UNFINISHED.delete(shard, room_id, user_id)
        owed = None
    return owed, join_under_way(shard, room_id) is not None


@operation("federation.intend_taking_back")
def intend_taking_back(
    shard: Shard, room_id: str, join_id: str, leave: Event, version: str
) -> bool:
    """False if a join has begun since the leave's template was asked for."""
    owed, is_busy = unfinished_join(shard, room_id, leave.sender)
    if owed is None or owed.join_id != join_id or is_busy:
        return False
    owed.left_ms = leave.origin_server_ts
    UNFINISHED.put(shard, room_id, leave.sender, value=owed)
    intend(shard, room_id, leave.event_id, version)
    return True


@operation("federation.forget_unfinished")
def forget_unfinished(shard: Shard, room_id: str, user_id: str, join_id: str) -> None:
    if (owed := UNFINISHED.get(shard, room_id, user_id)) and owed.join_id == join_id:
        UNFINISHED.delete(shard, room_id, user_id)
