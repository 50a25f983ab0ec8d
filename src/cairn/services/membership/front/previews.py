"""What another server shows of a room to someone who is invited or knocking."""

import msgspec

from cairn.cluster.front import Front
from cairn.federation.verify.front.verifier import Verifier
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE
from cairn.protocol.versions import RoomVersion

MAX_EVENTS = 32
MAX_BYTES = 128 << 10
KEY_PATIENCE_S = 2.0
"""An invite does not wait long for the key of a dead server that once named the room."""


class _Stripped(msgspec.Struct):
    type: str
    state_key: str
    sender: str
    content: JsonObject


def stripped_state(untrusted: object) -> list[JsonObject]:
    """The well-formed part, in the form that clients expect."""
    events, size = [], 0
    for source in untrusted[:MAX_EVENTS] if isinstance(untrusted, list) else ():
        try:
            event = msgspec.structs.asdict(msgspec.convert(source, _Stripped))
            size += len(encode_checked(event, strict=True))
        except (msgspec.ValidationError, MatrixError):
            continue
        if size <= MAX_BYTES:
            events.append(event)
    return events


async def verified_preview(
    front: Front, room_id: str, version: RoomVersion, giver: str, untrusted: object
) -> list[JsonObject]:
    """From room version 12, the `giver` cannot make up the creator, or another server's events.

    Unsigned events of its own users are kept, since it could sign any. The specification suggests
    refusing the invite, which would shut out the servers that still send only stripped events.
    """
    if not version.hashed_room_ids or not isinstance(untrusted, list):
        return stripped_state(untrusted)
    sources, kept = untrusted[:MAX_EVENTS], []
    verifier = Verifier(front, patience_s=KEY_PATIENCE_S)
    events = await verifier.sound_events(sources, room_id, version)
    for source, event in zip(sources, events, strict=True):
        for each in stripped_state([event.pdu() if event else source]):
            is_own = server_of(each["sender"]) == giver
            if event or (is_own and each["type"] != CREATE):
                kept.append(each)
    return stripped_state(kept)
