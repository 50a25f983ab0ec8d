"""Reporting events, rooms and users to the server's admins."""

from typing import Annotated

from msgspec import Meta, Struct

from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import is_room_id, is_user_id
from cairn.rooms.actions.reports import REPORTS_SHARD, Report, file_report, reported_event
from cairn.rooms.views.news import Viewer
from cairn.services.accounts.limits import Rate
from cairn.services.history import timeline

REPORT = Rate(0.02, 20)
_ROOM = "/_matrix/client/v3/rooms/{room_id}"


class _Complaint(Struct):
    reason: Annotated[str, Meta(max_length=1000)] | None = None


@route("POST", _ROOM + "/report/{event_id}", for_members(REPORT))
async def report_event(request: Request, who: Requester, room_id: str, event_id: str) -> Reply:
    report = await _start(request, who)
    shown = await timeline.event(request.front, room_id, Viewer(report.user_id), event_id)
    report.room_id, report.event_id = room_id, event_id
    report.sender = decode_object(shown)["sender"]
    event = await request.front.cluster.call(reported_event, room_id, event_id)
    return await _file(request, report, event)


@route("POST", _ROOM + "/report", for_members(REPORT))
async def report_room(request: Request, who: Requester, room_id: str) -> Reply:
    """Succeeds for an unknown room too, so that it tells nobody which rooms we are in."""
    report = await _start(request, who)
    if not is_room_id(room_id):
        raise invalid_param("That is not a room ID")
    report.room_id = room_id
    return await _file(request, report)


@route("POST", "/_matrix/client/v3/users/{user_id}/report", for_members(REPORT))
async def report_user(request: Request, who: Requester, user_id: str) -> Reply:
    report = await _start(request, who)
    if not is_user_id(user_id):
        raise invalid_param("That is not a user ID")
    report.sender = user_id
    return await _file(request, report)


async def _start(request: Request, who: Requester) -> Report:
    return Report(who.user_id, (await request.json(_Complaint, empty=b"{}")).reason)


async def _file(request: Request, report: Report, event: bytes = b"") -> Reply:
    await request.front.cluster.call(file_report, REPORTS_SHARD, report, event)
    return {}
