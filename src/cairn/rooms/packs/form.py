"""The stored form of a pack, which the packer and the unpacker share.

A packed event is what is left of it once everything predictable is taken out. Its hash and its ID
are recomputed, base64 becomes bytes, and an ID that the pack has already met becomes a number.
"""

import binascii
from hashlib import sha256

import msgspec

from cairn.protocol.canonical import JsonObject
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.versions import ROOM_VERSIONS

FORMAT_VERSION = 1

# An event's flags. Each says that a field was taken out, and how to put it back.
PACKED = 1 << 0
"""Without this, the value is kept whole and no other flag is set."""
FOLLOWS = 1 << 1
"""Its one parent is the event before it."""
SAME_AUTH = 1 << 2
"""It cites the same auth events as its sender's last."""
OWN_STATE_KEY = 1 << 3
OWN_ORIGIN = 1 << 4
HASH_COMPUTED = 1 << 5
HASH_STORED = 1 << 6
ENCRYPTED = 1 << 7
"""The content's ciphertext and `SESSION_FIELDS` were base64."""

SESSION_FIELDS = ("sender_key", "session_id")
HASH_BYTES = 32
SIGNATURE_BYTES = 64

_URL_SAFE = bytes.maketrans(b"+/", b"-_")


class Pack(msgspec.Struct, array_like=True):
    version: int
    checksum: int
    """Of the values, since unpacking leans on the redaction rules and on a JSON library."""
    flags: bytes
    room_versions: bytes
    depths: list[bytes]
    timestamps: list[bytes]
    """Both as zigzag differences."""
    numbers: bytes
    """Counts, lengths and references, in the order that they are needed."""
    noise: bytes
    """Signatures, hashes, keys and ciphertext, likewise. They would not compress."""
    remains: bytes
    """JSON: for each packed event its sender, its signing key's ID and its remaining fields."""
    whole: bytes
    """A column of the values that are not packed."""


def to_base64(raw: bytes) -> str:
    return binascii.b2a_base64(raw, newline=False).rstrip(b"=").decode()


def to_event_id(digest: bytes) -> str:
    return "$" + binascii.b2a_base64(digest)[:43].translate(_URL_SAFE).decode()


def label(room_version: int, event_id: str) -> bytes:
    """What a value has before its JSON."""
    return b"%c%c%b" % (room_version, len(event_id), event_id.encode())


def event_id_of(pdu: JsonObject, room_version: int) -> str:
    return to_event_id(sha256(reference_bytes(pdu, ROOM_VERSIONS[str(room_version)])).digest())
