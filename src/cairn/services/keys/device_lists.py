"""Exchanging news of changed devices and signing keys with other servers."""

import asyncio
from collections.abc import Iterator
from itertools import islice

import msgspec

from cairn.accounts.device_keys import device_details
from cairn.accounts.device_lists import (
    DEVICE_UPDATE,
    LISTENERS,
    SIGNING_UPDATE,
    Change,
    publish_change,
    version_of,
)
from cairn.accounts.memberships import memberships_of, rooms_of
from cairn.accounts.sessions import list_devices
from cairn.cluster.front import Front
from cairn.cluster.outbox import post
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, add_task, finish_task
from cairn.cluster.tasks.runner import runs
from cairn.federation.receive.front.edus import edu_handler
from cairn.protocol.canonical import JsonObject
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.rooms.ephemeral.companions import DEVICE_CHANGES, on_new_server
from cairn.rooms.model import Found
from cairn.rooms.outbox.outbound import queue_edu
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import joined_servers
from cairn.rooms.views.updates import DeviceChange
from cairn.runtime.clock import now_ms
from cairn.services.accounts.scatter import scatter

ANNOUNCE_KEYS = "announce keys"
PROMPT_JOIN_MS = 2000
"""The parents of an older join may have been held up with it, and so date nothing."""
MOST_INTRODUCED = 200
"""How many of our members a new server is told of at once. It chooses how late its join looks, so
a shard tells of further ones only as many in each interval, to one server after another."""
INTRODUCTION_INTERVAL_S = 5.0
UNINTRODUCED = Records(
    1563,
    "members that new servers have yet to hear of",
    int,
    Retention(Keep.QUEUE, "A row for each server of a room, until it has.", (WORKING,)),
)
"""By room and server: the position after which their last changes lie."""

_decode_edu = msgspec.json.Decoder(tuple[str, JsonObject]).decode


def _leave_errand(shard: Shard, change: Change) -> None:
    if change.edu_type and any(memberships_of(shard, change.user_id)):
        edu = msgspec.json.encode((change.edu_type, change.edu_content))
        add_task(shard, Task(ANNOUNCE_KEYS, change.user_id, edu))


LISTENERS.append(_leave_errand)


@runs(ANNOUNCE_KEYS)
async def announce_keys(front: Front, pending: Task) -> None:
    """Each server hears once, however many rooms it shares with the user."""
    if servers := await servers_with(front, pending.subject):
        await front.cluster.call(queue_update, pending.subject, sorted(servers), pending)


async def servers_with(front: Front, user_id: str) -> set[str]:
    """The other servers in a local user's rooms."""
    rooms = await front.cluster.call(rooms_of, user_id)
    return set[str]().union(*await scatter(front, servers_in, rooms)) - {front.server_name}


@operation("keys.servers_in")
def servers_in(shard: Shard, index: int, room_ids: list[str]) -> set[str]:
    servers: set[str] = set()
    for room_id in room_ids:
        servers.update(joined_servers(shard, room_id))
        shard.pause()
    return servers


@operation("keys.queue_update")
def queue_update(shard: Shard, user_id: str, servers: list[str], pending: Task) -> None:
    """Finishing in the same step stops a slow front from sending old keys after newer ones."""
    if not finish_task(shard, user_id, pending.number):
        return
    edu_type, content = _decode_edu(pending.details)
    subject = f"{edu_type} {user_id}"
    queue_edu(shard, user_id, servers, edu_type, content, subject)


@on_new_server
def _catch_server_up(room: Room, server: str, join: int) -> None:
    if not is_importing(room.shard):
        post(room.shard, introduce_changed, room.room_id, server, join)


