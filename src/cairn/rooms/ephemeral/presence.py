"""Presence. A user's shard knows it, and tells the rooms that also carry their device changes.

That shard stores the state of each device, so whichever owner it has by then notices a silence.
A room's copies are only in memory: once they are lost, its first reader has them fetched again.
A server that joins a room is sent them, which may be before it has stored its own join.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from cairn.accounts.lifecycle import ON_CLOSING
from cairn.accounts.pool import assured
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.settings import Section
from cairn.cluster.shard.budget_classes import FLOOR
from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.hints import Hint
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.companions import (
    OUTGROWN,
    on_new_server,
    on_shared,
    on_unshared,
    shared_rooms,
)
from cairn.rooms.ephemeral.sender_order import SenderOrder
from cairn.rooms.model import StateChange
from cairn.rooms.outbox.outbound import broadcast_edu, send_signal
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.views.failures import contained
from cairn.rooms.views.updates import Presence, publish_passing
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass

ONLINE, UNAVAILABLE, OFFLINE = "online", "unavailable", "offline"
WITHDRAWN = ""
"""In a room's stream: the room no longer tells of this user, though another may."""
REPORT_INTERVAL_S = 120.0
"""How often a front says that a device is still syncing."""
SILENCE_S = 300.0
REPEAT_S = 20 * 60.0
"""Other servers take half an hour of silence to mean offline."""
LAST_WORD_S = 60.0
"""After this long `offline` is said once more, as a hint can be lost and nothing follows it."""
MAX_STATUS_CHARS = 1024
SHORT_STATUS_BYTES = 128
MAX_PER_ROOM = 200
MAX_ASKED = 2000
"""Members of one room whose presence is fetched again, and about as many at a time."""
ASKING_REST_S = 0.1
OF_USERS = MemoryClass("presence of users", 48 * MIB)
IN_ROOMS = MemoryClass("presence in rooms", 48 * MIB)
EARLY = MemoryClass("presence ahead of a join", 8 * MIB)
_REMOTE_DEVICE = ""


class _Stored(Struct, array_like=True):
    devices: dict[str, str]
    """The state of each that is not offline."""
    active_ms: int
    status: str | None = None


STATUS = Records(80, "status messages", str, Retention(Keep.FLOOR, "At most a row a local user."))
PRESENT = Records(
    223,
    "present users",
    _Stored,
    Retention(Keep.EXPIRES, "A row for a member of a room, until they are offline.", (FLOOR,)),
)


class PresenceSettings(Section, frozen=True):
    table: ClassVar[str] = "presence"

    enabled: bool = True


@dataclass(slots=True)
class _Known:
    presence: Presence
    devices: dict[str, tuple[str, float]] = field(default_factory=dict)
    """The state of each that is not offline, and when it was last heard from."""
    spread_at: float = -inf
    deserted: frozenset[str] = frozenset()
    """A remote user's rooms that we have left."""


@dataclass(slots=True)
class _Copies:
    members: dict[str, Presence] = field(default_factory=dict)
    """The newest of each, in the order of their positions."""
    is_fetched: bool = False


class _Memory:
    def __init__(self, shard: Shard) -> None:
        self.users: Cache[str, _Known] = Cache(
            OF_USERS,
            lambda _, known: (
                _size(known.presence) + 300 * (len(known.devices) + len(known.deserted))
            ),
        )
        self.rooms: Cache[str, _Copies] = Cache(IN_ROOMS)
        self.early: Cache[str, tuple[Presence, float]] = Cache(EARLY, lambda _, e: _size(e[0]))
        """Of remote users with whom no room is shared yet, and when it came."""
        self.unfetched: dict[str, set[str]] = {}
        """Each room with the servers that have joined it, and wait for its members' presence."""
        self.is_fetching = False
        self.wordy: set[str] = set()
        """The remote users whose rows may have a long status."""

    def copies_in(self, room_id: str) -> _Copies:
        if (copies := self.rooms.get(room_id)) is None:
            copies = self.rooms[room_id] = _Copies()
        return copies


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


def _is_telling(presence: Presence) -> bool:
    return presence.state in (ONLINE, UNAVAILABLE) or bool(presence.status)


# On the user's shard.


def _known(shard: Shard, user_id: str) -> _Known | None:
    users = shard.local(_Memory).users
    if (known := users.get(user_id)) is not None:
        return known
    stored, status = PRESENT.get(shard, user_id), STATUS.get(shard, user_id)
    if stored is None:
        return None if status is None else _Known(Presence(0, user_id, OFFLINE, status, 0))
    presence = Presence(0, user_id, _most_present(stored.devices), stored.status, stored.active_ms)
    devices = {device: (state, monotonic_s()) for device, state in stored.devices.items()}
    known = users[user_id] = _Known(presence, devices)
    return known


