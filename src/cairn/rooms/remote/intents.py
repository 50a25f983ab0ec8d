"""A room's join lock. It is also the reason to keep events that arrive before the room does."""

import msgspec

from cairn.cluster.budget.classes import WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.runtime.clock import now_ms

LIFE_MS = 20_000
"""After this long with no word from it, a handshake's front is taken for dead."""


class Intent(msgspec.Struct, array_like=True, gc=False):
    event_id: str
    version: str
    expires_ms: int


_BRIEF = Retention(Keep.EXPIRES, "For 20 seconds after a join's last step.", (WORKING,))
JOINS = Records(149, "joins under way", Intent, _BRIEF)


@operation("federation.intend_join")
def intend_join(shard: Shard, room_id: str, event_id: str, version: str) -> bool:
    """Take or renew the room's join lock. False if another join holds it."""
    holder = join_under_way(shard, room_id)
    if holder and holder.event_id != event_id:
        return False
    JOINS.put(shard, room_id, value=Intent(event_id, version, now_ms() + LIFE_MS))
    return True


@operation("federation.end_join")
def end_join(shard: Shard, room_id: str, event_id: str) -> None:
    if (holder := JOINS.get(shard, room_id)) and holder.event_id == event_id:
        JOINS.delete(shard, room_id)


def join_under_way(shard: Shard, room_id: str) -> Intent | None:
    intent = JOINS.get(shard, room_id)
    return intent if intent and intent.expires_ms > now_ms() else None


def is_being_joined_by(shard: Shard, event: Event) -> bool:
    intent = JOINS.get(shard, event.room_id)
    return intent is not None and intent.event_id == event.event_id


@job(LIFE_MS / 1000)
def expire_intents(shard: Shard) -> None:
    for key, intent in list(JOINS.under(shard)):
        if intent.expires_ms < now_ms():
            JOINS.table.delete(shard, key)
