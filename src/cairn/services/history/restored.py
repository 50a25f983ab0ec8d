"""What a server does once after a restore from a backup.

Each room gets a marked gap where the backup ended, and asks a peer for what it has missed. That
includes our own lost events, so that our next one descends from them. Peers and clients are told
to fetch everyone's devices again, as changes to them may have been lost.
"""

import logging
from typing import Any

import msgspec

from cairn.accounts.device_keys import device_details
from cairn.accounts.device_lists import VERSIONS, device_changed
from cairn.accounts.errands import Errand, add_errand
from cairn.accounts.sessions import list_devices
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.restores import Restore, last_restore
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.federation.client import endpoint
from cairn.federation.errors import RemoteError
from cairn.federation.inbound.gaps import survey_of
from cairn.federation.inbound.receiver import Receiver
from cairn.federation.outside import remote
from cairn.federation.transactions import MAX_PDUS
from cairn.protocol.canonical import JsonObject
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.client.companions import everyone_tracked, note_device_change
from cairn.rooms.registry import open_room, require_room, room_ids
from cairn.rooms.room import Room
from cairn.services.accounts.errands import errand

logger = logging.getLogger(__name__)

CATCH_UP = "catch up after a restore"
DAY_S = 86_400

SETTLED = Records(186, "settled restore", Restore, Retention(Keep.FLOOR, "One row a shard."))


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
    if (restore := last_restore(shard)) is None or SETTLED.get(shard) == restore:
        return
    for room_id in room_ids(shard):
        if room := open_room(shard, room_id):
            _settle_room(room, restore)
        shard.pause()
    for key, _ in VERSIONS.under(shard):
        (user_id,) = parts_of(key, str)
        if device_id := next(iter(list_devices(shard, user_id)), None):
            device_changed(shard, user_id, device_id, device_details(shard, user_id, device_id))
        shard.pause()
    SETTLED.put(shard, value=restore)


def _settle_room(room: Room, restore: Restore) -> None:
    with room.writing():
        if last := room.events.last_at_time(restore.restored_ms // 1000):
            room.order.mark_loss(room.order.boundary_after(last))
    if room.is_joined and len(room.joined_servers) > 1:
        add_errand(room.shard, Errand(CATCH_UP, room.room_id))
    for tracked in everyone_tracked(room, has_left=False):
        if server_of(tracked.user_id) != room.shard.server_name:
            note_device_change(room.shard, room.room_id, tracked.user_id)
        room.shard.pause()


@errand(CATCH_UP)
async def catch_up(front: Front, pending: Errand) -> None:
    """If no peer answers, the room catches up when its next event arrives."""
    room_id = pending.user_id
    member, servers = await front.cluster.call(member_and_peers, room_id)
    for server in servers:
        try:
            if pdus := await _newest_events(front, server, room_id, member):
                await front.service(Receiver).receive(server, {"pdus": pdus})
            return
        except RemoteError as error:
            logger.info("%s did not say what %s has missed: %s", server, room_id, error.message)


async def _newest_events(front: Front, server: str, room_id: str, member: str) -> list[JsonObject]:
    """The template of a join, which is never sent, is the only way to ask for a room's tips."""
    ask = remote(front).call
    uri = endpoint("v1/make_join/{}/{}", room_id, member, query={"ver": list(ROOM_VERSIONS)})
    cited = (await ask(server, "GET", uri, _JoinOffer)).event.prev_events[:MAX_PDUS]
    tips = [each if isinstance(each, str) else each[0] for each in cited]
    pdus = []
    for event_id in await front.cluster.call(unknown_tips, room_id, tips):
        pdus += (await ask(server, "GET", endpoint("v1/event/{}", event_id), _Events)).pdus[:1]
    return pdus


@operation
def member_and_peers(shard: Shard, room_id: str) -> tuple[str, list[str]]:
    room = require_room(shard, room_id)
    member = next(room.members("join", server=shard.server_name), None)
    return (member[0], survey_of(room).sources) if member else ("", [])


@operation
def unknown_tips(shard: Shard, room_id: str, event_ids: list[str]) -> list[str]:
    return require_room(shard, room_id).unknown_among(event_ids)
