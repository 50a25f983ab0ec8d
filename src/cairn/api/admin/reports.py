"""Reading and dismissing members' reports, at Synapse's paths."""

from msgspec import Raw
from msgspec.structs import asdict

from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import not_found
from cairn.protocol.numbers import parse_count
from cairn.rooms.actions import reports
from cairn.rooms.actions.reports import REPORTS_SHARD, Report
from cairn.services.accounts.scatter import scatter

_V1 = "/_synapse/admin/v1/"


@route("GET", _V1 + "event_reports", for_admins)
async def list_event_reports(request: Request) -> Reply:
    return await _list(request, "event")


@route("GET", _V1 + "room_reports", for_admins)
async def list_room_reports(request: Request) -> Reply:
    return await _list(request, "room")


@route("GET", _V1 + "user_reports", for_admins)
async def list_user_reports(request: Request) -> Reply:
    return await _list(request, "user")


@route("GET", _V1 + "event_reports/{number}", for_admins)
@route("GET", _V1 + "room_reports/{number}", for_admins)
@route("GET", _V1 + "user_reports/{number}", for_admins)
async def get_report(request: Request, number: str) -> Reply:
    report = await _find(request, number)
    [shown] = await _shown(request, [report])
    if report.room_id and report.event_id:
        call = request.front.cluster.call
        shown["event_json"] = Raw(
            await call(reports.read_evidence, REPORTS_SHARD, report.id)
            or await call(reports.reported_event, report.room_id, report.event_id)
        )
    return shown


@route("DELETE", _V1 + "event_reports/{number}", for_admins)
@route("DELETE", _V1 + "room_reports/{number}", for_admins)
@route("DELETE", _V1 + "user_reports/{number}", for_admins)
async def dismiss_report(request: Request, number: str) -> Reply:
    report = await _find(request, number)
    await request.front.cluster.call(reports.delete_report, REPORTS_SHARD, report.id)
    return {}


@route("GET", _V1 + "fetch_event/{event_id}", for_admins)
async def fetch_event(request: Request, event_id: str) -> Reply:
    answers = await request.front.cluster.call_all(reports.event_in_any_room, event_id)
    if (event := next(filter(None, answers), None)) is None:
        raise not_found("This server never had that event, or has compacted it")
    return {"event": Raw(event)}


async def _list(request: Request, subject: str) -> JsonObject:
    user, room = request.param("user_id") or "", request.param("room_id") or ""
    found = [
        report
        for report in await request.front.cluster.call(reports.all_reports, REPORTS_SHARD)
        if report.subject == subject and user in report.user_id and room in (report.room_id or "")
    ]
    if request.param("dir") != "f":
        found.reverse()
    start = request.count("from", 0)
    end = start + request.count("limit", 100)
    page = {f"{subject}_reports": await _shown(request, found[start:end]), "total": len(found)}
    return page | ({"next_token": end} if end < len(found) else {})


async def _shown(request: Request, found: list[Report]) -> list[JsonObject]:
    rooms = {report.room_id for report in found if report.room_id}
    parts = await scatter(request.front, reports.names_of_rooms, rooms)
    names = {room_id: each for part in parts for room_id, each in part.items()}
    unnamed: JsonObject = {"name": None, "canonical_alias": None}
    return [
        asdict(r) | (names.get(r.room_id, unnamed) if r.room_id else {"target_user_id": r.sender})
        for r in found
    ]


async def _find(request: Request, number: str) -> Report:
    wanted, call = parse_count(number), request.front.cluster.call
    if wanted is None or not (report := await call(reports.read_report, REPORTS_SHARD, wanted)):
        raise not_found("There is no such report")
    return report
