"""What a server does once after a restore from a backup.

Each room gets a marked gap where the backup ended, and asks a peer for what it has missed. That
includes our own lost events, so that our next one descends from them. Peers and clients are told
to fetch everyone's devices again, as changes to them may have been lost.

A room that has thawed asks its peers in the same way.
"""

import asyncio
import logging
from itertools import islice
from typing import Any

import msgspec

from cairn.accounts.device_keys import device_details
from cairn.accounts.device_lists import device_changed
from cairn.accounts.devices import ON_SIGN_OUT
from cairn.accounts.sessions import list_devices
from cairn.accounts.users import ACCOUNTS, is_deactivated
from cairn.cluster.front import Front
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.fetch.shard.gaps import survey_of
from cairn.federation.lost_keys import LostKeys
from cairn.federation.outside import remote
from cairn.federation.receive.front.receiver import Receiver
from cairn.federation.transactions import MAX_PDUS
from cairn.protocol.canonical import JsonObject
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.ephemeral.companions import everyone_tracked, note_device_change
from cairn.rooms.registry import open_room, require_room, room_ids
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.store.frozen import AFTER_THAW
from cairn.rooms.unconfirmed import UNCONFIRMED, note_unconfirmed
from cairn.rooms.write.after_restore import (
    BEHIND,
    CATCH_UP,
    SETTLED,
    expected_servers,
    unsettled_restore,
)
from cairn.rooms.write.unwitnessed import UNWITNESSED, ask_known_servers
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

DAY_S = 86_400
PATIENCE_S, POLL_S = 10.0, 0.1
"""While the events that lead to a tip are fetched."""
MAX_MEMBERS = 20
"""In whose names a peer is asked."""
NO_DEVICE = "RESTORED"


class _Template(msgspec.Struct):
    prev_events: list[str | tuple[str, Any]]
    """The first room versions give a hash beside each ID."""


class _JoinOffer(msgspec.Struct):
    event: _Template


class _Events(msgspec.Struct):
    pdus: list[JsonObject]


@job(DAY_S)
def settle_restore(shard: Shard) -> None:
    """Every step is harmless to repeat, so a new owner starts again."""
    if (restore := unsettled_restore(shard)) is None:
        return
    for key, _ in ACCOUNTS.table.under(shard):
        (user_id,) = parts_of(key, str)
        for end in ON_SIGN_OUT:
            end(shard, user_id)
        _announce_devices(shard, user_id)
        shard.pause()
    for room_id in room_ids(shard):
        if room := open_room(shard, room_id):
            _settle_room(room)
        shard.pause()
    ask_known_servers(shard)
    SETTLED.put(shard, value=restore)


def _settle_room(room: Room) -> None:
    with room.writing():
        pass  # Whoever first takes the lock marks the room.
    for tracked in everyone_tracked(room, has_left=False):
        if server_of(tracked.user_id) != room.shard.server_name:
            note_device_change(room.shard, room.room_id, tracked.user_id)
        room.shard.pause()


def _announce_devices(shard: Shard, user_id: str) -> None:
    """Any update will do, as each has its receiver fetch the list."""
    if device_id := next(iter(list_devices(shard, user_id)), None):
        device_changed(shard, user_id, device_id, device_details(shard, user_id, device_id))
    elif not is_deactivated(shard, user_id):
        device_changed(shard, user_id, NO_DEVICE, {"deleted": True})


@runs(CATCH_UP, is_slow=True)
async def catch_up(front: Front, pending: Task) -> None:
    is_confirmed = await _ask_peers(front, pending.subject, None)
    await front.cluster.call(end_catch_up, pending.subject, is_confirmed)


@runs(AFTER_THAW, is_slow=True)
async def catch_up_after_thaw(front: Front, pending: Task) -> None:
    """No server sends an event again that it has had an error for."""
    await _ask_peers(front, pending.subject, int(pending.details))


