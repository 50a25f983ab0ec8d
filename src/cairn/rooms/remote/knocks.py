"""Limiting what servers outside a room add to it by knocking, and by taking knocks back.

These are member events, which can never be deleted. So each counts against its server's share as
a stranger for that class's lifetime, which bounds the rate at which strangers grow the floor.
"""

from cairn.cluster.budget.classes import STRANGERS
from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import deletes, release
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.events import Event
from cairn.rooms.remote.expected_invites import is_judged
from cairn.rooms.room import Room
from cairn.runtime.clock import now_ms

HOUR_MS = 3_600_000

KNOCKS = Records(
    232, "strangers' knocks", int, Retention(Keep.EXPIRES, "For 30 days.", (STRANGERS,))
)
"""By origin and hour: the bytes of its events."""


def require_room(room: Room, origin: str, event: Event) -> bool:
    """Whether the event must be charged. It may suspend, or refuse for lack of space."""
    is_answer = event.membership == "leave" and room.membership(event.sender) == "invite"
    if is_answer or origin in room.joined_servers or is_judged(room, event):
        return False
    Payer(STRANGERS.name, origin).require_room(room.shard, len(event.json))
    return True


def charge(shard: Shard, origin: str, event: Event) -> None:
    hour, size = now_ms() // HOUR_MS, len(event.json)
    KNOCKS.put(shard, origin, hour, value=(KNOCKS.get(shard, origin, hour) or 0) + size)
    Payer(STRANGERS.name, origin).charge(shard, size)


@deletes(STRANGERS)
def _release(shard: Shard, origin: str, before_ms: int) -> None:
    for key, size in list(KNOCKS.under(shard, origin)):
        if (hour := parts_of(key, int)[0]) * HOUR_MS < before_ms:
            KNOCKS.delete(shard, origin, hour)
            release(shard, STRANGERS, origin, size)
