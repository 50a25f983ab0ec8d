"""Joining, leaving, knocking and inviting."""

from collections.abc import AsyncIterator

import orjson

from cairn.api.federation.auth import Signed, for_servers
from cairn.api.http import Reply, Request, Response, route
from cairn.backup.waiting import BackupWatch
from cairn.protocol.errors import bad_json
from cairn.services.membership.front import admission

_V1, _V2 = "/_matrix/federation/v1", "/_matrix/federation/v2"


@route("GET", _V1 + "/make_join/{room_id}/{user_id}", for_servers)
async def make_join(request: Request, who: Signed, room_id: str, user_id: str) -> Reply:
    return await _make(
        request, who.origin, room_id, user_id, "join", request.query.get("ver", ["1"])
    )


@route("GET", _V1 + "/make_knock/{room_id}/{user_id}", for_servers)
async def make_knock(request: Request, who: Signed, room_id: str, user_id: str) -> Reply:
    return await _make(request, who.origin, room_id, user_id, "knock", request.query.get("ver", []))


@route("GET", _V1 + "/make_leave/{room_id}/{user_id}", for_servers)
async def make_leave(request: Request, who: Signed, room_id: str, user_id: str) -> Reply:
    return await _make(request, who.origin, room_id, user_id, "leave", None)


@route("PUT", _V1 + "/send_join/{room_id}/{event_id}", for_servers)
@route("PUT", _V2 + "/send_join/{room_id}/{event_id}", for_servers)
async def send_join(request: Request, who: Signed, room_id: str, event_id: str) -> Reply:
    signed, is_v1 = who, request.path.startswith(_V1)
    omit_members = not is_v1 and request.flag("omit_members")
    answer = await admission.accept_join(
        request.front, signed.origin, room_id, event_id, signed.content, omit_members
    )
    # A restore can ask only the servers that its backup names.
    await request.front.service(BackupWatch).has_saved()
    return Response(_with_status(answer) if is_v1 else answer)


@route("PUT", _V1 + "/send_leave/{room_id}/{event_id}", for_servers)
@route("PUT", _V2 + "/send_leave/{room_id}/{event_id}", for_servers)
async def send_leave(request: Request, who: Signed, room_id: str, event_id: str) -> Reply:
    await admission.accept(request.front, who.origin, room_id, event_id, who.content, "leave")
    return [200, {}] if request.path.startswith(_V1) else {}


@route("PUT", _V1 + "/send_knock/{room_id}/{event_id}", for_servers)
async def send_knock(request: Request, who: Signed, room_id: str, event_id: str) -> Reply:
    preview = await admission.accept(
        request.front, who.origin, room_id, event_id, who.content, "knock"
    )
    return orjson.dumps({"knock_room_state": preview})


@route("PUT", _V2 + "/invite/{room_id}/{event_id}", for_servers)
async def invite(request: Request, who: Signed, room_id: str, event_id: str) -> Reply:
    version, event = who.content.get("room_version"), who.content.get("event")
    if not isinstance(version, str):
        raise bad_json("room_version must be a string")
    preview = who.content.get("invite_room_state")
    accepted = await admission.accept_invite(
        request.front, who.origin, room_id, event_id, version, event, preview
    )
    return orjson.dumps({"event": accepted})


@route("PUT", _V1 + "/invite/{room_id}/{event_id}", for_servers)
async def invite_to_first_version(
    request: Request, who: Signed, room_id: str, event_id: str
) -> Reply:
    unsigned = who.content.get("unsigned")
    preview = unsigned.get("invite_room_state") if isinstance(unsigned, dict) else None
    accepted = await admission.accept_invite(
        request.front, who.origin, room_id, event_id, "1", who.content, preview
    )
    return orjson.dumps([200, {"event": accepted}])


async def _make(
    request: Request,
    origin: str,
    room_id: str,
    user_id: str,
    membership: str,
    versions: list[str] | None,
) -> Reply:
    return await admission.make_template(
        request.front, origin, room_id, user_id, membership, versions
    )


async def _with_status(answer: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield b"[200,"
    async for chunk in answer:
        yield chunk
    yield b"]"
