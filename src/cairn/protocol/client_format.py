"""Events as clients see them."""

from typing import Any

import msgspec

from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event
from cairn.protocol.names import StateKey


class _RawContent(msgspec.Struct, gc=False):
    content: msgspec.Raw


class _ClientEvent(msgspec.Struct, omit_defaults=True, gc=False):
    content: Any
    event_id: str
    origin_server_ts: int
    sender: str
    type: str
    room_id: str | None = None
    state_key: str | None = None
    redacts: str | None = None
    unsigned: JsonObject | None = None


class Gist(msgspec.Struct, array_like=True, gc=False):
    """All that clients see of a state event, apart from its key."""

    event_id: str
    sender: str
    origin_server_ts: int
    content: bytes


class StateFields(msgspec.Struct, gc=False):
    """What clients see of a state event's JSON, unless its type is that of a redaction."""

    content: msgspec.Raw
    origin_server_ts: int
    sender: str
    type: str
    state_key: str


state_fields = msgspec.json.Decoder(StateFields).decode
_decode_raw_content = msgspec.json.Decoder(_RawContent).decode
_encode = msgspec.json.Encoder().encode


def client_json(
    event: Event, unsigned: JsonObject | None = None, *, with_room_id: bool = True
) -> bytes:
    """The client form as JSON, with the content copied unparsed. `unsigned` may hold `Raw`s."""
    content = event.content if event.redacts else _decode_raw_content(event.json).content
    return _encode(_client_form(event, content, unsigned, with_room_id))


def gist_of(event: Event) -> Gist:
    content = bytes(_decode_raw_content(event.json).content)
    return Gist(event.event_id, event.sender, event.origin_server_ts, content)


def gist_json(gist: Gist, key: StateKey) -> bytes:
    """The client form, with no room ID."""
    content, ts = msgspec.Raw(gist.content), gist.origin_server_ts
    return _encode(_ClientEvent(content, gist.event_id, ts, gist.sender, key[0], None, key[1]))


def state_json(fields: StateFields, event_id: str) -> bytes:
    """The client form, with no room ID, for a caller that has no `Event`."""
    content, ts, sender = fields.content, fields.origin_server_ts, fields.sender
    return _encode(_ClientEvent(content, event_id, ts, sender, fields.type, None, fields.state_key))


def client_event(
    event: Event, unsigned: JsonObject | None = None, *, with_room_id: bool = True
) -> JsonObject:
    """The client form as a fresh dictionary, for callers that add to it or look inside."""
    form = _client_form(event, event.pdu()["content"], unsigned, with_room_id)
    return {key: value for key, value in msgspec.structs.asdict(form).items() if value is not None}


def stripped_event(event: Event) -> JsonObject:
    """A state event as it is shown to someone who is invited or knocking."""
    return {
        "content": event.content,
        "sender": event.sender,
        "state_key": event.state_key,
        "type": event.type,
    }


def _client_form(
    event: Event, content: Any, unsigned: JsonObject | None, with_room_id: bool
) -> _ClientEvent:
    if event.redacts:
        # Room versions differ on where the target goes, and clients look in either place.
        content = {**content, "redacts": event.redacts}
    return _ClientEvent(
        content,
        event.event_id,
        event.origin_server_ts,
        event.sender,
        event.type,
        event.room_id if with_room_id else None,
        event.state_key,
        event.redacts,
        unsigned or None,
    )
