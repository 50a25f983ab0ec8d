"""Reading and setting presence."""

from typing import Annotated, Literal

import msgspec

from cairn.accounts.memberships import rooms_of
from cairn.api.client.auth import (
    Requester,
    for_members,
    for_owner,
)
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import forbidden, invalid_param, not_found
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.presence import (
    MAX_STATUS_CHARS,
    OFFLINE,
    ONLINE,
    UNAVAILABLE,
    PresenceSettings,
    presence_content,
    read_presence,
    set_presence,
)
from cairn.services.accounts.limits import Rate
from cairn.services.sync.presence import presence_through

STATUS = "/_matrix/client/v3/presence/{user_id}/status"
CHANGES = Rate(0.2, 10)


class _Status(msgspec.Struct):
    presence: Literal["online", "unavailable", "offline"]
    status_msg: Annotated[str, msgspec.Meta(max_length=MAX_STATUS_CHARS)] | None = None


def checked_presence(asked: str | None) -> str:
    """A sync's `set_presence`."""
    if asked and asked not in (ONLINE, UNAVAILABLE, OFFLINE):
        raise invalid_param("set_presence must be online, unavailable or offline")
    return asked or ONLINE


@route("GET", STATUS, for_members())
async def get_status(request: Request, who: Requester, user_id: str) -> Reply:
    front, call = request.front, request.front.cluster.call
    if user_id == who.user_id:
        return presence_content(await call(read_presence, user_id))
    if not front.settings.of(PresenceSettings).enabled:
        return {"presence": OFFLINE}
    if presence := await presence_through(front, await call(rooms_of, who.user_id), user_id):
        return presence_content(presence)
    if server_of(user_id) == front.server_name:
        raise forbidden("You share no room with that user")
    raise not_found("That user's presence is not known here, or is not shared with you")


@route("PUT", STATUS, for_owner(CHANGES, reaches_others=True))
async def put_status(request: Request, who: Requester, user_id: str) -> Reply:
    body = await request.json(_Status)
    if request.front.settings.of(PresenceSettings).enabled:
        await request.front.cluster.call(
            set_presence, user_id, who.device_id, body.presence, body.status_msg
        )
    return {}