def _most_present(devices: dict[str, str]) -> str:
    return next((state for state in (ONLINE, UNAVAILABLE) if state in devices.values()), OFFLINE)


@operation("rooms.read_presence")
def read_presence(shard: Shard, user_id: str) -> Presence:
    known = _known(shard, user_id)
    return known.presence if known else Presence(0, user_id, OFFLINE, None, 0)


@operation("rooms.known_presence")
def known_presence(shard: Shard, index: int, user_ids: list[str]) -> list[Presence]:
    found = []
    for user_id in user_ids:
        if known := _known(shard, user_id):
            found.append(known.presence)
        shard.pause()
    return found


@command("rooms.set_presence")
def set_presence(
    shard: Shard, user_id: str, device_id: str, state: str, status: str | None
) -> None:
    _hear(shard, device_id, Presence(0, user_id, state, status, now_ms()))
    if status is None:
        STATUS.delete(shard, user_id)
    else:
        STATUS.put(shard, user_id, value=status)


def forget_status(shard: Shard, user_id: str) -> None:
    if (known := _known(shard, user_id)) and known.presence.status is not None:
        STATUS.delete(shard, user_id)
        known.devices.clear()
        _update(shard, known, replace(known.presence, status=None))


ON_CLOSING.append(forget_status)


def _note_syncing(shard: Shard, devices: list[tuple[str, str, str]]) -> None:
    for user_id, device_id, state in devices:
        old = read_presence(shard, user_id)
        active_ms = now_ms() if state == ONLINE else old.active_ms
        _hear(shard, device_id, Presence(0, user_id, state, old.status, active_ms))
        shard.pause()


def _receive_presence(shard: Shard, updates: Iterable[Presence]) -> None:
    for presence in updates:
        if shared_rooms(shard, presence.user_id):
            _hear(shard, _REMOTE_DEVICE, presence)
        else:
            shard.local(_Memory).early[presence.user_id] = presence, monotonic_s()
        shard.pause()


def _hear(shard: Shard, device_id: str, said: Presence) -> None:
    known = _known(shard, said.user_id) or _Known(said)
    if said.state == OFFLINE:
        known.devices.pop(device_id, None)
    else:
        known.devices[device_id] = said.state, monotonic_s()
    _update(shard, known, said)


def _update(shard: Shard, known: _Known, said: Presence) -> None:
    user_id, old = said.user_id, known.presence
    devices = {device: state for device, (state, _) in known.devices.items()}
    new = known.presence = replace(said, state=_most_present(devices))
    shard.local(_Memory).users[user_id] = known
    stored, status = PRESENT.get(shard, user_id), _status_to_store(shard, new)
    if stored is None or (stored.devices, stored.status) != (devices, status):
        PRESENT.put(shard, user_id, value=_Stored(devices, new.active_ms, status))
    is_changed = (old.state, old.status) != (new.state, new.status)
    if is_changed or monotonic_s() >= known.spread_at + REPEAT_S:
        _spread(shard, known)


def _status_to_store(shard: Shard, presence: Presence) -> str | None:
    """No room is charged for a remote user's row, so only so many long ones outlast a failover."""
    user_id, status, wordy = presence.user_id, presence.status, shard.local(_Memory).wordy
    wordy.discard(user_id)
    is_long = len((status or "").encode()) > SHORT_STATUS_BYTES
    if is_long and server_of(user_id) != shard.server_name:
        if len(wordy) >= assured(shard) // MAX_STATUS_CHARS:
            return None
        wordy.add(user_id)
    return status


def _spread(shard: Shard, known: _Known) -> None:
    known.spread_at = monotonic_s()
    if rooms := shared_rooms(shard, known.presence.user_id):
        _ROOM_PRESENCE.post(shard, [(room_id, (room_id, known.presence)) for room_id in rooms])


@job(30.0, queue=PRESENT.table)
def notice_silence(shard: Shard) -> None:
    for key, _ in PRESENT.table.under(shard):
        (user_id,) = parts_of(key, str)
        if known := _known(shard, user_id):
            _expire(shard, user_id, known)
        shard.pause()


def _expire(shard: Shard, user_id: str, known: _Known) -> None:
    now = monotonic_s()
    patience_s = SILENCE_S if server_of(user_id) == shard.server_name else 2 * REPEAT_S
    heard = {name: each for name, each in known.devices.items() if each[1] >= now - patience_s}
    if len(heard) < len(known.devices):
        known.devices = heard
        _update(shard, known, known.presence)
    elif not heard and now >= known.spread_at + LAST_WORD_S:
        PRESENT.delete(shard, user_id)
        shard.local(_Memory).wordy.discard(user_id)
        _spread(shard, known)


