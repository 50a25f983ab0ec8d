"""What an origin's events may take of the disk budget while they are of no use to the room.

A server with a member in the room draws on `INBOX`, and any other on `STRANGERS`. Once that has
refused it, a server that is in some other room of ours draws on `INBOX` too. For what is stored for
good, see `membership.outsiders`.
"""

from contextlib import suppress

from cairn.cluster.budget.lending import capacity, common_part
from cairn.cluster.budget.reservations import (
    LoanPending,
    has_room,
    held,
    is_full,
    make_room,
    own_part,
)
from cairn.cluster.shard.budget_classes import EVERYONE, INBOX, STRANGERS, BudgetClass
from cairn.cluster.shard.shard import Shard
from cairn.rooms.membership.intents import join_under_way
from cairn.rooms.registry import OpenRooms
from cairn.runtime import clock
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

LIGHT_BYTES = 64 << 10
HEADROOM_BYTES = 1 << 20
"""Origins that hold more than `LIGHT_BYTES` leave this much of a shard's part to the rest."""
PEERS = MemoryClass("peers that the strangers' share has refused", 2 * MIB)


class Peers:
    def __init__(self, shard: Shard) -> None:
        self.answers: Cache[str, tuple[bool, float]] = Cache(PEERS)
        """Whether each server shares a room with us, and until when that is believed."""

    def shares_room(self, server: str) -> bool | None:
        answer = self.answers.get(server)
        return answer[0] if answer and clock.monotonic_s() < answer[1] else None


def class_for(shard: Shard, room_id: str, origin: str) -> BudgetClass:
    room = shard.local(OpenRooms).by_id(room_id)
    if room is not None and room.is_joined:
        is_peer = origin in room.joined_servers or shard.local(Peers).shares_room(origin)
        return INBOX if is_peer else STRANGERS
    return INBOX if join_under_way(shard, room_id) else STRANGERS


def has_space(shard: Shard, budget_class: BudgetClass, origin: str, size: int) -> bool:
    """It may suspend for a room's own server, which should not be refused just before a loan."""
    if budget_class is STRANGERS:
        return has_room(shard, STRANGERS, origin, size)
    with suppress(LoanPending):  # As for a stranger, `is_quota_full` tells the two apart.
        return all(make_room(shard, INBOX, *claim) for claim in _claims(shard, origin, size))
    return False


def is_quota_full(shard: Shard, budget_class: BudgetClass, origin: str, size: int) -> bool:
    claims = _claims(shard, origin, size) if budget_class is INBOX else [(origin, size)]
    return any(is_full(shard, budget_class, *claim) for claim in claims)


def most_for_origin(shard: Shard, budget_class: BudgetClass) -> int:
    """What one origin could hold on this shard, if nobody else held any."""
    of_own_part = int(own_part(shard, budget_class) * budget_class.owner_share)
    of_class = int(capacity(shard.host, budget_class) * budget_class.owner_share)
    return min(of_class, of_own_part + common_part(shard.host, budget_class))


def _claims(shard: Shard, origin: str, size: int) -> list[tuple[str, int]]:
    """Owners and sizes for which there must be room."""
    if held(shard, INBOX, origin) <= LIGHT_BYTES:
        return [(origin, size)]
    headroom = min(HEADROOM_BYTES, capacity(shard.host, INBOX) // 8)
    return [(EVERYONE, size + headroom), (origin, size)]
