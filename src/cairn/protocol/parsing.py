"""The boundary for events: checks of shape, size, content hash and signatures.

`parse_pdu` needs no keys. It says which it wants, so that the caller can fetch them and then
call `verify`, the only way from another server's JSON to an `Event`.
"""

from collections.abc import Callable
from hashlib import sha256
from typing import Annotated, Any

import msgspec

from cairn.protocol import names
from cairn.protocol.canonical import MAX_INTEGER, JsonObject, decode_json, encode_checked
from cairn.protocol.errors import MatrixError, bad_json, forbidden, too_large
from cairn.protocol.events import Event, Fields, assemble_event, redact_event
from cairn.protocol.hashes import content_hash, derive_event_id, reference_bytes, without_uncovered
from cairn.protocol.identifiers import (
    MAX_IDENTIFIER_BYTES,
    create_event_id,
    fits_identifier,
    is_server_name,
    server_of,
)
from cairn.protocol.signing import decode_base64, signatures_by, verify_signature
from cairn.protocol.versions import EventIds, RoomVersion

MAX_EVENT_BYTES = 65_536
MAX_AUTH_EVENTS = 10

KeyLookup = Callable[[str, str], bytes | None]
"""The raw public key for a server name and key ID, or None if it is unknown or has expired."""

_Reference = Annotated[str, msgspec.Meta(max_length=MAX_IDENTIFIER_BYTES)]


class _Shape(Fields, kw_only=True, gc=False):
    depth: Annotated[int, msgspec.Meta(ge=0, le=MAX_INTEGER)]
    origin_server_ts: Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]
    prev_events: tuple[_Reference, ...]
    auth_events: tuple[_Reference, ...]
    content: dict  # type: ignore[type-arg]
    hashes: dict[str, str]
    signatures: dict[str, dict[str, str]]


class _ShapeWithChosenId(_Shape, kw_only=True, gc=False):
    event_id: _Reference
    prev_events: tuple[tuple[_Reference, Any], ...]  # type: ignore[assignment]
    auth_events: tuple[tuple[_Reference, Any], ...]  # type: ignore[assignment]


class UnverifiedEvent(msgspec.Struct, gc=False):
    """A well-formed event that nobody is yet known to have sent."""

    event_id: str
    room_id: str
    version: RoomVersion
    key_valid_at_ms: int
    """Each key must be valid until at least this time. It is 0 where expiry is not enforced."""
    hash_matches: bool
    """If not, `verify` gives the redacted form."""
    _signatures: dict[str, JsonObject]
    _reference: bytes
    _event: Event

    @property
    def needs(self) -> list[tuple[str, str]]:
        """The (server, key ID) pairs to fetch. One good key for each server is enough."""
        return [(server, key_id) for server, by in self._signatures.items() for key_id in by]

    @property
    def claim(self) -> Event:
        """What the event says. It may be a reason to refuse something, but never to allow it."""
        return self._event

    def is_signed_with(self, server: str, key_id: str, key: bytes) -> bool:
        signature = self._signatures.get(server, {}).get(key_id)
        return signature is not None and verify_signature(key, self._reference, signature)

    @property
    def copy_id(self) -> bytes:
        """Equal for two events if one `is_copy_of` the other."""
        signatures = msgspec.json.encode(self._signatures, order="sorted")
        return sha256(self._reference + signatures).digest()

    def is_copy_of(self, other: "UnverifiedEvent") -> bool:
        """Equal IDs would not show this, as anyone can put other signatures on an event."""
        return self._reference == other._reference and self._signatures == other._signatures

    def verify(self, public_key: KeyLookup) -> Event:
        """The event, if each server that must sign it did. Otherwise raises M_FORBIDDEN."""
        for server, signatures in self._signatures.items():
            verified = False
            for key_id, signature in signatures.items():
                key = public_key(server, key_id)
                if key is None:
                    continue
                if not verify_signature(key, self._reference, signature):
                    raise forbidden(f"The event's signature from {server} is wrong")
                verified = True
            if not verified:
                raise forbidden(f"No valid key of {server} is known for this event")
        return self._event


def parse_pdu(source: Any, version: RoomVersion, *, countersigner: str = "") -> UnverifiedEvent:
    """Check an untrusted event, given as JSON bytes or parsed. Raises MatrixError if invalid.

    `countersigner` is our own name when we are asked to authorise a restricted join: our
    signature is then not required, since it is added after the commit.
    """
    pdu = _read_pdu(source)
    event, reference = check_pdu(pdu, version)
    claimed = decode_base64(pdu["hashes"].get("sha256"))
    if claimed is None:
        raise bad_json("The event has no SHA-256 content hash")
    hash_matches = claimed == content_hash(pdu, version)
    kept = event if hash_matches else redact_event(event, version)
    signatures = {}
    for server in _required_signers(kept, pdu["content"], version, countersigner):
        signatures[server] = signatures_by(pdu, server)
        if not signatures[server] or not is_server_name(server):
            raise forbidden(f"The event is not signed by {server!r}")
    valid_at = event.origin_server_ts if version.key_expiry else 0
    return UnverifiedEvent(
        event.event_id, event.room_id, version, valid_at, hash_matches, signatures, reference, kept
    )