@on_shared
def _introduce(shard: Shard, user_id: str, room_id: str) -> None:
    early = shard.local(_Memory).early.pop(user_id)
    if early and monotonic_s() < early[1] + SILENCE_S:
        _hear(shard, _REMOTE_DEVICE, early[0])
    is_known = server_of(user_id) == shard.server_name or _known(shard, user_id)
    if is_known and shard.settings.of(PresenceSettings).enabled:
        _ROOM_PRESENCE.post(shard, [(room_id, (room_id, read_presence(shard, user_id)))])


@on_unshared
def _withdraw(shard: Shard, user_id: str, room_id: str) -> None:
    """From here, so that it follows every update that is still on its way to the room."""
    if known := _known(shard, user_id):
        _ROOM_PRESENCE.post(shard, [(room_id, (room_id, _withdrawal(user_id)))])
        _forget_if_unheard(shard, known)


def _note_residence(shard: Shard, changes: list[tuple[str, str, bool]]) -> None:
    for user_id, room_id, is_resident in changes:
        if known := _known(shard, user_id):
            rooms = known.deserted - {room_id} if is_resident else known.deserted | {room_id}
            known.deserted = rooms.intersection(shared_rooms(shard, user_id))
            _forget_if_unheard(shard, known)
        shard.pause()


def _forget_if_unheard(shard: Shard, known: _Known) -> None:
    """We will not hear when this remote user goes, which does not mean that they have gone."""
    user_id, memory = known.presence.user_id, shard.local(_Memory)
    rooms = shared_rooms(shard, user_id)
    if server_of(user_id) != shard.server_name and known.deserted.issuperset(rooms):
        memory.users.pop(user_id)
        memory.wordy.discard(user_id)
        PRESENT.delete(shard, user_id)
        _ROOM_PRESENCE.post(shard, [(each, (each, _withdrawal(user_id))) for each in rooms])


def _withdrawal(user_id: str) -> Presence:
    return Presence(0, user_id, WITHDRAWN, None, 0)


# On a room's shard.


def presence_in(shard: Shard, room_id: str, since: int | None) -> list[Presence]:
    memory = shard.local(_Memory)
    copies = memory.rooms.get(room_id) or _Copies()
    if not copies.is_fetched:
        _fetch_soon(shard, room_id)
    if since is None:
        found = list(filter(_is_telling, copies.members.values()))
    else:
        found = [presence for presence in copies.members.values() if presence.position > since]
    # A reader who is new to the room must not get a copy whose withdrawal is still on its way.
    return found if since else [each for each in found if _carries(shard, room_id, each.user_id)]


@on_new_server
def _greet_soon(room: Room, server: str, join: int) -> None:
    _fetch_soon(room.shard, room.room_id, server)


def _fetch_soon(shard: Shard, room_id: str, *newcomers: str) -> None:
    if shard.settings.of(PresenceSettings).enabled:
        memory = shard.local(_Memory)
        memory.unfetched.setdefault(room_id, set()).update(newcomers)
        if not memory.is_fetching:
            memory.is_fetching = True
            shard.tasks.spawn(_fetch_all(shard, memory))


def _greet(shard: Shard, room_id: str, newcomers: set[str]) -> None:
    """Also of who is offline, since a server that rejoins may have heard otherwise."""
    if not newcomers or (room := open_room(shard, room_id)) is None:
        return
    for presence in list(shard.local(_Memory).copies_in(room_id).members.values()):
        is_ours = server_of(presence.user_id) == shard.server_name
        if is_ours and presence.active_ms and _carries(shard, room_id, presence.user_id):
            for server in newcomers.intersection(room.joined_servers):
                send_signal(shard, room_id, server, "m.presence", _pushed(presence))


def _pushed(presence: Presence) -> JsonObject:
    update = {"user_id": presence.user_id, "last_active_ago": 0, **presence_content(presence)}
    return {"push": [update]}


def withdrawals_in(shard: Shard, room_id: str) -> list[Presence]:
    """For a reader who has left: all whom the room may have told them of."""
    copies = shard.local(_Memory).rooms.get(room_id) or _Copies()
    return [_withdrawal(user_id) for user_id in copies.members]


def track_residence(room: Room, changes: list[StateChange]) -> None:
    """Tell the shards of the room's remote members when our last one leaves, or our first joins."""
    shard, name = room.shard, room.shard.server_name
    if room.joined_servers.get(name, 0) > 1 or not any(_moves_local(room, c) for c in changes):
        return
    copies = shard.local(_Memory).rooms.get(room.room_id) or _Copies()
    if others := [user_id for user_id in copies.members if server_of(user_id) != name]:
        _RESIDENCE.post(shard, [(user, (user, room.room_id, room.is_joined)) for user in others])


def _moves_local(room: Room, change: StateChange) -> bool:
    has_moved = (change.old_membership == "join") != (change.new_membership == "join")
    return has_moved and server_of(change.key[1]) == room.shard.server_name


