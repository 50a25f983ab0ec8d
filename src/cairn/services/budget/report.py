"""What the operator is told about the budget."""

from math import inf

from humanfriendly import format_size, format_timespan
from msgspec import Struct
from msgspec.structs import replace

from cairn.accounts.to_device import dropped_messages
from cairn.cluster.budget.pacing import Lane
from cairn.cluster.directory import Pressure
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import DAY_MS, UPLOADS
from cairn.rooms.compaction.causes import count_singled_out, last_cut_for_space
from cairn.rooms.compaction.growth import frozen_rooms
from cairn.rooms.compaction.retention import RoomRule, list_rules
from cairn.rooms.compaction.surveying import newest_cut_ms
from cairn.runtime.clock import now_ms
from cairn.services.bridges.front.report import bridge_warnings
from cairn.services.budget import forecast
from cairn.services.budget.declaring import disagreements, share_setting
from cairn.services.budget.freeing import read_nearly_frozen
from cairn.services.budget.holdings import ClassReport, class_reports
from cairn.services.budget.loss import least_budget
from cairn.services.budget.meter import Meter, floor_of
from cairn.services.budget.policy import ALL_FULL, CLOSES_ABOVE, Gauge
from cairn.services.budget.surplus import PATIENCE_S

WARNING_DAYS = 90
NAMED_ROOMS = 5
ROUTINE_MS = 14 * DAY_MS
"""A server that has cut for space within this time needs no warning of its next cut."""
NEARLY_FULL = 0.9
NOTABLE_SURPLUS = CLOSES_ABOVE[Lane.WRITES] - ALL_FULL
"""Of the space: the least that can stop sends while history fits its room."""
_ADVICE = "Raise the budget with cairn budget set, or lower history.min_age."
_REFUSALS = {
    Pressure.NO_UPLOADS: "The disk budget is nearly spent, so uploads are refused.",
    Pressure.NO_WRITES: "The disk budget is spent, so sends and uploads are refused.",
}


class BudgetReport(Struct):
    budget_bytes: int
    disk_bytes: int
    usable_bytes: int
    """The use at which compaction starts, if only history and the floor grow."""
    space_bytes: int
    """The budget, less what logs may take."""
    room_bytes: int
    """The part of that which history and the floor may fill."""
    layers: dict[str, int]
    classes: dict[str, ClassReport]
    floor_bytes: int
    floor_growth_per_day: int | None
    days_until_full: int | None
    floor_history: list[tuple[int, int]]
    upload_growth_per_day: int | None
    days_until_uploads_full: int | None
    history_since_ms: int | None
    """Every room has all of its messages from this time on. None if none was compacted."""
    rooms_cut_on_purpose: int
    """By their own rule, or by name. That time leaves those cuts out."""
    cut_for_space_ms: int | None
    """When the governor last dropped messages."""
    refusing: str
    room_rules: dict[str, RoomRule]
    frozen_rooms: list[str]
    warnings: list[str]


async def budget_report(front: Front) -> BudgetReport:
    meter, view = Meter.of(front), front.cluster.view
    await meter.read()
    await meter.survey()
    gauge, layers, classes = meter.gauge(), await meter.layers(), await class_reports(front)
    floor, disk = floor_of(layers), meter.parts().total()
    samples = await front.cluster.call(forecast.read_samples, forecast.HOME_SHARD)
    growth, upload_growth = map(forecast.growth_per_day, samples)
    left = gauge.room() + layers["logs"] - floor
    uploads_left = int(meter.shares()[UPLOADS.name] * gauge.space) - layers["uploads"]
    rules = await front.cluster.call_all(list_rules)
    frozen = await front.cluster.call_all(frozen_rooms)
    # An arrival that was stamped by a clock that ran ahead was surely before now.
    cut_ms = min(max(await front.cluster.call_all(newest_cut_ms)), now_ms())
    report = BudgetReport(
        budget_bytes=view.budget_bytes,
        disk_bytes=disk,
        usable_bytes=disk + gauge.room() - gauge.lasting(),
        space_bytes=gauge.space,
        room_bytes=gauge.room(),
        layers=layers,
        classes=classes,
        floor_bytes=floor,
        floor_growth_per_day=growth,
        days_until_full=forecast.days_left(left, growth),
        floor_history=samples.floor,
        upload_growth_per_day=upload_growth,
        days_until_uploads_full=forecast.days_left(uploads_left, upload_growth),
        history_since_ms=cut_ms or None,
        rooms_cut_on_purpose=sum(await front.cluster.call_all(count_singled_out)),
        cut_for_space_ms=await front.cluster.call(last_cut_for_space, 0),
        refusing=("nothing", "uploads", "sends and uploads")[view.pressure],
        room_rules={room_id: rule for share in rules for room_id, rule in share.items()},
        frozen_rooms=[room_id for share in frozen for room_id in share],
        warnings=[],
    )
    if view.pressure:
        report.warnings.append(f"{_REFUSALS[view.pressure]} {_advice(meter)}")
    if not (view.is_divided or meter.has_room_to_divide()):
        report.warnings.append(
            "Nothing is set aside for uploads, queues or an outage, as that would cut history. "
            "So uploads are refused once messages near their line. "
            "Run cairn budget set with 1.5 times the budget, or accept the cut by giving it the "
            "same with --yes."
        )
    if names := report.frozen_rooms:
        report.warnings.append(
            f"Frozen for growing too much for the budget: {_some_of(names)}. "
            "Such a room takes only leaves, bans and redactions. Ban whoever floods it. It thaws "
            "when its messages can be compacted, or the budget is raised. To let all rooms pay "
            "for its state instead, run cairn budget room ID --thaw."
        )
    if names := sorted(await read_nearly_frozen(front) - set(report.frozen_rooms)):
        report.warnings.append(
            f"Close to being frozen for growing too much: {_some_of(names)}. Raise the budget. "
            "Or, to let all rooms pay for such a room's state, run cairn budget room ID --thaw."
        )
    drops = await front.cluster.call_all(dropped_messages)
    if max(each.last_ms for each in drops) > now_ms() - DAY_MS:
        report.warnings.append(
            "shares.to_device is full, so other servers' oldest messages for absent devices are "
            f"being dropped: {sum(each.count for each in drops)} so far. Those devices may lack "
            "room keys. Raise that share, or sign out devices that are no longer used."
        )
    report.warnings += await bridge_warnings(front)
    heaviest = max((size for each in meter.holdings for size in each.sizes), default=0)
    pool = meter.pool()
    if heaviest > max(0, NEARLY_FULL * pool.ceiling()) or pool.assurance() < inf:
        report.warnings.append(
            "Members' key backups, keys and account data have nearly filled their space, so those "
            "who hold most may be refused more. Raise the budget, or see cairn budget owners."
        )
    report.warnings += disagreements(view)
    report.warnings += _waiting_shares(meter)
    if gauge.kept_room and meter.at_rest(meter.terms()).excess():
        report.warnings.append(_withheld_cut(meter))
    if gauge.charged:
        report.warnings.append(
            f"History has {format_size(gauge.charged)} less room than usual. {_surplus(gauge)}"
        )
    if left < 0:
        kept = format_size(floor)
        report.warnings.append(f"What must be kept, {kept}, leaves no room for messages.")
    report.warnings += _early_warnings(report, is_floor_full=left < 0)
    return report


