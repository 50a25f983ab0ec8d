"""The read receipts in a transaction. They go to their rooms' shards together with its events."""

from collections.abc import Iterator
from typing import Any

import msgspec

from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.identifiers import fits_identifier, is_event_id, is_room_id, is_user_of
from cairn.rooms.ephemeral.receipts import PUBLIC_RECEIPT, ByRoom
from cairn.rooms.views.updates import Receipt


class _Data(msgspec.Struct):
    ts: int = 0
    thread_id: str = ""


class _Read(msgspec.Struct):
    event_ids: list[str]
    data: _Data


def receipts_in(edus: list[Any], origin: str) -> ByRoom:
    """In order, without those that are malformed or speak for users of another server."""
    by_room: ByRoom = {}
    for edu in edus:
        if isinstance(edu, dict) and edu.get("edu_type") == "m.receipt":
            for room_id, kinds in _items(edu.get("content")):
                if is_room_id(room_id) and isinstance(kinds, dict):
                    for receipt in _of_users(kinds.get(PUBLIC_RECEIPT), origin):
                        by_room.setdefault(room_id, []).append(receipt)
    return by_room


def _of_users(users: object, origin: str) -> Iterator[Receipt]:
    for user_id, value in _items(users):
        try:
            read = msgspec.convert(value, _Read)
        except msgspec.ValidationError:
            continue
        event_id, data = next(iter(read.event_ids), None), read.data
        is_sound = fits_identifier(data.thread_id) and 0 <= data.ts <= MAX_INTEGER
        if is_user_of(user_id, origin) and is_event_id(event_id) and is_sound:
            yield Receipt(0, user_id, PUBLIC_RECEIPT, data.thread_id, event_id, data.ts)


def _items(value: object) -> Iterator[tuple[str, Any]]:
    return iter(value.items() if isinstance(value, dict) else ())
