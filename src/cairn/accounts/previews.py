"""What someone who is invited or knocking is shown of a room, in a bounded number of bytes."""

import msgspec

from cairn.protocol.canonical import JsonObject

MAX_PREVIEW_BYTES = 8 << 10
MAX_CONTENT_BYTES = 2 << 10
MAX_TEXT_BYTES = 512

_SHOWN_FIELDS = (
    "algorithm",
    "alias",
    "avatar_url",
    "displayname",
    "is_direct",
    "join_rule",
    "membership",
    "name",
    "reason",
    "room_version",
    "topic",
    "type",
    "url",
)

_encode = msgspec.json.Encoder().encode


def preview_of(events: list[JsonObject]) -> bytes:
    """A JSON array of as many as fit. The last is the user's own member event, and always stays."""
    *others, own = (_encode(event | {"content": _abridged(event["content"])}) for event in events)
    kept, size = [], len(own) + 2
    for event in others:
        if size + len(event) < MAX_PREVIEW_BYTES:
            kept.append(event)
            size += len(event) + 1
    return b"[%b]" % b",".join([*kept, own])


def bare_preview(preview: bytes) -> bytes:
    """Only who set the user's membership, and to what."""
    own = msgspec.json.decode(preview)[-1]
    return _encode([own | {"content": {"membership": own["content"].get("membership")}}])


def _abridged(content: JsonObject) -> JsonObject:
    if len(_encode(content)) <= MAX_CONTENT_BYTES:
        return content
    shown: JsonObject = {}
    for name in _SHOWN_FIELDS:
        if isinstance(value := content.get(name), str):
            value = value[: MAX_TEXT_BYTES - 2]
            while len(_encode(value)) > MAX_TEXT_BYTES:
                value = value[: len(value) // 2]
        if isinstance(value, str | bool):
            shown[name] = value
    return shown
