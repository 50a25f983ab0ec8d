"""Sending EDUs, from inside any shard operation. Our own name among the servers is ignored."""

from collections.abc import Iterable

from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import DurableEdu, RoomEdu


def queue_edu(
    shard: Shard,
    sender: str,
    servers: Iterable[str],
    edu_type: str,
    content: JsonObject,
    subject: str = "",
) -> None:
    """Deliver at least once, in this shard's order, however long a server is away.

    An update of keys has a `subject`, and a server that is away gets only the newest on each.
    """
    if others := [server for server in servers if server != shard.server_name]:
        edu = DurableEdu(others, _encode(edu_type, content), subject, sender)
        shard.local(OutboundLog).add_edu(edu)


def broadcast_edu(shard: Shard, room_id: str, edu_type: str, content: JsonObject) -> None:
    """To the servers in a room of this shard that are not written off.

    A receipt is stored until they have it. Typing and presence are soon stale, and are not.
    """
    log = shard.local(OutboundLog)
    if log.recipients(room_id).mask:
        edu = RoomEdu(room_id, _encode(edu_type, content))
        log.add_room_edu(edu, is_stored=edu_type == "m.receipt")


def send_signal(
    shard: Shard, room_id: str, server: str, edu_type: str, content: JsonObject
) -> None:
    """Typing or presence for one server, in order with what `broadcast_edu` sends it."""
    shard.local(OutboundLog).add_signal_for(server, RoomEdu(room_id, _encode(edu_type, content)))


def _encode(edu_type: str, content: JsonObject) -> bytes:
    return encode_canonical({"content": content, "edu_type": edu_type})
