"""What another server shows of a room to someone who is invited or knocking."""

import msgspec

from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import MatrixError

MAX_EVENTS = 32
MAX_BYTES = 128 << 10


class _Stripped(msgspec.Struct):
    type: str
    state_key: str
    sender: str
    content: JsonObject


def stripped_state(untrusted: object) -> list[JsonObject]:
    """The well-formed part, in the form that clients expect. None of it can be verified."""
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
