"""What an event says about itself, so that any process can check and time it on arrival.

The marker is the first 20 characters of a field that such an event has anyway. An extra key would
give events a shape that real ones lack, and so change what they cost to store.
"""

import binascii
import struct
import zlib
from collections.abc import Iterable

from sim.matrix.signing import Json

TICKS_PER_SECOND = 10_000
_LAYOUT = struct.Struct("<BII3H")
_LENGTH = 20
_FARTHEST_PARENT = 0xFFFF

Marker = tuple[int, int, int, int, int, int]
"""Stage; number within room and stage; due time in ticks; how far back up to three parents are."""


def write_marker(stage: int, number: int, due_seconds: float, parents: Iterable[int]) -> str:
    distances = sorted(number - parent for parent in parents)
    near = [distance for distance in distances if distance <= _FARTHEST_PARENT]
    packed = _LAYOUT.pack(stage, number, int(due_seconds * TICKS_PER_SECOND), *[*near, 0, 0, 0][:3])
    return binascii.b2a_base64(packed, newline=False).decode()


def marked_text(content: Json) -> str:
    """The field that would hold the marker."""
    get = content.get
    return get("body") or get("ciphertext") or get("reason") or get("displayname") or ""


def read_marker(text: str) -> Marker | None:
    try:
        return _LAYOUT.unpack(binascii.a2b_base64(text[:_LENGTH], strict_mode=True))
    except (ValueError, struct.error):
        return None


def fingerprint(event_id: str, sender: str, text: str) -> int:
    """Summed over a room's events, this shows that each arrived as it was sent."""
    return zlib.crc32(f"{event_id}{sender}{text}".encode())
