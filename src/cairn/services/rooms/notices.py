"""Sending a user a notice from the server."""

from cairn.accounts.account_data import write_tag
from cairn.accounts.users import read_account
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import not_found
from cairn.rooms.actions.aliases import standing_in
from cairn.rooms.actions.notices import adopt_notice_room, notice_room, notices_user
from cairn.rooms.actions.sending import send_message
from cairn.services.rooms.creation import NewRoom, create_room
from cairn.services.rooms.membership import change_membership

TAG = "m.server_notice"
MESSAGE = "m.room.message"

_ROOM = NewRoom(
    name="Server notices",
    creation_content={"m.federate": False},
    power_level_content_override={"events_default": 50, "invite": 50},
)


async def send_notice(
    front: Front, admin: str, txn_id: str, user_id: str, content: JsonObject
) -> str:
    """Every step is harmless to repeat, so a retry finishes what a fault cut short."""
    call, sender = front.cluster.call, notices_user(front.server_name)
    encoded = encode_checked(content, strict=True)
    account = await call(read_account, user_id)
    if account is None or account.is_deactivated:
        raise not_found(f"There is no user {user_id}")
    room_id = await call(notice_room, user_id)
    if room_id is None:
        room_id = await call(adopt_notice_room, user_id, await create_room(front, sender, _ROOM))
    standing = await call(standing_in, room_id, user_id)
    if standing is None or not standing.is_member:
        await call(write_tag, user_id, room_id, TAG, b"{}")
        await change_membership(front, sender, room_id, user_id, "invite", {})
    return await call(send_message, room_id, sender, admin, "notice", txn_id, MESSAGE, encoded)