async def _ask_peers(front: Front, room_id: str, thawed_ms: int | None) -> bool:
    """Whether any named its tips. All are asked, as one may be behind too.

    It raises `Unavailable` while none has answered.
    """
    members, servers = await front.cluster.call(members_and_peers, room_id, thawed_ms)
    answers = await asyncio.gather(*(take_tips(front, each, room_id, members) for each in servers))
    tips = [tip for answer in answers if isinstance(answer, list) for tip in answer]
    if not tips and any(isinstance(each, RemoteError) and not is_final(each) for each in answers):
        raise Unavailable("no peer has answered")
    await await_tips(front, room_id, tips)
    return bool(tips)


async def await_tips(front: Front, room_id: str, tips: list[str]) -> None:
    deadline = monotonic_s() + PATIENCE_S
    while unknown := await front.cluster.call(unknown_tips, room_id, tips):
        if monotonic_s() > deadline:
            raise Unavailable(f"{unknown[0]} has yet to be stored")
        await asyncio.sleep(POLL_S)


def is_final(error: RemoteError) -> bool:
    """Not a 401, which a peer gives until it can fetch our key."""
    return isinstance(error, Refused) and error.remote_status in (400, 403, 404)


async def take_tips(
    front: Front, server: str, room_id: str, members: list[str]
) -> list[str] | RemoteError:
    """Gives the peer's tips, once those that we lack are on their way into the room."""
    try:
        tips, pdus = await _tips_at(front, server, room_id, members), []
        if unknown := await front.cluster.call(unknown_tips, room_id, tips):
            await front.service(LostKeys).ask(server)
        for event_id in unknown:
            pdus += await event_at(front, server, event_id)
    except RemoteError as error:
        logger.info("%s did not say what %s has missed: %s", server, room_id, error.message)
        return error
    results = await front.service(Receiver).receive(server, {"pdus": pdus}) if pdus else {}
    is_taken = {event_id: "error" not in result for event_id, result in results.items()}
    return [tip for tip in tips if is_taken.get(tip, True)]


async def event_at(front: Front, server: str, event_id: str) -> list[JsonObject]:
    """At most one, unverified."""
    uri = endpoint("v1/event/{}", event_id)
    return (await remote(front).call(server, "GET", uri, _Events)).pdus[:1]


async def _tips_at(front: Front, server: str, room_id: str, members: list[str]) -> list[str]:
    """The template of a join, which is never sent, is the only way to ask for a room's tips.

    It is refused for a member who has been removed since the backup.
    """
    for member in members:
        uri = endpoint("v1/make_join/{}/{}", room_id, member, query={"ver": list(ROOM_VERSIONS)})
        try:
            cited = (await remote(front).call(server, "GET", uri, _JoinOffer)).event.prev_events
        except Refused as refusal:
            if refusal.remote_status != 403 or member == members[-1]:
                raise
        else:
            return [each if isinstance(each, str) else each[0] for each in cited[:MAX_PDUS]]
    return []


@operation("history.members_and_peers")
def members_and_peers(
    shard: Shard, room_id: str, thawed_ms: int | None = None
) -> tuple[list[str], list[str]]:
    """Our members, and the servers that are in the room or may have joined it since the backup.

    Nobody after a day. Then the room catches up when its next event arrives.
    """
    room, since_ms = require_room(shard, room_id), thawed_ms or BEHIND.get(shard, room_id)
    if since_ms is None or aged_ms(shard) > since_ms + DAY_S * 1000:
        return [], []
    if not (members := own_members(room)):
        return [], []
    expected = [server for server in expected_servers(room) if is_allowed(room, server)]
    return members, survey_of(room).sources + expected


def own_members(room: Room) -> list[str]:
    joined = islice(room.members("join", server=room.shard.server_name), MAX_MEMBERS)
    return [member[0] for member in joined]


@operation("history.end_catch_up")
def end_catch_up(shard: Shard, room_id: str, is_confirmed: bool) -> None:
    room = require_room(shard, room_id)
    with room.writing():
        if is_confirmed:
            UNCONFIRMED.delete(shard, room_id)
            if UNWITNESSED.get(shard, room_id):
                UNWITNESSED.delete(shard, room_id)
        elif BEHIND.get(shard, room_id) is not None:
            note_unconfirmed(room)
        BEHIND.delete(shard, room_id)


@operation("history.unknown_tips")
def unknown_tips(shard: Shard, room_id: str, event_ids: list[str]) -> list[str]:
    return require_room(shard, room_id).unknown_among(event_ids)
