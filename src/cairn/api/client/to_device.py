"""Sending messages straight to devices."""

import msgspec

from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.http import Reply, Request, route
from cairn.services.accounts.limits import TO_DEVICE
from cairn.services.accounts.to_device import Messages, send_to_devices

MAX_BODY_BYTES = 2 << 20


class Sending(msgspec.Struct):
    messages: Messages


@route("PUT", "/_matrix/client/v3/sendToDevice/{kind}/{transaction_id}", for_members(TO_DEVICE))
async def put_to_device(request: Request, who: Requester, kind: str, transaction_id: str) -> Reply:
    sending = await request.json(Sending, MAX_BODY_BYTES)
    await send_to_devices(request.front, who, kind, transaction_id, sending.messages)
    return {}