@operation("services.keys.device_lists.introduce_changed", is_postable=True)
def introduce_changed(shard: Shard, room_id: str, server: str, join: int) -> None:
    """A server's join may have been slow to reach us, while it already had our members' lists."""
    if (room := open_room(shard, room_id)) is None:
        return
    entry = room.entry(join)
    is_prompt = entry and abs(now_ms() - entry.event.origin_server_ts) < PROMPT_JOIN_MS
    parents = entry.event.prev_events if entry and is_prompt else ()
    found = [room.lookup(parent) for parent in parents]
    since = max((each.entry.position for each in found if isinstance(each, Found)), default=0)
    latest = list(islice(_changed_members(room, since), MOST_INTRODUCED + 1))
    for user_id in latest[:MOST_INTRODUCED]:
        post(shard, queue_introduction, user_id, [server])
    if len(latest) > MOST_INTRODUCED:
        known = UNINTRODUCED.get(shard, room_id, server)
        UNINTRODUCED.put(
            shard, room_id, server, value=since if known is None else min(since, known)
        )


class _Turns:
    def __init__(self, shard: Shard) -> None:
        self.next_key = b""


@job(INTRODUCTION_INTERVAL_S, queue=UNINTRODUCED.table)
def introduce_more(shard: Shard) -> None:
    """Oldest first, since a member's row moves up whenever the room announces them again."""
    turns, table = shard.local(_Turns), UNINTRODUCED.table
    for key, _ in table.scan(shard, turns.next_key, None, 1) or table.scan(shard, b"", None, 1):
        turns.next_key, (room_id, server) = key + b"\0", parts_of(key, str, str)
        room, changes = open_room(shard, room_id), list[DeviceChange]()
        since = UNINTRODUCED.get(shard, room_id, server)
        if room and since is not None and server in room.joined_servers:
            changes += islice(DEVICE_CHANGES.after(room, since), MOST_INTRODUCED)
        for change in changes:
            if _is_member_of_ours(shard, change):
                post(shard, queue_introduction, change.user_id, [server])
        if len(changes) == MOST_INTRODUCED:
            UNINTRODUCED.put(shard, room_id, server, value=changes[-1].position)
        else:
            UNINTRODUCED.delete(shard, room_id, server)


def _is_member_of_ours(shard: Shard, change: DeviceChange) -> bool:
    return server_of(change.user_id) == shard.server_name and not change.has_left


def _changed_members(room: Room, since: int) -> Iterator[str]:
    """Ours, the latest first. Pauses."""
    through = room.shard.position
    while changes := DEVICE_CHANGES.newest(room, since, through, PAGE_ROWS):
        for change in reversed(changes):
            if _is_member_of_ours(room.shard, change):
                yield change.user_id
        through = changes[0].position - 1
        room.shard.pause()


@operation("services.keys.device_lists.queue_introduction", is_postable=True)
def queue_introduction(shard: Shard, user_id: str, servers: list[str]) -> None:
    if list_devices(shard, user_id):
        content, subject = unlinked_update(shard, user_id), f"{DEVICE_UPDATE} {user_id}"
        queue_edu(shard, user_id, servers, DEVICE_UPDATE, content, subject=subject)


def unlinked_update(shard: Shard, user_id: str) -> JsonObject:
    """An update that follows no other makes its receiver fetch the whole list."""
    update = {"user_id": user_id, "stream_id": version_of(shard, user_id), "prev_id": []}
    if device_id := next(iter(list_devices(shard, user_id)), None):
        return update | {"device_id": device_id} | device_details(shard, user_id, device_id)
    return update | {"device_id": "NONE", "deleted": True}


@edu_handler(DEVICE_UPDATE, durable=True)
@edu_handler(SIGNING_UPDATE, durable=True)
async def receive_updates(front: Front, origin: str, contents: list[JsonObject]) -> None:
    """Remote keys are not stored, so all that matters is whose changed."""
    users = {user_id for content in contents if is_user_id(user_id := content.get("user_id"))}
    await asyncio.gather(
        *[front.cluster.call(note_remote_change, u) for u in users if server_of(u) == origin]
    )


@operation("keys.note_remote_change", binds_request=True)
def note_remote_change(shard: Shard, user_id: str) -> None:
    publish_change(shard, Change(user_id))
