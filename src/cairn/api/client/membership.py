"""Joining, knocking, leaving, inviting, kicking and banning."""

from collections.abc import Sequence

from msgspec import Struct

from cairn.api.client.auth import (
    Requester,
    for_writers,
)
from cairn.api.client.discovery import UNSTABLE_FEATURES
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.identifiers import is_server_name
from cairn.services.accounts.limits import INVITE, JOIN, SEND
from cairn.services.rooms.aliases import resolve_alias
from cairn.services.rooms.first_invites import invite_before_leaving
from cairn.services.rooms.membership import change_membership

UNSTABLE_FEATURES["org.matrix.msc4380.stable"] = True  # Without it, Element offers no block.

_ROOM = "/_matrix/client/v3/rooms/{room_id}"


class _Reason(Struct, kw_only=True):
    reason: str | None = None

    def content(self) -> JsonObject:
        return {} if self.reason is None else {"reason": self.reason}


class _Target(_Reason):
    user_id: str


async def locate_room(request: Request, room_or_alias: str) -> tuple[str, list[str]]:
    """The room's ID, and servers that may be in it."""
    named = request.query.get("via") or request.query.get("server_name") or []
    via = list(filter(is_server_name, named))
    if not room_or_alias.startswith("#"):
        return room_or_alias, via
    found = await resolve_alias(request.front, room_or_alias)
    return found.room_id, found.servers + via


@route("POST", _ROOM + "/join", for_writers(JOIN, is_state=True))
@route("POST", "/_matrix/client/v3/join/{room_id}", for_writers(JOIN, is_state=True))
async def join(request: Request, who: Requester, room_id: str) -> Reply:
    user_id = who.user_id
    content = decode_object(await request.body() or b"{}")
    content.pop("third_party_signed", None)
    room_id, via = await locate_room(request, room_id)
    await change_membership(request.front, user_id, room_id, user_id, "join", content, via)
    return {"room_id": room_id}


@route("POST", "/_matrix/client/v3/knock/{room_id}", for_writers(JOIN, is_state=True))
async def knock(request: Request, who: Requester, room_id: str) -> Reply:
    user_id = who.user_id
    content = (await request.json(_Reason, empty=b"{}")).content()
    room_id, via = await locate_room(request, room_id)
    await change_membership(request.front, user_id, room_id, user_id, "knock", content, via)
    return {"room_id": room_id}


@route("POST", _ROOM + "/leave", for_writers(SEND, is_remedy=True, even_suspended=True))
async def leave(request: Request, who: Requester, room_id: str) -> Reply:
    user_id = who.user_id
    content = (await request.json(_Reason, empty=b"{}")).content()
    if who.is_suspended:
        content = {}
    await invite_before_leaving(request.front, room_id, user_id)
    await change_membership(request.front, user_id, room_id, user_id, "leave", content)
    return {}


@route("POST", _ROOM + "/invite", for_writers(INVITE, is_state=True))
async def invite(request: Request, who: Requester, room_id: str) -> Reply:
    return await _change_other(request, who.user_id, room_id, "invite")


@route("POST", _ROOM + "/kick", for_writers(SEND, is_remedy=True, is_state=True))
async def kick(request: Request, who: Requester, room_id: str) -> Reply:
    return await _change_other(request, who.user_id, room_id, "leave", ("join", "invite", "knock"))


@route("POST", _ROOM + "/ban", for_writers(SEND, is_remedy=True, is_state=True))
async def ban(request: Request, who: Requester, room_id: str) -> Reply:
    return await _change_other(request, who.user_id, room_id, "ban")


@route("POST", _ROOM + "/unban", for_writers(SEND, is_remedy=True, is_state=True))
async def unban(request: Request, who: Requester, room_id: str) -> Reply:
    return await _change_other(request, who.user_id, room_id, "leave", ("ban",))


async def _change_other(
    request: Request, sender: str, room_id: str, membership: str, only_from: Sequence[str] = ()
) -> Reply:
    target = await request.json(_Target)
    await change_membership(
        request.front, sender, room_id, target.user_id, membership, target.content(), (), only_from
    )
    return {}
