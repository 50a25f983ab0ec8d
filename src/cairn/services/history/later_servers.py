"""Finding the servers that joined a room after the backup from which it was restored.

Any peer names them. A room with no peer that answers has to look: every server that the backup
knows from another room is asked, and so is one that makes a request of us. None of them need be
in the room, so each is first given only an event's ID, which tells an outsider nothing.
"""

import heapq
import math
from contextlib import suppress
from itertools import islice

import msgspec

from cairn.cluster.client import Moved
from cairn.cluster.front import Front
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.lost_keys import LostKeys
from cairn.rooms.registry import open_room
from cairn.rooms.servers import is_allowed
from cairn.rooms.upkeep import MAX_FORKED_S
from cairn.rooms.write.after_restore import BEHIND, unsettled_restore
from cairn.rooms.write.unwitnessed import (
    ASK_SERVER,
    UNWITNESSED,
    Unwitnessed,
    ask_server,
    forget_stranger,
    turn_page,
)
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.services.history.restored import (
    await_tips,
    end_catch_up,
    event_at,
    is_final,
    own_members,
    take_tips,
)

PAGE_ROOMS = 500
"""That one server is asked about at a time, the last active first. Each takes a request."""
RETRIES, MAX_FAILURES = Backoff(1.0, 86_400.0), 22
"""About a week, for a stranger."""
REMINDER_S, MAX_REMEMBERED = 3600.0, 10_000


class _Rooms(msgspec.Struct, array_like=True):
    is_complete: bool
    latest: list[Unwitnessed]


class Callers:
    """A front's note of the servers that have made a request since a restore."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._noted: dict[str, float] = {}
        """When each was last reported."""

    def note(self, server: str) -> None:
        front = self._front
        if monotonic_s() < self._noted.get(server, -math.inf) + REMINDER_S:
            return
        with suppress(Moved):
            if front.service(LostKeys).restored_ms():
                if len(self._noted) >= MAX_REMEMBERED:
                    self._noted.clear()
                self._noted[server] = monotonic_s()
                front.tasks.spawn(self._report(server))

    async def _report(self, server: str) -> None:
        try:
            await self._front.cluster.call(ask_server, server, False)
        except Unavailable:
            self._noted.pop(server, None)


@runs(ASK_SERVER, is_slow=True, retries=RETRIES)
async def ask_about_rooms(front: Front, pending: Task) -> None:
    call, page = front.cluster.call, pending.details
    if pending.failures >= MAX_FAILURES and await call(forget_stranger, pending.subject):
        return
    before = msgspec.msgpack.decode(page, type=Unwitnessed) if page else None
    shares = await front.cluster.call_all(unwitnessed_rooms, before)
    if not all(share.is_complete for share in shares):
        raise Unavailable("the restored rooms are still being listed")
    rooms = heapq.nlargest(PAGE_ROOMS, (room for share in shares for room in share.latest))
    failure = None
    for room in rooms:
        members = await call(members_to_name, room.room_id, pending.subject)
        if members and await _has_room(front, pending.subject, room):
            try:
                await _catch_up(front, pending.subject, room.room_id, members)
            except (Unavailable, RemoteError) as error:
                failure = error
    if len(rooms) == PAGE_ROOMS:
        await call(turn_page, pending.subject, page, msgspec.msgpack.encode(rooms[-1]))
    if failure:
        raise failure


async def _has_room(front: Front, server: str, room: Unwitnessed) -> bool:
    try:
        pdus = await event_at(front, server, room.event_id)
    except Refused as refusal:
        if is_final(refusal):
            return False
        raise
    return any(pdu.get("room_id") == room.room_id for pdu in pdus)


async def _catch_up(front: Front, server: str, room_id: str, members: list[str]) -> None:
    answer = await take_tips(front, server, room_id, members)
    if isinstance(answer, RemoteError):
        if not is_final(answer):
            raise answer
    elif answer:
        await await_tips(front, room_id, answer)
        await front.cluster.call(note_witness, room_id, server)


@operation("history.unwitnessed_rooms")
def unwitnessed_rooms(shard: Shard, index: int, before: Unwitnessed | None) -> _Rooms:
    is_complete, rooms = unsettled_restore(shard) is None, []
    for _, room in UNWITNESSED.under(shard):
        if before is None or room < before:
            rooms.append(room)
        shard.pause()
    return _Rooms(is_complete, heapq.nlargest(PAGE_ROOMS, rooms))


@operation("history.members_to_name")
def members_to_name(shard: Shard, room_id: str, server: str) -> list[str]:
    """None if the room has found a witness meanwhile, is asking that server, or shuts it out."""
    room = open_room(shard, room_id) if UNWITNESSED.get(shard, room_id) else None
    if room is None or not is_allowed(room, server):
        return []
    if server in room.joined_servers and BEHIND.get(shard, room_id) is not None:
        return []
    return own_members(room)


@operation("history.note_witness")
def note_witness(shard: Shard, room_id: str, server: str) -> None:
    """Only a member of the lost time ends the search. One that has left may lack what followed,
    and one that joined after the restore knows only what we told it."""
    if (room := open_room(shard, room_id)) and server in room.joined_servers:
        joins = (room.event(number) for _, number in islice(room.members("join", server), 100))
        if any(join.origin_server_ts < unused_from(shard) for join in joins):
            end_catch_up(shard, room_id, True)
        if room.head.tips[1:]:  # A merge leads that server to what our members have sent meanwhile.
            room.forked_s = MAX_FORKED_S
