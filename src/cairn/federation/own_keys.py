"""The server's own signing keys, from the first to the newest.

`secrets/signing.key` holds the first. Each later one is derived from it and from a random salt that
the log keeps. So a rotation is one commit, which a node that was down needs no help to follow; the
log alone yields no key; and a cluster that has erased the file can sign with none of them.
"""

from dataclasses import dataclass
from hashlib import blake2b

import msgspec

from cairn.cluster.ownership import directory
from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.signing import SigningKey

OVERLAP_MS = 10 * 60_000
"""How long a key stays valid after the next takes over. It covers clocks and fronts that lag."""


class Rotation(msgspec.Struct, frozen=True):
    key_id: str
    salt: bytes
    began_ms: int | None = None
    """None while the key is only announced, so that every front publishes it before any signs."""


@dataclass(frozen=True, slots=True)
class OwnKey:
    key: SigningKey
    began_ms: int | None
    expires_ms: int


def parse_rotations(value: bytes | None) -> list[Rotation]:
    return directory.decode(value, type=list[Rotation]) if value else []


def own_keys(first: SigningKey, rotations: list[Rotation]) -> list[OwnKey]:
    keys = [first, *(_derive(first, rotation) for rotation in rotations)]
    beginnings = [0, *(rotation.began_ms for rotation in rotations)]
    return [
        OwnKey(key, began_ms, MAX_INTEGER if next_ms is None else next_ms + OVERLAP_MS)
        for key, began_ms, next_ms in zip(keys, beginnings, [*beginnings[1:], None], strict=True)
    ]


def key_in_use(keys: list[OwnKey]) -> SigningKey:
    return next(own.key for own in reversed(keys) if own.began_ms is not None)


def _derive(first: SigningKey, rotation: Rotation) -> SigningKey:
    material = rotation.salt + first.to_text().encode()
    seed = blake2b(material, digest_size=32, person=b"cairn rotation").digest()
    return SigningKey(first.server_name, rotation.key_id, seed)