def claimed_event_id(source: Any, version: RoomVersion) -> str | None:
    """The ID under which to report an invalid event, if it is whole enough to have one."""
    try:
        pdu = _read_pdu(source)
        encode_checked(pdu, strict=version.strict_json)
    except MatrixError:
        return None
    if version.event_ids is EventIds.CHOSEN:
        return pdu["event_id"] if isinstance(pdu.get("event_id"), str) else None
    if not isinstance(pdu.get("type"), str) or not isinstance(pdu.get("content"), dict):
        return None
    return derive_event_id(pdu, reference_bytes(pdu, version), version)


def check_pdu(pdu: JsonObject, version: RoomVersion) -> tuple[Event, bytes]:
    """The checks that local and remote events share. Gives the event and its reference bytes."""
    json = encode_checked(pdu, strict=version.strict_json)
    if len(json) > MAX_EVENT_BYTES:
        raise too_large(f"An event may be at most {MAX_EVENT_BYTES} bytes")
    chosen_id = version.event_ids is EventIds.CHOSEN
    try:
        fields = msgspec.convert(pdu, _ShapeWithChosenId if chosen_id else _Shape)
    except msgspec.ValidationError as error:
        raise bad_json(f"Invalid event: {error}") from None
    if "event_id" in pdu and not chosen_id:
        raise bad_json("Events in this room version have no event_id field")
    if fields.state_key is None and "state_key" in pdu:
        raise bad_json("state_key must be a string")
    _check_room(fields, "room_id" in pdu, version)
    check_limits(fields, version)
    reference = reference_bytes(pdu, version)
    event_id = derive_event_id(pdu, reference, version)
    if not event_id.startswith("$") or not fields.sender.startswith("@"):
        raise bad_json("The event's ID or sender is malformed")
    return assemble_event(fields, event_id, json, version), reference


def _read_pdu(source: Any) -> JsonObject:
    pdu = decode_json(source) if isinstance(source, bytes | msgspec.Raw) else source
    if not isinstance(pdu, dict):
        raise bad_json("An event must be a JSON object")
    return without_uncovered(pdu)


def _check_room(fields: Fields, has_room_id: bool, version: RoomVersion) -> None:
    if version.hashed_room_ids and fields.type == names.CREATE and fields.state_key == "":
        if has_room_id:
            raise bad_json("A create event in this room version has no room_id")
    elif fields.room_id is None or not fields.room_id.startswith("!"):
        raise bad_json("The event has no valid room_id")
    elif version.hashed_room_ids and create_event_id(fields.room_id) in fields.auth_events:
        raise bad_json("auth_events must not list the create event in this room version")


def check_limits(fields: Fields, version: RoomVersion) -> None:
    if len(fields.auth_events) > MAX_AUTH_EVENTS:
        raise bad_json(f"An event may have at most {MAX_AUTH_EVENTS} auth_events")
    for text in (fields.type, fields.sender, fields.room_id, fields.state_key):
        # A character is at most four bytes. Older versions count characters here, and leave
        # bytes to the auth rules.
        if text and len(text) * 4 > MAX_IDENTIFIER_BYTES:
            strict = version.strict_byte_limits
            if len(text) > MAX_IDENTIFIER_BYTES or (strict and not fits_identifier(text)):
                raise too_large("type, sender, room_id and state_key may be at most 255 bytes")


def _required_signers(
    event: Event, content_as_sent: JsonObject, version: RoomVersion, countersigner: str
) -> list[str]:
    # A third-party invite is vouched for by the signature inside it, which the auth rules check.
    signers = [] if _is_third_party_invite(event) else [server_of(event.sender)]
    if version.event_ids is EventIds.CHOSEN:
        signers.append(server_of(event.event_id))
    restricted = event.membership == "join" and names.JOIN_AUTHORISER in content_as_sent
    if restricted and version.restricted_joins:
        authoriser = content_as_sent[names.JOIN_AUTHORISER]
        if not isinstance(authoriser, str):
            raise bad_json(f"{names.JOIN_AUTHORISER} must be a user ID")
        if not countersigner or server_of(authoriser) != countersigner:
            signers.append(server_of(authoriser))
    return signers


def _is_third_party_invite(event: Event) -> bool:
    if event.membership != "invite" or event.state_key is None:
        return False
    invite = event.content.get("third_party_invite")
    return isinstance(invite, dict) and isinstance(invite.get("signed"), dict)
