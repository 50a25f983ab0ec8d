"""Telling a server outside a room that a third server has ended its user's invite or knock."""

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.signer import Signer
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.membership.withdrawals import RELAY_END
from cairn.rooms.model import Found
from cairn.rooms.registry import open_room
from cairn.rooms.servers import is_allowed
from cairn.runtime.backoff import Backoff
from cairn.services.membership.front.requests import send_alone

MAX_FAILURES = 12
"""Over half an hour, by which time a Cairn that is running has asked."""


@operation("membership.end_to_relay")
def end_to_relay(shard: Shard, room_id: str, event_id: str) -> tuple[Event, str] | None:
    """The event and the room's version, unless its user's server need not or may not have it."""
    room = open_room(shard, room_id)
    if room is None or not isinstance(found := room.lookup(event_id), Found):
        return None
    end = found.entry.event
    server = server_of(end.key[1])
    is_out = room.membership(end.key[1]) in ("leave", "ban") and server not in room.joined_servers
    if is_out and is_server_name(server) and is_allowed(room, server):
        return end, room.version.identifier
    return None


@runs(RELAY_END, in_order=False, is_slow=True, retries=Backoff(1.0, 1800.0))
async def relay_end(front: Front, task: Task) -> None:
    if not (found := await front.cluster.call(end_to_relay, task.subject, task.details.decode())):
        return
    end, version = found
    pdu = front.service(Signer).pdu(end, ROOM_VERSIONS[version])
    try:
        await send_alone(front, server_of(end.key[1]), end, pdu)
    except RemoteError as error:
        if error.is_passing and task.failures < MAX_FAILURES:
            raise
