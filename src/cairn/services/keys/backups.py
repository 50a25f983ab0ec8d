"""Moving a key backup of any size to and from its shard, a page at a time."""

from collections.abc import AsyncIterator
from typing import Annotated

import msgspec

from cairn.accounts.backups import Backup, RoomKey, add_room_keys, room_keys_page
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import invalid_param, too_large
from cairn.protocol.identifiers import fits_identifier

MAX_KEY_BYTES = 16 << 10
KEYS_PER_CALL = 100

Count = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class Session(msgspec.Struct):
    first_message_index: Count
    forwarded_count: Count
    session_data: JsonObject
    is_verified: bool = False


class Room(msgspec.Struct):
    sessions: dict[str, Session]


async def back_up(front: Front, user_id: str, version: int, rooms: dict[str, Room]) -> Backup:
    keys = [
        _room_key(room_id, session_id, session)
        for room_id, room in rooms.items()
        for session_id, session in room.sessions.items()
    ]
    for start in range(0, len(keys) or 1, KEYS_PER_CALL):
        batch = keys[start : start + KEYS_PER_CALL]
        backup = await front.cluster.call(add_room_keys, user_id, version, batch)
    return backup


async def restore(
    front: Front, user_id: str, version: int, room_id: str | None
) -> AsyncIterator[bytes]:
    """The JSON of one room's keys, or of every room's."""
    scope = [] if room_id is None else [room_id]
    yield b'{"sessions":{' if scope else b'{"rooms":{'
    last: tuple[str, str] | None = None

    async def next_page() -> list[bytes]:
        nonlocal last
        parts = []
        for key in await front.cluster.call(room_keys_page, user_id, version, scope, last):
            if last is not None:
                parts.append(b"," if last[0] == key.room_id else b"}},")
            if not scope and (last is None or last[0] != key.room_id):
                parts.append(msgspec.json.encode(key.room_id) + b':{"sessions":{')
            parts.append(msgspec.json.encode(key.session_id) + b":" + key.json)
            last = (key.room_id, key.session_id)
        return [b"".join(parts)] if parts else []

    while page := await next_page():
        yield page.pop()  # So that nothing is held here while the client reads.
    yield b"}}}}" if last and not scope else b"}}"


def _room_key(room_id: str, session_id: str, session: Session) -> RoomKey:
    if not (fits_identifier(room_id) and fits_identifier(session_id)):
        raise invalid_param("A room or session ID may have at most 255 bytes")
    json = encode_checked(msgspec.structs.asdict(session), strict=False)
    if len(json) > MAX_KEY_BYTES:
        raise too_large(f"A backed-up key may be at most {MAX_KEY_BYTES} bytes")
    rank = (not session.is_verified, session.first_message_index, session.forwarded_count)
    return RoomKey(room_id, session_id, rank, json)
