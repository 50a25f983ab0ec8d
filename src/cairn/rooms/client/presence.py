"""Presence. A user's shard knows it, and tells the rooms that also carry their device changes.

It is held in memory, apart from a local user's status message. After a failover everyone on the
shard counts as offline until they are next heard from.
"""

from dataclasses import dataclass
from typing import ClassVar

import msgspec

from cairn.cluster.settings import Section
from cairn.cluster.shard.operations import job, operation, postable
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.hints import Hint
from cairn.protocol.canonical import JsonObject
from cairn.protocol.identifiers import server_of
from cairn.rooms.client.companions import on_shared, shared_rooms
from cairn.rooms.client.updates import ROOM, Presence
from cairn.rooms.registry import open_room
from cairn.rooms.remote.outbound import broadcast_edu
from cairn.runtime.cache import Cache
from cairn.runtime.clock import now_ms
from cairn.runtime.memory import MIB, MemoryClass

ONLINE, UNAVAILABLE, OFFLINE = "online", "unavailable", "offline"
REPORT_INTERVAL_S = 120.0
"""How often a front says that a user is still syncing."""
SILENCE_MS = 300_000
REPEAT_MS = 20 * 60_000
"""Other servers take half an hour of silence to mean offline."""
MAX_STATUS_CHARS = 1024
MAX_PER_ROOM = 200
OF_USERS = MemoryClass("presence of users", 48 * MIB)
IN_ROOMS = MemoryClass("presence in rooms", 48 * MIB)

STATUS = Records(80, "status messages", str, Retention(Keep.FLOOR, "At most a row a local user."))


class PresenceSettings(Section, frozen=True):
    table: ClassVar[str] = "presence"

    enabled: bool = True


@dataclass(slots=True)
class _Known:
    presence: Presence
    heard_ms: int
    spread_ms: int


class _Memory:
    def __init__(self, shard: Shard) -> None:
        self.users: Cache[str, _Known] = Cache(OF_USERS, lambda _, known: _size(known.presence))
        self.rooms: Cache[str, dict[str, Presence]] = Cache(IN_ROOMS)
        """The newest of each member, in the order of their positions."""


def _size(presence: Presence | None) -> int:
    return 0 if presence is None else 400 + len(presence.user_id) + 4 * len(presence.status or "")


def presence_content(presence: Presence) -> JsonObject:
    content: JsonObject = {"presence": presence.state}
    if presence.active_ms:
        content["last_active_ago"] = max(0, now_ms() - presence.active_ms)
    if presence.state == ONLINE:
        content["currently_active"] = True
    if presence.status is not None:
        content["status_msg"] = presence.status
    return content


def presence_in(shard: Shard, room_id: str, since: int | None) -> list[Presence]:
    known = shard.local(_Memory).rooms.get(room_id) or {}
    if since is None:
        return [p for p in known.values() if p.state != OFFLINE or p.status]
    return [presence for presence in known.values() if presence.position > since]


@operation
def read_presence(shard: Shard, user_id: str) -> Presence:
    if known := shard.local(_Memory).users.get(user_id):
        return known.presence
    return Presence(0, user_id, OFFLINE, STATUS.get(shard, user_id), 0)


@operation
def set_presence(shard: Shard, user_id: str, state: str, status: str | None) -> None:
    if status is None:
        STATUS.delete(shard, user_id)
    else:
        STATUS.put(shard, user_id, value=status)
    _learn(shard, Presence(0, user_id, state, status, now_ms()))


def _note_syncing(shard: Shard, users: list[tuple[str, str]]) -> None:
    for user_id, state in users:
        old = read_presence(shard, user_id)
        active_ms = now_ms() if state == ONLINE else old.active_ms
        _learn(shard, Presence(0, user_id, state, old.status, active_ms))
        shard.pause()


@on_shared
def _introduce(shard: Shard, user_id: str, room_id: str) -> None:
    is_known = server_of(user_id) == shard.server_name or user_id in shard.local(_Memory).users
    if is_known and shard.settings.of(PresenceSettings).enabled:
        _ROOM_PRESENCE.post(shard, [(room_id, (room_id, read_presence(shard, user_id)))])


def _receive_presence(shard: Shard, updates: list[Presence]) -> None:
    for presence in updates:
        if shared_rooms(shard, presence.user_id):
            _learn(shard, presence)
        shard.pause()


@postable("rooms.client.presence.note_presence")
@operation
def note_presence(shard: Shard, room_id: str, presence: Presence) -> None:
    """Outboxes of format 3 may hold calls of this."""
    room, user_id = open_room(shard, room_id), presence.user_id
    if room is None or room.membership(user_id) != "join":
        return
    presence = msgspec.structs.replace(presence, position=shard.next_position())
    rooms = shard.local(_Memory).rooms
    if (known := rooms.get(room_id)) is None:
        known = rooms[room_id] = {}
    dropped = known.pop(user_id, None)
    known[user_id] = presence
    if len(known) > MAX_PER_ROOM:
        dropped = known.pop(next(iter(known)))
    rooms.charge(room_id, _size(presence) - _size(dropped))
    ROOM.add(shard, room_id, presence)
    if server_of(user_id) == shard.server_name and presence.active_ms:
        update = {"user_id": user_id, "last_active_ago": 0, **presence_content(presence)}
        broadcast_edu(shard, room_id, "m.presence", {"push": [update]})


@job(30.0)
def notice_silence(shard: Shard) -> None:
    users = shard.local(_Memory).users
    for user_id, known in users.items():
        patience_ms = SILENCE_MS if server_of(user_id) == shard.server_name else 2 * REPEAT_MS
        is_silent = known.presence.state != OFFLINE and known.heard_ms < now_ms() - patience_ms
        if is_silent and users.get(user_id) is known:
            _learn(shard, msgspec.structs.replace(known.presence, state=OFFLINE))
        shard.pause()


def _learn(shard: Shard, presence: Presence) -> None:
    users, now = shard.local(_Memory).users, now_ms()
    old = users.get(presence.user_id)
    if (
        old is not None
        and (old.presence.state, old.presence.status) == (presence.state, presence.status)
        and now < old.spread_ms + REPEAT_MS
    ):
        old.presence, old.heard_ms = presence, now
        return
    users[presence.user_id] = _Known(presence, now, now)
    if rooms := shared_rooms(shard, presence.user_id):
        _ROOM_PRESENCE.post(shard, [(room_id, (room_id, presence)) for room_id in rooms])


def _note_in_rooms(shard: Shard, updates: list[tuple[str, Presence]]) -> None:
    for room_id, presence in updates:
        note_presence(shard, room_id, presence)
        shard.pause()


SYNCING = Hint("syncing", tuple[str, str], _note_syncing)
"""A local user, and the state that their sync asked for."""
REMOTE_PRESENCE = Hint("presence", Presence, _receive_presence)
_ROOM_PRESENCE = Hint("presence in rooms", tuple[str, Presence], _note_in_rooms)
