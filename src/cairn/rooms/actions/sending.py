"""A local user's messages, state events and redactions."""

from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, decode_object, is_same_json
from cairn.protocol.errors import MatrixError, forbidden
from cairn.rooms.actions import transactions
from cairn.rooms.gaps import authorship
from cairn.rooms.history.relations import check_relation
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.views.own_events import send_from


@operation("rooms.send_message")
def send_message(
    shard: Shard,
    room_id: str,
    sender: str,
    device_id: str,
    endpoint: str,
    txn_id: str,
    type: str,
    content: bytes,
) -> str:
    """`endpoint` is the rest of the path, within which a device's transaction IDs are unique."""
    sending = room_id, sender, device_id, endpoint, txn_id
    return send_dated_message(shard, *sending, type, content, None)


def send_dated_message(
    shard: Shard,
    room_id: str,
    sender: str,
    device_id: str,
    endpoint: str,
    txn_id: str,
    type: str,
    content: bytes,
    ts: int | None,
) -> str:
    room = room_of_member(shard, room_id)
    shard.local(OutboundLog).require_room(room_id)
    transaction = transactions.fingerprint(room_id, sender, device_id, endpoint, txn_id)
    with room.writing():
        if (event_id := transactions.event_made_by(shard, transaction)) is not None:
            shard.await_effects()
            return event_id
        fields = decode_object(content)
        check_relation(room, sender, type, fields)
        event_id = send_from(room, (device_id, txn_id), sender, type, fields, ts).event.event_id
        transactions.remember(shard, transaction, event_id)
        return event_id


@command("rooms.send_state")
def send_state(
    shard: Shard, room_id: str, sender: str, type: str, state_key: str, content: bytes
) -> str:
    return send_dated_state(shard, room_id, sender, type, state_key, content, None)


def send_dated_state(
    shard: Shard,
    room_id: str,
    sender: str,
    type: str,
    state_key: str,
    content: bytes,
    ts: int | None,
) -> str:
    room = room_of_member(shard, room_id)
    shard.local(OutboundLog).require_room(room_id)
    with room.writing():
        return set_state(room, sender, type, state_key, decode_object(content), ts)


@operation("rooms.state_content")
def state_content(shard: Shard, room_id: str, type: str, state_key: str) -> bytes | None:
    """For the server's own use: nobody's right to see it is checked."""
    room = open_room(shard, room_id)
    event = room.state_event((type, state_key)) if room else None
    return None if event is None else event.json


@operation("rooms.has_sent")
def has_sent(shard: Shard, room_id: str, user_id: str, event_id: str) -> bool:
    room = open_room(shard, room_id)
    return room is not None and authorship.has_sent(room, user_id, event_id)


def room_of_member(shard: Shard, room_id: str) -> Room:
    """An outsider cannot tell a room that we lack from one that they are not in."""
    if (room := open_room(shard, room_id)) is None:
        raise forbidden("You are not in this room")
    return room


def set_state(
    room: Room, sender: str, type: str, state_key: str, content: JsonObject, ts: int | None = None
) -> str:
    """Send a state event, unless it would repeat the current one. Needs `room.writing()`."""
    if type == names.CREATE:
        raise MatrixError(400, "M_BAD_JSON", "A room has only one create event")
    known = room.state_event((type, state_key))
    if known is None or known.sender != sender or not is_same_json(known.content, content):
        check_relation(room, sender, type, content)
        return room.send(sender, type, content, state_key, ts).event.event_id
    if content.get("membership") != "leave":
        room.build(sender, type, content, state_key)  # refuses a sender who has lost the right
    room.shard.await_effects()
    return known.event_id
