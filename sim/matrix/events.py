"""Hashing, redacting and signing events of room versions 6 to 12.

`redact` and `event_id_of` also know the earlier versions.
"""

import base64
import hashlib
from dataclasses import dataclass
from typing import Self

import orjson

from sim.matrix.signing import (
    Json,
    PublicKeys,
    Signer,
    canonical,
    encode_base64,
    is_signed_by,
    signed_bytes,
)

ROOM_VERSIONS = range(6, 13)
StateKey = tuple[str, str]
CREATE = ("m.room.create", "")
POWER_LEVELS = ("m.room.power_levels", "")
JOIN_RULES = ("m.room.join_rules", "")
MEMBER = "m.room.member"

_KEPT_KEYS = frozenset(
    {"event_id", "type", "room_id", "sender", "state_key", "hashes", "signatures", "depth"}
    | {"prev_events", "auth_events", "origin_server_ts"}
)
_KEPT_KEYS_BEFORE_11 = _KEPT_KEYS | {"origin", "membership", "prev_state"}
_LEVELS = ("ban", "events", "events_default", "kick", "redact", "state_default", "users")
# For each type, the content keys that survive redaction, and the first version in which they do.
_KEPT_CONTENT = {
    MEMBER: {"membership": 1, "join_authorised_via_users_server": 9},
    "m.room.create": {"creator": 1},
    "m.room.join_rules": {"join_rule": 1, "allow": 8},
    "m.room.power_levels": dict.fromkeys(_LEVELS, 1) | {"users_default": 1, "invite": 11},
    "m.room.history_visibility": {"history_visibility": 1},
    "m.room.redaction": {"redacts": 11},
}


@dataclass(slots=True, eq=False)
class Event:
    """A signed event: its bytes, and the few fields that walking the graph needs."""

    id: str
    raw: bytes
    state_key: StateKey | None
    depth: int
    parents: tuple[str, ...]
    auth: tuple[str, ...]

    @classmethod
    def parse(cls, pdu: Json, version: int) -> Self:
        return cls._of(pdu, event_id_of(pdu, version))

    @classmethod
    def sign(cls, fields: Json, version: int, signer: Signer) -> Self:
        """Hash and sign `fields`, which are not checked: tests may build invalid events."""
        pdu = with_hash(fields)
        essence = canonical(redact(pdu, version))
        pdu["signatures"] = signer.signatures(essence)
        return cls._of(pdu, _identify(essence))

    @classmethod
    def _of(cls, pdu: Json, event_id: str) -> Self:
        key = (pdu["type"], pdu["state_key"]) if "state_key" in pdu else None
        parents, auth = tuple(pdu["prev_events"]), tuple(pdu["auth_events"])
        # The copy matters: orjson leaves its result in a buffer several times too large.
        return cls(event_id, bytes(memoryview(canonical(pdu))), key, pdu["depth"], parents, auth)

    @property
    def pdu(self) -> Json:
        """A fresh copy of the event as JSON."""
        return dict(orjson.loads(self.raw))

    @property
    def fragment(self) -> orjson.Fragment:
        """For putting the event in a larger object without encoding it again."""
        return orjson.Fragment(self.raw)


def redact(pdu: Json, version: int) -> Json:
    kept_keys = _KEPT_KEYS if version >= 11 else _KEPT_KEYS_BEFORE_11
    redacted = {key: value for key, value in pdu.items() if key in kept_keys}
    redacted["content"] = _redact_content(pdu["type"], pdu["content"], version)
    return redacted


def with_hash(fields: Json) -> Json:
    return fields | {"hashes": {"sha256": _hash(fields)}}


def event_id_of(pdu: Json, version: int) -> str:
    if version <= 2:
        return str(pdu["event_id"])
    url_safe = _identify(signed_bytes(redact(pdu, version)))
    return url_safe if version > 3 else url_safe.replace("-", "+").replace("_", "/")


def countersign(pdu: Json, version: int, signer: Signer) -> Json:
    """Add a signature to another server's event, as an invited user's server does."""
    return pdu | {"signatures": signer.sign(redact(pdu, version))["signatures"]}


def is_authentic(pdu: Json, version: int, keys: PublicKeys) -> bool:
    """Whether the sender's server, whose keys these are, signed the event."""
    return is_signed_by(redact(pdu, version), server_of(pdu["sender"]), keys)


def is_intact(pdu: Json) -> bool:
    """Whether the content hash matches. That of a redacted event does not."""
    hashed = {k: v for k, v in pdu.items() if k not in ("hashes", "signatures", "unsigned")}
    return bool(pdu["hashes"]["sha256"] == _hash(hashed))


def server_of(user_id: str) -> str:
    return user_id.partition(":")[2]


def _redact_content(kind: str, content: Json, version: int) -> Json:
    rules = {"aliases": 1} if kind == "m.room.aliases" and version <= 5 else _KEPT_CONTENT.get(kind)
    if rules is None:
        return {}
    if version >= 11 and kind == "m.room.create":
        return content
    kept = {
        key: content[key] for key, since in rules.items() if version >= since and key in content
    }
    if version >= 11 and kind == MEMBER and isinstance(content.get("third_party_invite"), dict):
        invite = content["third_party_invite"]
        kept["third_party_invite"] = {"signed": invite["signed"]} if "signed" in invite else {}
    return kept


def _hash(fields: Json) -> str:
    return encode_base64(hashlib.sha256(canonical(fields)).digest())


def _identify(essence: bytes) -> str:
    return "$" + base64.urlsafe_b64encode(hashlib.sha256(essence).digest())[:-1].decode()
