"""Keeping a user's decline and their join from crossing on the way to the room's server.

The two would be siblings in the room's graph, where the leave voids a join by invitation. So no
decline begins while its user holds the room's join lock. And a join first sends the decline again,
since a request that has timed out may still arrive.
"""

import msgspec

from cairn.accounts.memberships import declined_id
from cairn.cluster.budget.classes import WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.events import Event
from cairn.rooms.registry import open_room
from cairn.rooms.remote.intents import join_under_way
from cairn.runtime.clock import now_ms

LIFE_MS = 600_000


class Decline(msgspec.Struct, array_like=True):
    leave: Event
    version: str
    pending_id: str
    """The invite or knock that it ends."""
    sent_ms: int


DECLINES = Records(
    243, "declines that were sent", Decline, Retention(Keep.EXPIRES, "For ten minutes.", (WORKING,))
)
"""By room and user. The row is also the leave's intent."""


@operation("federation.is_joining")
def is_joining(shard: Shard, room_id: str, user_id: str) -> bool:
    """Also if the join has just ended, which the user's own shard may not have heard."""
    room, lock = open_room(shard, room_id), join_under_way(shard, room_id)
    has_joined = room is not None and room.is_joined and room.membership(user_id) == "join"
    return has_joined or (lock is not None and lock.joiner == user_id)


@operation("federation.intend_decline")
def intend_decline(shard: Shard, room_id: str, leave: Event, version: str, pending_id: str) -> bool:
    """False if its user is joining."""
    if is_joining(shard, room_id, leave.sender):
        return False
    DECLINES.put(shard, room_id, leave.sender, value=Decline(leave, version, pending_id, now_ms()))
    return True


@operation("federation.unconfirmed_decline")
def unconfirmed_decline(shard: Shard, room_id: str, user_id: str, held_id: str) -> Decline | None:
    """`held_id` is the user's member event. A confirmed leave or a new invite has replaced it."""
    sent = DECLINES.get(shard, room_id, user_id)
    return sent if sent and held_id in (sent.pending_id, declined_id(sent.pending_id)) else None


@job(60.0)
def expire_declines(shard: Shard) -> None:
    for key, _ in DECLINES.under(shard):
        room_id, user_id = parts_of(key, str, str)
        sent = DECLINES.get(shard, room_id, user_id)
        if sent and abs(now_ms() - sent.sent_ms) > LIFE_MS:
            DECLINES.delete(shard, room_id, user_id)
        shard.pause()
