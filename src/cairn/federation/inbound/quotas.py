"""What an origin's events may take of the disk budget while they are of no use to the room.

A server with a member in the room draws on `INBOX`, and any other on `STRANGERS`. So does whatever
is stored for good on behalf of a sender whom the room has shut out. That cannot be taken back, so
it counts for the class's lifetime, which bounds the rate at which it grows.
"""

from cairn.cluster.budget.classes import DAY_MS, EVERYONE, INBOX, STRANGERS, BudgetClass
from cairn.cluster.budget.lending import capacity
from cairn.cluster.budget.reservations import charge, deletes, has_room, held, make_room, release
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.registry import OpenRooms
from cairn.rooms.remote.intents import join_under_way
from cairn.runtime import clock

LIGHT_BYTES = 64 << 10
HEADROOM_BYTES = 1 << 20
"""Origins that hold more than `LIGHT_BYTES` leave this much of a shard's part to the rest."""

SPENT = Records(
    67,
    "bytes stored for outsiders",
    int,
    Retention(Keep.EXPIRES, "A row for each origin and day, for 30 days.", (STRANGERS,)),
)


def class_for(shard: Shard, room_id: str, origin: str) -> BudgetClass:
    room = shard.local(OpenRooms).by_id(room_id)
    if room is not None and room.is_joined:
        return INBOX if origin in room.joined_servers else STRANGERS
    return INBOX if join_under_way(shard, room_id) else STRANGERS


def has_space(shard: Shard, budget_class: BudgetClass, origin: str, size: int) -> bool:
    """It may suspend for a room's own server, which should not be refused just before a loan."""
    if budget_class is STRANGERS:
        return has_room(shard, STRANGERS, origin, size)
    if held(shard, INBOX, origin) > LIGHT_BYTES:
        headroom = min(HEADROOM_BYTES, capacity(shard.host, INBOX) // 8)
        if not make_room(shard, INBOX, EVERYONE, size + headroom):
            return False
    return make_room(shard, INBOX, origin, size)


def spend(shard: Shard, origin: str, size: int) -> bool:
    """Count what is about to be stored for good, unless the origin has had its share."""
    if not has_room(shard, STRANGERS, origin, size):
        return False
    charge(shard, STRANGERS, origin, size)
    day = clock.now_ms() // DAY_MS
    SPENT.put(shard, origin, day, value=(SPENT.get(shard, origin, day) or 0) + size)
    return True


@deletes(STRANGERS)
def _forgive(shard: Shard, owner: str, before_ms: int) -> None:
    for key, size in SPENT.under(shard, owner):
        if (day := parts_of(key, int)[0]) * DAY_MS < before_ms:
            SPENT.delete(shard, owner, day)
            release(shard, STRANGERS, owner, size)
