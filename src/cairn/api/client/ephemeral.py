"""Typing notices, receipts and read markers."""

from typing import Annotated

import msgspec

from cairn.accounts.read_marker import FULLY_READ
from cairn.api.client.auth import (
    Requester,
    for_members,
    for_owner,
)
from cairn.api.http import Reply, Request, route
from cairn.cluster.front import Front
from cairn.protocol.canonical import MAX_INTEGER
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import is_event_id
from cairn.rooms.ephemeral.receipts import PUBLIC_RECEIPT, add_receipt
from cairn.rooms.ephemeral.typists import set_typing
from cairn.rooms.views.updates import PRIVATE_RECEIPT
from cairn.services.rooms.read_marker import mark_as_read

ROOM = "/_matrix/client/v3/rooms/{room_id}"


class _Typing(msgspec.Struct):
    typing: bool
    timeout: Annotated[int, msgspec.Meta(ge=0, le=MAX_INTEGER)] = 30_000


class _Receipt(msgspec.Struct):
    thread_id: object = None


@route("PUT", ROOM + "/typing/{user_id}", for_owner(reaches_others=True))
async def typing(request: Request, room_id: str, user_id: str) -> Reply:
    body = await request.json(_Typing)
    await request.front.cluster.call(set_typing, room_id, user_id, body.typing * body.timeout)
    return {}


@route("POST", ROOM + "/receipt/{kind}/{event_id}", for_members())
async def receipt(
    request: Request, who: Requester, room_id: str, kind: str, event_id: str
) -> Reply:
    thread_id = (await request.json(_Receipt, empty=b"{}")).thread_id
    if kind not in (PUBLIC_RECEIPT, PRIVATE_RECEIPT, FULLY_READ):
        raise invalid_param(f"The type must be {PUBLIC_RECEIPT}, {PRIVATE_RECEIPT} or {FULLY_READ}")
    if thread_id is not None and kind == FULLY_READ:
        raise invalid_param("A read marker cannot be in a thread")
    if thread_id not in (None, "main") and not is_event_id(thread_id):
        raise invalid_param("thread_id must be main or an event ID")
    await _mark(request.front, room_id, who.user_id, kind, event_id, str(thread_id or ""))
    return {}


@route("POST", ROOM + "/read_markers", for_members())
async def read_markers(request: Request, who: Requester, room_id: str) -> Reply:
    body = await request.json(dict[str, object])
    for kind in (PUBLIC_RECEIPT, PRIVATE_RECEIPT, FULLY_READ):
        if body.get(kind) is not None:
            await _mark(request.front, room_id, who.user_id, kind, body[kind], "")
    return {}


async def _mark(
    front: Front, room_id: str, user_id: str, kind: str, event_id: object, thread_id: str
) -> None:
    if not is_event_id(event_id):
        raise invalid_param(f"{kind} needs an event ID")
    if kind == FULLY_READ:
        await mark_as_read(front, room_id, user_id, event_id)
    else:
        await front.cluster.call(add_receipt, room_id, user_id, kind, event_id, thread_id)
