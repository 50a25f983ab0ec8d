"""Reading and setting presence."""

import asyncio
from typing import Annotated, Literal

import msgspec

from cairn.api.client.auth import (
    Requester,
    for_members,
    for_owner,
)
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import invalid_param
from cairn.rooms.ephemeral.companions import shared_rooms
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
    call = request.front.cluster.call
    presence, theirs, ours = await asyncio.gather(
        call(read_presence, user_id), call(shared_rooms, user_id), call(shared_rooms, who.user_id)
    )
    if user_id != who.user_id and set(theirs).isdisjoint(ours):
        return {"presence": OFFLINE}
    return presence_content(presence)


@route("PUT", STATUS, for_owner(CHANGES, reaches_others=True))
async def put_status(request: Request, who: Requester, user_id: str) -> Reply:
    body = await request.json(_Status)
    if request.front.settings.of(PresenceSettings).enabled:
        await request.front.cluster.call(
            set_presence, user_id, who.device_id, body.presence, body.status_msg
        )
    return {}
