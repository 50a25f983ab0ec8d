"""Limiting what is stored for good on behalf of those outside a room.

That is a stranger's knock, or an event from a sender whom the room has shut out. Neither can be
deleted. So each counts against its server's share as a stranger for that class's lifetime, which
bounds the rate at which outsiders grow the floor.
"""

from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import charge, deletes, make_room, release
from cairn.cluster.shard.budget_classes import DAY_MS, STRANGERS
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.events import Event
from cairn.rooms.membership.expected_invites import is_judged
from cairn.rooms.room import Room
from cairn.runtime import clock

SPENT = Records(
    67,
    "bytes stored for outsiders",
    int,
    Retention(Keep.EXPIRES, "A row for each origin and day, for 30 days.", (STRANGERS,)),
)


def spend(shard: Shard, origin: str, size: int) -> bool:
    """Count what is about to be stored for good, unless the origin has had its share.

    It may suspend, so call it before any write.
    """
    if is_allowed := make_room(shard, STRANGERS, origin, size):
        count(shard, origin, size)
    return is_allowed


def check_handshake(room: Room, origin: str, event: Event) -> bool:
    """Whether a knock or leave must be counted. It may suspend, or refuse for lack of space."""
    is_answer = event.membership == "leave" and room.membership(event.sender) == "invite"
    if is_answer or origin in room.joined_servers or is_judged(room, event):
        return False
    Payer(STRANGERS.name, origin).require_room(room.shard, len(event.json))
    return True


def count(shard: Shard, origin: str, size: int) -> None:
    charge(shard, STRANGERS, origin, size)
    day = clock.now_ms() // DAY_MS
    SPENT.put(shard, origin, day, value=(SPENT.get(shard, origin, day) or 0) + size)


@deletes(STRANGERS)
def _forgive(shard: Shard, owner: str, before_ms: int) -> None:
    for key, size in SPENT.under(shard, owner):
        if (day := parts_of(key, int)[0]) * DAY_MS < before_ms:
            SPENT.delete(shard, owner, day)
            release(shard, STRANGERS, owner, size)
