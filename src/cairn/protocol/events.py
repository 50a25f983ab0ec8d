"""The trusted form of an event, which everything past the boundary works with."""

from collections.abc import Callable
from typing import Any

import msgspec

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.hashes import derive_event_id, encode_pdu, reference_bytes
from cairn.protocol.identifiers import create_event_id
from cairn.protocol.names import StateKey
from cairn.protocol.redaction import redact
from cairn.protocol.signing import SigningKey, with_signature
from cairn.protocol.versions import EventIds, RoomVersion


class _Content(msgspec.Struct, gc=False):
    content: JsonObject


_decode_content = msgspec.json.Decoder(_Content).decode
_decode_pdu = msgspec.json.Decoder(JsonObject).decode


class Event(msgspec.Struct, array_like=True, gc=False):
    """A well-formed event whose signatures were checked, or which we made. Never change one."""

    event_id: str
    room_id: str
    type: str
    state_key: str | None
    sender: str
    depth: int
    origin_server_ts: int
    prev_events: tuple[str, ...]
    auth_events: tuple[str, ...]
    """Where the create event is implicit, it is here (last) though `json` does not list it."""
    redacts: str | None
    membership: str | None
    """`content.membership` of a member event, which is all that most readers want of one."""
    json: bytes
    """The canonical federation form, without `unsigned`. Our own lack our signature at first."""
    _content: JsonObject | None = None

    @property
    def key(self) -> StateKey:
        """Where a state event sits in the room's state."""
        if self.state_key is None:
            raise ValueError(f"{self.event_id} is not a state event")
        return (self.type, self.state_key)

    @property
    def content(self) -> JsonObject:
        """The content, parsed on demand. Read it, never change it.

        It is remembered only for a room's settings, which are few and read for every event.
        """
        if self._content is not None:
            return self._content
        content = _decode_content(self.json).content
        if self.state_key == "" and _can_travel(content):
            self._content = content
        return content

    def pdu(self) -> JsonObject:
        """A fresh copy of the federation form."""
        return _decode_pdu(self.json)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, Event) and self.event_id == other.event_id and self.json == other.json
        )

    def __hash__(self) -> int:
        return hash(self.event_id)


def _can_travel(content: JsonObject) -> bool:
    """Remembered content is sent with its event, and MessagePack's integers stop at 64 bits."""
    try:
        msgspec.msgpack.encode(content)
    except OverflowError:
        return False
    return True


StateLookup = Callable[[StateKey], Event | None]
"""One entry of some state of a room."""

EventLookup = Callable[[str], Event]
"""An event by its ID. It raises if the event is missing: skipping one would change the answer."""


class Fields(msgspec.Struct, gc=False):
    """The parts of an event's JSON that an `Event` is made from."""

    type: str
    sender: str
    depth: int
    origin_server_ts: int
    prev_events: tuple[Any, ...]
    auth_events: tuple[Any, ...]
    content: Any
    room_id: str | None = None
    state_key: str | None = None
    redacts: Any = None


class _StoredFields(Fields, gc=False):
    content: msgspec.Raw


class _Summary(msgspec.Struct, gc=False):
    membership: Any = None
    redacts: Any = None


_decode_stored = msgspec.json.Decoder(_StoredFields).decode
_decode_summary = msgspec.json.Decoder(_Summary).decode


def assemble_event(fields: Fields, event_id: str, json: bytes, version: RoomVersion) -> Event:
    """Make an `Event` from fields that are known to be valid."""
    prev_events, auth_events, room_id = fields.prev_events, fields.auth_events, fields.room_id
    if version.event_ids is EventIds.CHOSEN:
        prev_events = tuple(pair[0] for pair in prev_events)
        auth_events = tuple(pair[0] for pair in auth_events)
    if room_id is None:
        room_id = "!" + event_id[1:]
    elif version.hashed_room_ids:
        auth_events += (create_event_id(room_id),)
    membership = redacts = None
    if fields.type == names.MEMBER:
        membership = _content_text(fields, "membership")
    elif fields.type == names.REDACTION:
        if version.revised_redaction:
            redacts = _content_text(fields, "redacts")
        elif isinstance(fields.redacts, str):
            redacts = fields.redacts
    return Event(
        event_id,
        room_id,
        fields.type,
        fields.state_key,
        fields.sender,
        fields.depth,
        fields.origin_server_ts,
        prev_events,
        auth_events,
        redacts,
        membership,
        json,
    )


def _content_text(fields: Fields, name: str) -> str | None:
    content = fields.content
    if isinstance(content, dict):
        value = content.get(name)
    else:
        value = getattr(_decode_summary(content), name)
    return value if isinstance(value, str) else None


def load_event(json: bytes, event_id: str, version: RoomVersion) -> Event:
    """Rebuild an event from its own `json` and ID. Nothing is checked or hashed."""
    return assemble_event(_decode_stored(json), event_id, json, version)


def compute_event_id(json: bytes, version: RoomVersion) -> str:
    """The ID of a trusted event that was stored without it."""
    pdu = _decode_pdu(json)
    return derive_event_id(pdu, reference_bytes(pdu, version), version)


def redact_event(event: Event, version: RoomVersion) -> Event:
    """The redacted form, which has the same ID and the same valid signatures."""
    return load_event(encode_pdu(redact(event.pdu(), version), version), event.event_id, version)


def sign_event(json: bytes, version: RoomVersion, key: SigningKey) -> bytes:
    """Add our signature to an event's `json`. Call this only once the event is committed.

    The result is the same every time, and signing the redacted form gives the same signature.
    """
    pdu = _decode_pdu(json)
    signature = key.sign(reference_bytes(pdu, version))
    return encode_pdu(with_signature(pdu, key.server_name, key.key_id, signature), version)


def parent_hashes(event: Event) -> dict[str, str]:
    """By parent ID. A parent that is cited without a hash is left out."""
    cited = {}
    for reference in event.pdu()["prev_events"]:
        match reference:
            case [str(parent_id), {"sha256": str(digest)}]:
                cited[parent_id] = digest[:44].rstrip("=")  # No longer one can match.
    return cited