@operation("rooms.client.presence.note_presence", is_postable=True)
def note_presence(shard: Shard, room_id: str, presence: Presence) -> None:
    """Outboxes of format 3 may hold calls of this."""
    user_id, copies = presence.user_id, shard.local(_Memory).rooms.get(room_id)
    if presence.state == WITHDRAWN:
        _keep(shard, room_id, presence)
        return
    old = copies.members.get(user_id) if copies else None
    if old and (old.state, presence.state, old.status) == (OFFLINE, OFFLINE, presence.status):
        return
    if _carries(shard, room_id, user_id):
        _keep(shard, room_id, presence)
        if server_of(user_id) == shard.server_name and presence.active_ms:
            broadcast_edu(shard, room_id, "m.presence", _pushed(presence))


def _carries(shard: Shard, room_id: str, user_id: str) -> bool:
    room = open_room(shard, room_id)
    is_member = room is not None and room.membership(user_id) == "join"
    return is_member and OUTGROWN.get(shard, room_id) is None


def _keep(shard: Shard, room_id: str, presence: Presence) -> None:
    presence, memory = replace(presence, position=shard.next_position()), shard.local(_Memory)
    members = memory.copies_in(room_id).members
    dropped = members.pop(presence.user_id, None)
    members[presence.user_id] = presence
    if len(members) > MAX_PER_ROOM:
        dropped = members.pop(next(iter(members)))
    memory.rooms.charge(room_id, _size(presence) - _size(dropped))
    publish_passing(shard, room_id, presence)


def _note_in_rooms(shard: Shard, updates: list[tuple[str, Presence]]) -> None:
    for room_id, presence in updates:
        note_presence(shard, room_id, presence)
        shard.pause()


async def _fetch_all(shard: Shard, memory: _Memory) -> None:
    try:
        while memory.unfetched:
            await asyncio.sleep(ASKING_REST_S)
            with suppress(Unavailable, MatrixError):
                await shard.run(lambda: _fetch_some(shard, memory))
    finally:
        memory.is_fetching = False


def _fetch_some(shard: Shard, memory: _Memory) -> None:
    cluster = shard.local(OutboxSender).cluster
    with shard.in_background():
        rooms = _next_members(shard, memory)
    by_shard = cluster.by_shard({user_id for members in rooms.values() for user_id in members})
    parts = shard.wait(
        asyncio.gather(*[cluster.call(known_presence, *b) for b in by_shard.items()])
    )
    found = {presence.user_id: presence for part in parts for presence in part}
    for room_id, members in rooms.items():
        known = sorted(filter(None, map(found.get, members)), key=lambda each: each.active_ms)
        with contained(shard, room_id):
            _restore(shard, room_id, known[-MAX_PER_ROOM:])
            _greet(shard, room_id, memory.unfetched.get(room_id, set()))
        memory.copies_in(room_id).is_fetched = True
        memory.unfetched.pop(room_id, None)
        shard.pause()


def _next_members(shard: Shard, memory: _Memory) -> dict[str, list[str]]:
    rooms: dict[str, list[str]] = {}
    count = 0
    for room_id in list(islice(memory.unfetched, MAX_ASKED)):
        rooms[room_id] = []
        with contained(shard, room_id):
            if OUTGROWN.get(shard, room_id) is None and (room := open_room(shard, room_id)):
                rooms[room_id] = [user for user, _ in islice(room.members("join"), MAX_ASKED)]
        if (count := count + len(rooms[room_id])) >= MAX_ASKED:
            break
        shard.pause()
    return rooms


def _restore(shard: Shard, room_id: str, fetched: list[Presence]) -> None:
    """A copy that the room has been sent meanwhile is as new, or has a newer one behind it."""
    memory = shard.local(_Memory)
    for presence in fetched:
        user_id = presence.user_id
        if _carries(shard, room_id, user_id) and user_id not in memory.copies_in(room_id).members:
            _keep(shard, room_id, presence)


def _receive_dated(shard: Shard, notices: list[tuple[Presence, int]]) -> None:
    admits = shard.local(SenderOrder).admits
    newest = {each.user_id: each for each, sent_ms in notices if admits(each.user_id, sent_ms)}
    _receive_presence(shard, newest.values())


SYNCING = Hint("syncing", tuple[str, str, str], _note_syncing)
"""A local user, their device, and the state that its sync asked for."""
REMOTE_PRESENCE = Hint("presence", tuple[Presence, int], _receive_dated)
_ROOM_PRESENCE = Hint("presence in rooms", tuple[str, Presence], _note_in_rooms)
_RESIDENCE = Hint("residence", tuple[str, str, bool], _note_residence)
"""A remote user, a room of theirs, and whether we are in it."""
