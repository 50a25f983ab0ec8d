"""Presence. A user's shard knows it, and tells the rooms that also carry their device changes.

It is held in memory, apart from a local user's status message. After a failover everyone on the
shard counts as offline until they are next heard from.
"""

from dataclasses import dataclass
from typing import ClassVar

import msgspec
from lru import LRU

from cairn.cluster.settings import Section
from cairn.cluster.shard.operations import job, operation, postable, unhurried
from cairn.cluster.shard.outbox import post
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import JsonObject
from cairn.protocol.identifiers import server_of
from cairn.rooms.client.companions import on_shared, shared_rooms
from cairn.rooms.client.updates import ROOM, Presence
from cairn.rooms.registry import open_room
from cairn.rooms.remote.outbound import broadcast_edu

ONLINE, UNAVAILABLE, OFFLINE = "online", "unavailable", "offline"
REPORT_INTERVAL_S = 120.0
"""How often a front says that a user is still syncing."""
SILENCE_MS = 300_000
REPEAT_MS = 20 * 60_000
"""Other servers take half an hour of silence to mean offline."""
MAX_STATUS_CHARS = 1024
MAX_USERS, MAX_ROOMS, MAX_PER_ROOM = 20_000, 2048, 200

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
        self.users: LRU[str, _Known] = LRU(MAX_USERS)
        self.rooms: LRU[str, dict[str, Presence]] = LRU(MAX_ROOMS)
        """The newest of each member, in the order of their positions."""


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


@operation
def note_syncing(shard: Shard, user_id: str, state: str) -> None:
    old = read_presence(shard, user_id)
    active_ms = now_ms() if state == ONLINE else old.active_ms
    _learn(shard, Presence(0, user_id, state, old.status, active_ms))


@on_shared
def _introduce(shard: Shard, user_id: str, room_id: str) -> None:
    is_known = server_of(user_id) == shard.server_name or user_id in shard.local(_Memory).users
    if is_known and shard.settings.of(PresenceSettings).enabled:
        post(shard, note_presence, room_id, read_presence(shard, user_id))


@unhurried
@operation
def receive_presence(shard: Shard, index: int, updates: list[Presence]) -> None:
    for presence in updates:
        if shared_rooms(shard, presence.user_id):
            _learn(shard, presence)
        shard.pause()


@postable("rooms.client.presence.note_presence")
@operation
def note_presence(shard: Shard, room_id: str, presence: Presence) -> None:
    room, user_id = open_room(shard, room_id), presence.user_id
    if room is None or room.membership(user_id) != "join":
        return
    presence = msgspec.structs.replace(presence, position=shard.next_position())
    rooms = shard.local(_Memory).rooms
    known = rooms[room_id] = rooms.get(room_id) or {}
    known.pop(user_id, None)
    known[user_id] = presence
    if len(known) > MAX_PER_ROOM:
        del known[next(iter(known))]
    ROOM.publish(shard, room_id, presence)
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
    for room_id in shared_rooms(shard, presence.user_id):
        post(shard, note_presence, room_id, presence)
