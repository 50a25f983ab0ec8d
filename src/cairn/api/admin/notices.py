"""Server notices, at Synapse's path."""

import secrets

from msgspec import Struct

from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.services.rooms.notices import send_notice

_PATH = "/_synapse/admin/v1/send_server_notice"


class _Notice(Struct):
    user_id: str
    content: JsonObject


@route("POST", _PATH, for_admins)
@route("PUT", _PATH + "/{txn_id}", for_admins)
async def post_notice(request: Request, who: str | None, txn_id: str = "") -> Reply:
    admin = who or "operator"
    notice = await request.json(_Notice)
    event_id = await send_notice(
        request.front, admin, txn_id or secrets.token_hex(), notice.user_id, notice.content
    )
    return {"event_id": event_id}
