"""Joins that cross a kick or a ban, and so stand on only one side of a fork."""

from cairn.cluster.outbox import post
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.send.shard.absences import write_off
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.model import REJECTED
from cairn.rooms.outbox.debts import ESSENTIALS
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

_TOLD = MemoryClass("servers told of a void join", MIB)


def _told(shard: Shard) -> Cache[tuple[str, str], bool]:
    """By server and event ID."""
    return Cache(_TOLD, lambda key, _: 250 + sum(map(len, key)))


def tell_if_void(room: Room, sender: str, number: int) -> None:
    """After a new event from a server that has no member here, although it may think so.

    Our kick or ban that voided its join went only to the servers that we then had in the room.
    """
    shard, server, key = room.shard, server_of(sender), (MEMBER, sender)
    record = room.events.record(number)
    if not (record and record.after) or record.verdict is REJECTED:
        return
    if room.membership(sender, record.after) != "join" or not is_allowed(room, server):
        return
    join = room.state_number(key, record.after)
    current = room.state_number(key)
    if room.membership(sender) not in ("leave", "ban") or current in (
        0,
        *room.graph.node(join).auth,
    ):
        return
    event, sent = room.event(current), ESSENTIALS.get(shard, room.room_id, current)
    is_told = (sent and sent.server == server) or shard.local(_told).get((server, event.event_id))
    if server_of(event.sender) == shard.server_name and not is_told:
        shard.local(_told)[server, event.event_id] = True
        post(shard, owe_removal, server, Pdu(event, room.version.identifier, server))


@operation("federation.owe_removal", is_postable=True)
def owe_removal(shard: Shard, server: str, removal: Pdu) -> None:
    write_off(shard, server, {removal.event.room_id: removal}, [])
