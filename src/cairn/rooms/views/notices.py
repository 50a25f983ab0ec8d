"""The IDs of the notices that stand for missing history. Each is the same every time."""

import re
from hashlib import sha256

NOTICE_PREFIX = "$notice-"
_STAND_IN = re.compile(re.escape(NOTICE_PREFIX) + r"[0-9a-f]+-([0-9]{1,19})")


def cut_notice_id(room_id: str, checkpoint_number: int) -> str:
    return _notice_id(room_id, b"cut %d" % checkpoint_number)


def gap_notice_id(room_id: str, cursor: bytes) -> str:
    return _notice_id(room_id, b"gap " + cursor)


def redaction_notice_id(room_id: str, position: int, target_id: str) -> str:
    return _notice_id(room_id, b"redaction %d %b" % (position, target_id.encode())) + f"-{position}"


def position_of_stand_in(event_id: str) -> int | None:
    """A timeline may end on a redaction's stand-in, so a client may send a receipt for it."""
    return int(found[1]) if (found := _STAND_IN.fullmatch(event_id)) else None


def _notice_id(room_id: str, place: bytes) -> str:
    return NOTICE_PREFIX + sha256(room_id.encode() + place).hexdigest()[:32]
