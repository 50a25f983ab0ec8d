"""Making our own events. They are hashed and named here, and signed only after their commit."""

from collections.abc import Callable, Sequence
from hashlib import sha256
from typing import Any

from cairn.protocol import names
from cairn.protocol.auth import select_auth_keys
from cairn.protocol.canonical import MAX_INTEGER, JsonObject, encode_checked
from cairn.protocol.errors import bad_json, too_large
from cairn.protocol.events import Event, Fields, assemble_event
from cairn.protocol.hashes import (
    content_hash,
    derive_event_id,
    encode_pdu,
    reference_bytes,
    without_uncovered,
)
from cairn.protocol.identifiers import is_user_id, server_of
from cairn.protocol.names import StateKey
from cairn.protocol.parsing import MAX_EVENT_BYTES, check_limits, check_pdu
from cairn.protocol.signing import encode_base64
from cairn.protocol.versions import EventIds, RoomVersion

MAX_CITED_PARENTS = 10
"""How many parents our own events cite: the most that stock servers fetch across a gap."""

MAX_PREV_EVENTS = 20
"""For a new event. Old rooms have events with more in their state, and stock servers take those."""
TOO_MANY_PARENTS = f"An event may have at most {MAX_PREV_EVENTS} prev_events"

_SPARE_BYTES, _SPARE_FOR_MEMBER_BYTES = 256, 768
"""For our signature with a long key ID, and for what other servers add."""
_SECOND_SIGNATURE_BYTES = 160 + 255
"""Another server may sign a member event, with its name, its key's ID and punctuation."""


def build_event(
    version: RoomVersion,
    *,
    room_id: str | None,
    sender: str,
    type: str,
    content: JsonObject,
    state_key: str | None = None,
    prev_events: Sequence[str],
    depth: int,
    origin_server_ts: int,
    state_id: Callable[[StateKey], str | None],
    hash_of: Callable[[str], str | None] = lambda event_id: None,
) -> Event:
    """An unsigned event. It is valid in form, but the caller must still authorise it.

    `state_id` gives event IDs in the state before the event. `room_id` is None only for a
    create event that names its room. A redaction's target goes in `content["redacts"]` in every
    room version. The event's `pdu()` also serves as the template for a remote join or leave.
    `hash_of` gives the reference hash of a cited event, for versions whose IDs are not hashes.
    """
    auth_events = []
    for key in select_auth_keys(version, type, state_key, sender, content):
        is_implicit = version.hashed_room_ids and key == names.CREATE_KEY
        if not is_implicit and (event_id := state_id(key)) is not None:
            auth_events.append(event_id)
    pdu: JsonObject = {
        "auth_events": _references(auth_events, version, hash_of),
        "content": content,
        "depth": min(depth, MAX_INTEGER),
        "origin_server_ts": origin_server_ts,
        "prev_events": _references(prev_events, version, hash_of),
        "sender": sender,
        "type": type,
    }
    if room_id is not None and not (version.hashed_room_ids and type == names.CREATE):
        pdu["room_id"] = room_id
    if state_key is not None:
        pdu["state_key"] = state_key
    if type == names.REDACTION and not version.revised_redaction and "redacts" in content:
        pdu["content"] = content.copy()
        pdu["redacts"] = pdu["content"].pop("redacts")
    if version.event_ids is EventIds.CHOSEN or type == names.CREATE or room_id is None:
        return _finish(pdu, version)
    # The arguments' types give it its shape, so only the content and the sizes need checking.
    fields = Fields(
        type,
        sender,
        pdu["depth"],
        origin_server_ts,
        tuple(prev_events),
        tuple(auth_events),
        pdu["content"],
        room_id,
        state_key,
        pdu.get("redacts"),
    )
    _add_hashes(pdu, version)
    check_limits(fields, version)
    event_id = derive_event_id(pdu, reference_bytes(pdu, version), version)
    return _fitting(assemble_event(fields, event_id, encode_pdu(pdu, version), version))


def finish_event(template: JsonObject, version: RoomVersion) -> Event:
    """Hash and name an event, replacing any ID, hashes and signatures that the template has.

    For a remote server's template, the caller first checks that it says what was asked for.
    """
    pdu = without_uncovered(template)
    for field in ("event_id", "hashes", "signatures"):
        pdu.pop(field, None)
    return _finish(pdu, version)


def _finish(pdu: JsonObject, version: RoomVersion) -> Event:
    """Takes over an event that has just the fields which its content hash covers."""
    _add_hashes(pdu, version)
    return _fitting(check_pdu(pdu, version)[0])


def _add_hashes(pdu: JsonObject, version: RoomVersion) -> None:
    sender = pdu.get("sender")
    if not is_user_id(sender):
        raise bad_json("The sender is not a user ID")
    digest = sha256(encode_checked(pdu, strict=version.strict_json)).digest()
    if version.event_ids is EventIds.CHOSEN:
        pdu["event_id"] = f"${encode_base64(digest[:18], url_safe=True)}:{server_of(sender)}"
        digest = content_hash(pdu, version)
    pdu["hashes"], pdu["signatures"] = {"sha256": encode_base64(digest)}, {}


def _fitting(event: Event) -> Event:
    if len(event.prev_events) > MAX_PREV_EVENTS:
        raise bad_json(TOO_MANY_PARENTS)
    later_bytes = _SECOND_SIGNATURE_BYTES if event.membership else 0
    require_room_to_sign(event, server_of(event.sender), later_bytes)
    return event


def has_room_for_long_key_id(event: Event, size: int, server_name: str) -> bool:
    """`size` is that of its JSON without the server's signature."""
    spare = _SPARE_FOR_MEMBER_BYTES if event.membership else _SPARE_BYTES
    return size + len(server_name) + spare <= MAX_EVENT_BYTES


def require_room_to_sign(event: Event, server_name: str, later_bytes: int = 0) -> None:
    """Only under a key's long ID can a restore that has lost the key verify the event."""
    if not has_room_for_long_key_id(event, len(event.json) + later_bytes, server_name):
        raise too_large(f"An event may be at most {MAX_EVENT_BYTES} bytes once it is signed")


def _references(
    event_ids: Sequence[str], version: RoomVersion, hash_of: Callable[[str], str | None]
) -> list[Any]:
    if version.event_ids is not EventIds.CHOSEN:
        return list(event_ids)
    return [[each, {"sha256": digest} if (digest := hash_of(each)) else {}] for each in event_ids]