def _some_of(room_ids: list[str]) -> str:
    more = f" and {len(room_ids) - NAMED_ROOMS} more" if room_ids[NAMED_ROOMS:] else ""
    return ", ".join(room_ids[:NAMED_ROOMS]) + more


def _waiting_shares(meter: Meter) -> list[str]:
    wanted = meter.with_shares(meter.configured_shares())
    raised = [
        f"{share_setting(name)} is still {share:g}"
        for name, share in meter.shares().items()
        if share < wanted.shares()[name]
    ]
    if not raised:
        return []
    waiting = f"A raised share is not in force yet: {', '.join(raised)}."
    if wanted.has_room_to_divide():
        return [f"{waiting} It will be, once every shard has settled on its node."]

    def is_enough(size: int) -> bool:
        return wanted.supposing(replace(meter.charter(), budget_bytes=size)).has_room_to_divide()

    return [
        f"{waiting} It would cut history. Run cairn budget set with {least_budget(is_enough)}, "
        "or accept the cut by giving it the present budget with --yes."
    ]


def _withheld_cut(meter: Meter) -> str:
    terms = meter.terms()

    def is_enough(size: int) -> bool:
        return not meter.at_rest(replace(terms, budget_bytes=size)).excess()

    return (
        "A change of nodes, a move or an upgrade has left history too little room, by about "
        f"{format_size(meter.at_rest(terms).excess())}. Nothing was dropped for that, so uploads "
        f"and sends may be refused sooner. Run cairn budget set with {least_budget(is_enough)}, "
        "or accept the cut by giving it the present budget with --yes."
    )


def _surplus(gauge: Gauge) -> str:
    return (
        f"The engines, or the log of a node that is leaving, take {format_size(gauge.surplus)} "
        "more than is counted. Finish any removal, or raise the budget with cairn budget set."
    )


def _advice(meter: Meter) -> str:
    advice, gauge = [], meter.gauge()
    if size := gauge.set_aside:
        advice.append(f"Move or delete the {format_size(size)} in set-aside/: no cut frees that.")
    if names := ", ".join(meter.silent_nodes()):
        advice.append(f"Data takes more space while nodes are down: start or replace {names}.")
    elif gauge.overflow():
        advice.append(
            f"{_surplus(gauge)} If this lasts for {format_timespan(PATIENCE_S)}, the oldest "
            "messages are dropped to make room, provided that they are enough."
        )
    elif (other_bytes := gauge.unreckoned() - gauge.surplus) > NOTABLE_SURPLUS * gauge.space:
        advice.append(
            f"The disks hold {format_size(other_bytes)} more than the live data accounts "
            "for, and no history is cut for that. If it lasts, move other files out of the nodes' "
            "folders, or raise the budget with cairn budget set."
        )
    elif gauge.surplus > NOTABLE_SURPLUS * gauge.space:
        advice.append(_surplus(gauge))
    if not advice or (gauge.excess() and not names):
        advice.append(_ADVICE)
    return " ".join(advice)


def _early_warnings(report: BudgetReport, is_floor_full: bool) -> list[str]:
    warnings = []
    if not is_floor_full and (days := report.days_until_full) is not None and days < WARNING_DAYS:
        warnings.append(f"What must be kept will fill the budget in about {days} days.")
    is_near = report.usable_bytes - report.disk_bytes < (1 - NEARLY_FULL) * report.room_bytes
    if is_near and (report.cut_for_space_ms or 0) < now_ms() - ROUTINE_MS:
        warnings.append(
            "Old messages will soon be dropped for good, as they have nearly filled their space. "
            "To keep them, use cairn budget set."
        )
    uploads = report.classes[UPLOADS.name]
    advice = "Raise the budget or shares.uploads, set media.max_age, or see cairn budget owners."
    if uploads.held_bytes > NEARLY_FULL * uploads.capacity_bytes:
        warnings.append(f"Uploads have nearly filled their share. {advice}")
    elif (days := report.days_until_uploads_full) is not None and days < WARNING_DAYS:
        warnings.append(f"Uploads will fill their share in about {days} days. {advice}")
    return warnings
