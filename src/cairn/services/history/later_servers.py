"""Finding the servers that joined a room after the backup from which it was restored.

Any peer names them. A room with no peer that answers has to look: every server that the backup
knows from another room is asked, and so is one that sends us a transaction. None of them need be
in the room, so each is first given only an event's ID, which tells an outsider nothing.
"""

import heapq

import msgspec

from cairn.cluster.front import Front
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
from cairn.rooms.write.unwitnessed import ASK_SERVER, UNWITNESSED, Unwitnessed, ask_server
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.services.history.restored import (
    await_tips,
    end_catch_up,
    event_at,
    is_final,
    own_members,
    take_tips,
)

MAX_ROOMS = 500
"""That one server is asked about. Each takes a request."""
RETRIES, MAX_FAILURES = Backoff(1.0, 86_400.0), 22
"""About a week."""
LISTENING_MS = 30 * 86_400_000
MAX_REMEMBERED = 10_000


class _Rooms(msgspec.Struct, array_like=True):
    is_complete: bool
    latest: list[Unwitnessed]


class Callers:
    """A front's note of the servers that have sent a transaction since a restore."""

    def __init__(self, front: Front) -> None:
        self._front = front
        self._noted: set[str] = set()

    def note(self, server: str) -> None:
        front = self._front
        if server in self._noted or front.cluster.view.level < 7:
            return
        if now_ms() < front.service(LostKeys).restored_ms() + LISTENING_MS:
            if len(self._noted) >= MAX_REMEMBERED:
                self._noted.clear()
            self._noted.add(server)
            front.tasks.spawn(self._report(server))

    async def _report(self, server: str) -> None:
        try:
            await self._front.cluster.call(ask_server, server, False)
        except Unavailable:
            self._noted.discard(server)


@runs(ASK_SERVER, is_slow=True, retries=RETRIES)
async def ask_about_rooms(front: Front, pending: Task) -> None:
    if pending.failures >= MAX_FAILURES:
        return
    shares = await front.cluster.call_all(unwitnessed_rooms)
    if not all(share.is_complete for share in shares):
        raise Unavailable("the restored rooms are still being listed")
    failure = None
    for room in heapq.nlargest(MAX_ROOMS, (room for share in shares for room in share.latest)):
        members = await front.cluster.call(members_to_name, room.room_id, pending.subject)
        if members and await _has_room(front, pending.subject, room):
            try:
                await _catch_up(front, pending.subject, room.room_id, members)
            except (Unavailable, RemoteError) as error:
                failure = error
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
def unwitnessed_rooms(shard: Shard, index: int) -> _Rooms:
    is_complete, rooms = unsettled_restore(shard) is None, []
    for _, room in UNWITNESSED.under(shard):
        rooms.append(room)
        shard.pause()
    return _Rooms(is_complete, heapq.nlargest(MAX_ROOMS, rooms))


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
    """One that has left the room may lack what followed, so only a member ends the search."""
    if (room := open_room(shard, room_id)) and server in room.joined_servers:
        end_catch_up(shard, room_id, True)
        if room.head.tips[1:]:  # A merge leads that server to what our members have sent meanwhile.
            room.forked_s = MAX_FORKED_S
