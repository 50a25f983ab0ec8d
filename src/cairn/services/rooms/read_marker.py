"""Moving a read marker, which only goes forward, whatever a stale device asks."""

from cairn.accounts.account_data import read_account_data, write_account_data
from cairn.accounts.read_marker import FULLY_READ, move_read_marker
from cairn.cluster.front import Front
from cairn.protocol.canonical import decode_object, encode_plain
from cairn.rooms.ephemeral.receipts import is_backwards
from cairn.rooms.ephemeral.speakers import check_speaker

FROM_LEVEL = 8


async def mark_as_read(front: Front, room_id: str, user_id: str, event_id: str) -> None:
    call, new = front.cluster.call, encode_plain({"event_id": event_id})
    if front.cluster.view.level < FROM_LEVEL:
        await call(check_speaker, room_id, user_id)
        await call(write_account_data, user_id, room_id, FULLY_READ, new)
        return
    while True:  # Again only if another of the member's requests has moved it meanwhile.
        old = await call(read_account_data, user_id, room_id, FULLY_READ)
        marked = str(decode_object(old or b"{}").get("event_id", event_id))
        if await call(is_backwards, room_id, user_id, marked, event_id):
            return
        if await call(move_read_marker, user_id, room_id, FULLY_READ, old, new):
            return
