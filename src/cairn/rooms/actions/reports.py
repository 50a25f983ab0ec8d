"""Members' reports of events, rooms and users. They are few, so one shard holds them all."""

from itertools import islice

from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.budget.classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.runtime.clock import now_ms

REPORTS_SHARD = 0
MAX_REPORTS = 5000


class Report(Struct):
    """In the form that Synapse's admin API gives. `sender` is the user who is reported."""

    user_id: str
    reason: str | None
    room_id: str | None = None
    event_id: str | None = None
    sender: str | None = None
    id: int = 0
    received_ts: int = 0


REPORTS = Records(
    200, "reports", Report, Retention(Keep.EXPIRES, f"The newest {MAX_REPORTS}.", (WORKING,))
)
_LAST = Records(201, "report count", int, Retention(Keep.FLOOR, "One row."))


@command("rooms.file_report")
def file_report(shard: Shard, index: int, report: Report) -> None:
    number = (_LAST.get(shard) or 0) + 1
    _LAST.put(shard, value=number)
    REPORTS.put(shard, number, value=replace(report, id=number, received_ts=now_ms()))
    if number > MAX_REPORTS:
        REPORTS.delete(shard, number - MAX_REPORTS)


@operation("rooms.all_reports")
def all_reports(shard: Shard, index: int) -> list[Report]:
    """Oldest first."""
    return [report for _, report in islice(REPORTS.under(shard), MAX_REPORTS)]


@operation("rooms.read_report")
def read_report(shard: Shard, index: int, number: int) -> Report | None:
    return REPORTS.get(shard, number)


@operation("rooms.delete_report")
def delete_report(shard: Shard, index: int, number: int) -> None:
    REPORTS.delete(shard, number)
