"""The IDs of the notices that stand for missing history. Each is the same every time."""

from hashlib import sha256

NOTICE_PREFIX = "$notice-"


def cut_notice_id(room_id: str, checkpoint_number: int) -> str:
    return _notice_id(room_id, b"cut %d" % checkpoint_number)


def gap_notice_id(room_id: str, cursor: bytes) -> str:
    return _notice_id(room_id, b"gap " + cursor)


def redaction_notice_id(room_id: str, position: int, target_id: str) -> str:
    return _notice_id(room_id, b"redaction %d %b" % (position, target_id.encode()))


def _notice_id(room_id: str, place: bytes) -> str:
    return NOTICE_PREFIX + sha256(room_id.encode() + place).hexdigest()[:32]
