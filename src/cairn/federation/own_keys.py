"""The server's own signing keys, from the first to the newest.

`secrets/signing.key` holds the first. Each later one is derived from it and from a random salt that
the log keeps. So a rotation is one commit, which a node that was down needs no help to follow; the
log alone yields no key; and a cluster that has erased the file can sign with none of them.

A restore loses the salts that are newer than its backup. So a later key's ID holds its public half,
and a tag that only the first key can make: what it signed can still be verified, and told from a
forgery, with no help from others. The largest events of earlier releases and of Synapse have no
room for that ID, so the key also has a short one.
"""

import hmac
import secrets
import string
from dataclasses import dataclass
from hashlib import blake2b

import msgspec
from msgspec.structs import replace

from cairn.cluster import directory
from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.signing import KEY_PREFIX, SigningKey, short_key_id

OVERLAP_MS = 10 * 60_000
"""How long a key stays valid after the next takes over. It covers clocks and fronts that lag."""
_DIGITS = string.digits + string.ascii_letters
_KEY_BYTES, _TAG_BYTES, _NAME_DIGITS = 32, 9, 56


class Rotation(msgspec.Struct, frozen=True):
    key_id: str
    salt: bytes
    began_ms: int | None = None
    """None while the key is only announced, so that every front publishes it before any signs."""
    follows_restore: bool = False
    has_served: bool = False
    """After a restore: the server has run so long that `began_ms` is final."""
    retires: dict[str, tuple[bytes, int]] = {}
    """Keys that did not come of the first one: each public half, and the end of its validity."""


@dataclass(frozen=True, slots=True)
class OwnKey:
    key: SigningKey
    began_ms: int | None
    expires_ms: int
    follows_restore: bool

    @property
    def names(self) -> list[SigningKey]:
        """The key under each of its IDs, the shortest last."""
        key_id = self.key.key_id
        is_long = len(key_id) == len(KEY_PREFIX) + _NAME_DIGITS and self.began_ms != 0
        return [self.key, self.key.renamed(short_key_id(key_id))] if is_long else [self.key]


def parse_rotations(value: bytes | None) -> list[Rotation]:
    return directory.decode(value, type=list[Rotation]) if value else []


def own_keys(first: SigningKey, rotations: list[Rotation]) -> list[OwnKey]:
    keys = [first, *(_derive(first, rotation) for rotation in rotations)]
    beginnings = [0, *(rotation.began_ms for rotation in rotations)]
    ends = [MAX_INTEGER if ms is None else ms + OVERLAP_MS for ms in [*beginnings[1:], None]]
    restores = [False, *(rotation.follows_restore for rotation in rotations)]
    return [OwnKey(*each) for each in zip(keys, beginnings, ends, restores, strict=True)]


def new_rotation(first: SigningKey) -> Rotation:
    salt = secrets.token_bytes(32)
    return Rotation(_name(first, _derive(first, Rotation("", salt)).public_key), salt)


def after_restore(first: SigningKey, rotations: list[Rotation], now_ms: int) -> list[Rotation]:
    """Every key that a backup holds may have been retired since, so a new one takes over."""
    ended = [replace(each, began_ms=each.began_ms or now_ms) for each in rotations]
    return [*ended, replace(new_rotation(first), began_ms=now_ms, follows_restore=True)]


def public_key_in(key_id: str, first: SigningKey) -> bytes | None:
    """None unless `new_rotation` made this ID."""
    digits = key_id.removeprefix(KEY_PREFIX)
    if len(digits) != _NAME_DIGITS or not set(digits).issubset(_DIGITS):
        return None
    number = 0
    for digit in digits:
        number = number * len(_DIGITS) + _DIGITS.index(digit)
    public_key = number.to_bytes(_NAME_DIGITS)[-_KEY_BYTES:]
    return public_key if hmac.compare_digest(_name(first, public_key), key_id) else None


def key_in_use(keys: list[OwnKey]) -> SigningKey:
    return next(own.key for own in reversed(keys) if own.began_ms is not None)


def _name(first: SigningKey, public_key: bytes) -> str:
    material = public_key + first.to_text().encode()
    tag = blake2b(material, digest_size=_TAG_BYTES, person=b"cairn key name").digest()
    number, digits = int.from_bytes(tag + public_key), ""
    for _ in range(_NAME_DIGITS):
        number, digit = divmod(number, len(_DIGITS))
        digits = _DIGITS[digit] + digits
    return KEY_PREFIX + digits


def _derive(first: SigningKey, rotation: Rotation) -> SigningKey:
    material = rotation.salt + first.to_text().encode()
    seed = blake2b(material, digest_size=32, person=b"cairn rotation").digest()
    return SigningKey(first.server_name, rotation.key_id, seed)
