"""Handshake events, committed before they are signed.

A handshake event is signed before any room holds it. Committing it first means that a sealed
cluster or a deposed owner cannot get it signed. A join's intent is also the room's join lock, and
the reason to keep events that arrive before the room does.
"""

import msgspec

from cairn.cluster.budget.classes import WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.runtime.clock import now_ms

LIFE_MS = 20_000
KNOCK_LIFE_MS = 120_000
"""It outlasts the handshake, which a refusal of the knock can overtake."""


class Intent(msgspec.Struct, array_like=True, gc=False):
    event_id: str
    version: str
    expires_ms: int
    knocker: tuple[str, str] | None = None
    """Of a knock: the user, and their member event before it."""
    joiner: str = ""


_BRIEF = Retention(
    Keep.EXPIRES, "For 20 seconds after a handshake's last step; a knock's for 120.", (WORKING,)
)
INTENTS = Records(148, "handshake intents", Intent, _BRIEF)
JOINS = Records(149, "joins under way", Intent, _BRIEF)


@operation("federation.intend")
def intend(shard: Shard, room_id: str, event_id: str, version: str) -> None:
    INTENTS.put(shard, room_id, event_id, value=Intent(event_id, version, now_ms() + LIFE_MS))


@operation("federation.intend_knock")
def intend_knock(shard: Shard, room_id: str, knock: Event, version: str, began_from: str) -> None:
    intent = Intent(knock.event_id, version, now_ms() + KNOCK_LIFE_MS, (knock.sender, began_from))
    INTENTS.put(shard, room_id, knock.event_id, value=intent)


@operation("federation.version_of_knock")
def version_of_knock(shard: Shard, room_id: str, user_id: str) -> str | None:
    knocks = (intent for _, intent in INTENTS.under(shard, room_id))
    return next((k.version for k in knocks if k.knocker and k.knocker[0] == user_id), None)


@operation("federation.intend_join")
def intend_join(shard: Shard, room_id: str, event_id: str, version: str, joiner: str = "") -> bool:
    """Take or renew the room's join lock. False if another join holds it."""
    holder = join_under_way(shard, room_id)
    if holder and holder.event_id != event_id:
        return False
    JOINS.put(shard, room_id, value=Intent(event_id, version, now_ms() + LIFE_MS, joiner=joiner))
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


@job(60.0)
def expire_intents(shard: Shard) -> None:
    for records in (INTENTS, JOINS):
        for key, intent in list(records.under(shard)):
            if intent.expires_ms < now_ms():
                records.table.delete(shard, key)
