"""The redaction algorithm: what is left of an event once its content is struck out."""

from functools import cache

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.versions import RoomVersion

_KEPT = frozenset(
    {"auth_events", "depth", "event_id", "hashes", "origin_server_ts", "prev_events"}
    | {"room_id", "sender", "signatures", "state_key", "type"}
)
_KEPT_BEFORE_REVISION = _KEPT | {"membership", "origin", "prev_state"}
_LEVELS = (
    *("ban", "events", "events_default", "kick", "redact"),
    *("state_default", "users", "users_default"),
)


def redact(pdu: JsonObject, version: RoomVersion) -> JsonObject:
    """The redacted copy of an event whose `type` is a string and `content` an object."""
    kept = _KEPT if version.revised_redaction else _KEPT_BEFORE_REVISION
    redacted = pdu.copy()
    for key in pdu:
        if key not in kept:
            del redacted[key]
    redacted["content"] = _redact_content(pdu["type"], pdu["content"], version)
    return redacted


def _redact_content(event_type: str, content: JsonObject, version: RoomVersion) -> JsonObject:
    fields = _kept_content(version).get(event_type)
    if fields is None:
        return {}
    if version.revised_redaction and event_type == names.CREATE:
        return content
    kept = {field: content[field] for field in fields if field in content}
    if version.revised_redaction and event_type == names.MEMBER:
        invite = content.get("third_party_invite")
        if isinstance(invite, dict):
            kept["third_party_invite"] = {"signed": invite["signed"]} if "signed" in invite else {}
    return kept


@cache
def _kept_content(version: RoomVersion) -> dict[str, list[str]]:
    rules = [
        (names.ALIASES, "aliases", version.special_aliases),
        (names.CREATE, "creator", True),
        (names.HISTORY_VISIBILITY, "history_visibility", True),
        (names.JOIN_RULES, "join_rule", True),
        (names.JOIN_RULES, "allow", version.restricted_joins),
        (names.MEMBER, "membership", True),
        (names.MEMBER, names.JOIN_AUTHORISER, version.keeps_join_authoriser),
        *((names.POWER_LEVELS, level, True) for level in _LEVELS),
        (names.POWER_LEVELS, "invite", version.revised_redaction),
        (names.REDACTION, "redacts", version.revised_redaction),
    ]
    kept: dict[str, list[str]] = {}
    for event_type, field, applies in rules:
        if applies:
            kept.setdefault(event_type, []).append(field)
    return kept
