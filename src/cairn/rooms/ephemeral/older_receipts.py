"""A local member's receipts in all but their newest threads. They are compacted like history."""

from collections.abc import Iterator

import msgspec

from cairn.rooms.model import END, START
from cairn.rooms.relations import OLDER_RECEIPTS, scan_rows, subject_key, until_cut
from cairn.rooms.room import Room
from cairn.rooms.views.updates import Receipt

_decode = msgspec.msgpack.Decoder(Receipt).decode


def keep(room: Room, receipt: Receipt) -> None:
    key = subject_key(room, receipt.user_id) + _name(receipt)
    OLDER_RECEIPTS.put(room.shard, key, until_cut(room, msgspec.msgpack.encode(receipt)))


def replaced_by(room: Room, receipt: Receipt) -> Receipt | None:
    return next(of_user(room, receipt.user_id, _name(receipt), _name(receipt) + b"\0"), None)


def of_user(room: Room, user_id: str, low: bytes = START, high: bytes = END) -> Iterator[Receipt]:
    """Some may have been replaced by newer ones."""
    for _, _, row in scan_rows(room, OLDER_RECEIPTS, subject_key(room, user_id), low, high, False):
        yield _decode(row)


def _name(receipt: Receipt) -> bytes:
    return f"{receipt.kind} {receipt.thread_id}".encode()
