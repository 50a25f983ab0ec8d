"""The joins under way in a room, which are the reason to keep events that arrive before it does.

One join may await each server's answer. The first to be answered takes the room's join lock, and
stores the room. So a server that never answers holds up only the joins through itself.
"""

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.protocol.events import Event
from cairn.runtime.clock import now_ms

LIFE_MS = 20_000
"""After this long with no word from it, a handshake's front is taken for dead."""
RENEWAL_MS = LIFE_MS // 4
LOCK = ""
"""In place of a server's name, for the join whose answer is being stored."""


class Intent(msgspec.Struct, array_like=True, gc=False):
    event_id: str
    version: str
    expires_ms: int
    knocker: tuple[str, str] | None = None
    joiner: str = ""
    """These two are unused. Rows of format 5 have them."""
    front: str = ""


_LIFETIME = Lifetime(LIFE_MS, lambda intent: intent.expires_ms)
_BRIEF = Retention(Keep.EXPIRES, "Until soon after a join's last step.", (WORKING,), _LIFETIME)
JOINS = Records(149, "joins under way", Intent, _BRIEF)
"""By room and the server that is asked. The lock is by room alone."""


def intend_join(
    shard: Shard, room_id: str, event_id: str, version: str, server: str, front: str = ""
) -> None:
    intent = Intent(event_id, version, now_ms() + LIFE_MS, front=front)
    JOINS.put(shard, *_key(room_id, server), value=intent)


def take_lock(shard: Shard, room_id: str, event_id: str) -> bool:
    """False if the join has been displaced, so that events which follow it may not be kept."""
    for _, intent in _listed(shard, room_id):
        if intent.event_id == event_id:
            JOINS.delete_under(shard, room_id)
            intend_join(shard, room_id, event_id, intent.version, LOCK, intent.front)
            return True
    return False


@operation("federation.renew_join")
def renew_join(
    shard: Shard, room_id: str, event_id: str, version: str, has_lock: bool, front: str
) -> None:
    """A lock that has lapsed, as in a long failover, is taken again if it is free."""
    for server, intent in _listed(shard, room_id):
        if intent.event_id == event_id:
            intend_join(shard, room_id, event_id, version, server, front)
    if has_lock and not join_under_way(shard, room_id):
        intend_join(shard, room_id, event_id, version, LOCK, front)


@operation("federation.end_orphaned_joins")
def end_orphaned_joins(shard: Shard, room_id: str, living_fronts: list[str]) -> None:
    """A join lapses early if it has missed a renewal, and the cluster no longer lists its front."""
    for server, intent in joins_under_way(shard, room_id).items():
        if (
            intent.front not in living_fronts
            and now_ms() > intent.expires_ms - LIFE_MS + RENEWAL_MS
        ):
            intent.expires_ms = now_ms()
            JOINS.put(shard, *_key(room_id, server), value=intent)


@operation("federation.disown_joins")
def disown_joins(shard: Shard, index: int, front: str) -> None:
    """Makes orphans of that front's joins. One that is still under way is its again at renewal."""
    for key, intent in JOINS.under(shard):
        if intent.front == front:
            intent.front = ""
            JOINS.put(shard, *_key(*parts_of(key, str, str)), value=intent)


@operation("federation.end_join")
def end_join(shard: Shard, room_id: str, event_id: str) -> None:
    for server, intent in _listed(shard, room_id):
        if intent.event_id == event_id:
            JOINS.delete(shard, *_key(room_id, server))


def joins_under_way(shard: Shard, room_id: str) -> dict[str, Intent]:
    return {server: each for server, each in _listed(shard, room_id) if each.expires_ms > now_ms()}


def join_under_way(shard: Shard, room_id: str) -> Intent | None:
    """Any of them. All name the same version."""
    return next(iter(joins_under_way(shard, room_id).values()), None)


def _listed(shard: Shard, room_id: str) -> list[tuple[str, Intent]]:
    return [(parts_of(key, str)[0], intent) for key, intent in JOINS.under(shard, room_id)]


def _key(room_id: str, server: str) -> tuple[str, ...]:
    return (room_id,) if server == LOCK else (room_id, server)


def is_being_joined_by(shard: Shard, event: Event) -> bool:
    intent = JOINS.get(shard, event.room_id)
    return intent is not None and intent.event_id == event.event_id
