"""Other servers' public keys: reading what they publish, and keeping it for all fronts."""

import msgspec

from cairn.cluster.budget.reservations import deletes
from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, STRANGERS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.federation import stranger_keys
from cairn.protocol.canonical import MAX_INTEGER, JsonObject
from cairn.protocol.signing import KEY_PREFIX, decode_base64, verify_json

MAX_KEYS = 1024
"""Names, of which a Cairn that rotates its key publishes two each time."""
MAX_VALIDITY_MS = 7 * 24 * 3600 * 1000
LONG_SILENCE_MS = DAY_MS
MAX_UNASKED_MS = DAY_MS // 2
"""A silence begins again after this. A room that lacks a key asks at least twice as often."""


class PublicKey(msgspec.Struct, array_like=True, frozen=True, gc=False):
    key: bytes
    valid_until_ms: int


Keys = dict[str, PublicKey]

KEYS = Records(
    140,
    "remote keys",
    Keys,
    Retention(Keep.FLOOR, "A row of up to 1,024 keys a server. Those of strangers expire."),
)
SILENCES = Records(
    167,
    "servers that do not renew their keys",
    tuple[int, int],
    Retention(Keep.FLOOR, "A row for a server whose keys are stored, until it answers."),
)
"""When it first and last gave no answer."""


class _Current(msgspec.Struct):
    key: str


class _Old(msgspec.Struct):
    key: str
    expired_ts: int


class _Document(msgspec.Struct):
    server_name: str
    valid_until_ts: int
    verify_keys: dict[str, _Current]
    old_verify_keys: dict[str, _Old] | None = None


def read_keys(document: JsonObject, server: str, now_ms: int) -> Keys:
    """The keys in a server's own statement of them. Empty unless one of them has signed it."""
    try:
        parsed = msgspec.convert(document, _Document)
    except msgspec.ValidationError:
        return {}
    until = min(parsed.valid_until_ts, now_ms + MAX_VALIDITY_MS)
    current = decode_keys({name: (entry.key, until) for name, entry in parsed.verify_keys.items()})
    is_signed = any(verify_json(document, server, name, key.key) for name, key in current.items())
    if parsed.server_name != server or not is_signed:
        return {}
    old = parsed.old_verify_keys or {}
    retired = decode_keys({name: (entry.key, entry.expired_ts) for name, entry in old.items()})
    return retired | current


def decode_keys(entries: dict[str, tuple[str, int]]) -> Keys:
    return {
        name: PublicKey(key, min(max(until, 0), MAX_INTEGER))
        for name, (text, until) in list(entries.items())[:MAX_KEYS]
        if name.startswith(KEY_PREFIX) and len(name) <= 255 and (key := decode_base64(text))
    }


def valid_key(keys: Keys | None, key_id: str, valid_at_ms: int) -> bytes | None:
    found = keys.get(key_id) if keys else None
    return found.key if found and found.valid_until_ms >= valid_at_ms else None


def merge_keys(known: Keys, new: Keys) -> Keys:
    newest_first = sorted((known | new).items(), key=lambda item: -item[1].valid_until_ms)
    return dict(newest_first[:MAX_KEYS])


@operation("federation.stored_keys")
def stored_keys(shard: Shard, server: str) -> Keys:
    return KEYS.get(shard, server) or {}


@operation("federation.store_keys")
def store_keys(shard: Shard, server: str, keys: Keys) -> Keys:
    """Add to what is known. A key that is no longer published still vouches for old events."""
    known = stored_keys(shard, server)
    if SILENCES.get(shard, server) is not None:
        SILENCES.delete(shard, server)
    if (merged := merge_keys(known, keys)) != known:
        size = len(msgspec.msgpack.encode(merged))
        if stranger_keys.admit(shard, server, size, is_new=not known):
            KEYS.put(shard, server, value=merged)
    return merged


@operation("federation.note_silence")
def note_silence(shard: Shard, server: str) -> bool:
    """Whether it has not answered for a long time, or ever."""
    if KEYS.get(shard, server) is None:
        return True
    now, (first_ms, last_ms) = stamp_ms(shard), SILENCES.get(shard, server) or (0, 0)
    if now - last_ms > MAX_UNASKED_MS:
        first_ms = now
    SILENCES.put(shard, server, value=(first_ms, now))
    return aged_ms(shard) - first_ms >= LONG_SILENCE_MS


@deletes(STRANGERS)
def _forget_keys(shard: Shard, server: str, before_ms: int) -> None:
    if stranger_keys.stop_charging(shard, server, before_ms):
        KEYS.delete(shard, server)
        SILENCES.delete(shard, server)
