"""Reading and dismissing members' reports, at Synapse's paths."""

from cairn.api.admin.auth import require_admin
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import not_found
from cairn.protocol.numbers import parse_count
from cairn.rooms.actions import reports
from cairn.rooms.actions.reports import REPORTS_SHARD, Report

_REPORTS = "/_synapse/admin/v1/event_reports"


@route("GET", _REPORTS)
async def list_reports(request: Request) -> Reply:
    await require_admin(request)
    user, room = request.param("user_id") or "", request.param("room_id") or ""
    found = [
        report
        for report in await request.front.cluster.call(reports.all_reports, REPORTS_SHARD)
        if user in report.user_id and room in (report.room_id or "")
    ]
    if request.param("dir") != "f":
        found.reverse()
    start = request.count("from", 0)
    end = start + request.count("limit", 100)
    page: JsonObject = {"event_reports": found[start:end], "total": len(found)}
    if end < len(found):
        page["next_token"] = end
    return page


@route("GET", _REPORTS + "/{number}")
async def get_report(request: Request, number: str) -> Reply:
    return await _find(request, number)


@route("DELETE", _REPORTS + "/{number}")
async def dismiss_report(request: Request, number: str) -> Reply:
    report = await _find(request, number)
    await request.front.cluster.call(reports.delete_report, REPORTS_SHARD, report.id)
    return {}


async def _find(request: Request, number: str) -> Report:
    await require_admin(request)
    wanted, call = parse_count(number), request.front.cluster.call
    if wanted is None or not (report := await call(reports.read_report, REPORTS_SHARD, wanted)):
        raise not_found("There is no such report")
    return report
