"""What the operator is told about the budget."""

from humanfriendly import format_size
from msgspec import Struct

from cairn.cluster.front import Front
from cairn.cluster.ownership.directory import Pressure
from cairn.rooms.compaction.retention import RoomRule, list_rules
from cairn.rooms.compaction.surveying import newest_cut_ms
from cairn.services.budget import forecast
from cairn.services.budget.meter import Meter, floor_of
from cairn.services.budget.policy import FREE_ABOVE

WARNING_DAYS = 90
_ADVICE = "Raise the budget with cairn budget set, or lower history.min_age."
_REFUSALS = {
    Pressure.NO_UPLOADS: f"The disk budget is nearly spent, so uploads are refused. {_ADVICE}",
    Pressure.NO_WRITES: f"The disk budget is spent, so sends and uploads are refused. {_ADVICE}",
}


class BudgetReport(Struct):
    budget_bytes: int
    disk_bytes: int
    usable_bytes: int
    """The use at which compaction starts. The rest is reserved."""
    layers: dict[str, int]
    floor_bytes: int
    floor_growth_per_day: int | None
    days_until_full: int | None
    floor_history: list[tuple[int, int]]
    history_since_ms: int | None
    """Every room has all of its messages from this time on. None if none was compacted."""
    refusing: str
    room_rules: dict[str, RoomRule]
    warnings: list[str]


async def budget_report(front: Front) -> BudgetReport:
    meter, view = Meter(front), front.cluster.view
    gauge = await meter.read()
    layers = await meter.layers()
    floor, usable = floor_of(layers), int(FREE_ABOVE * gauge.space) + layers["logs"]
    samples = await front.cluster.call(forecast.floor_samples, forecast.HOME_SHARD)
    growth = forecast.growth_per_day(samples)
    days = max(0, usable - floor) // growth if growth and growth > 0 else None
    warnings = [_REFUSALS[view.pressure]] if view.pressure else []
    if floor > usable:
        warnings.append(f"What must be kept, {format_size(floor)}, leaves no room for messages.")
    elif days is not None and days < WARNING_DAYS:
        warnings.append(f"What must be kept will fill the budget in about {days} days.")
    rules = await front.cluster.call_all(list_rules)
    return BudgetReport(
        budget_bytes=view.budget_bytes,
        disk_bytes=meter.parts().total(),
        usable_bytes=usable,
        layers=layers,
        floor_bytes=floor,
        floor_growth_per_day=growth,
        days_until_full=days,
        floor_history=samples,
        history_since_ms=max(await front.cluster.call_all(newest_cut_ms)) or None,
        refusing=("nothing", "uploads", "sends and uploads")[view.pressure],
        room_rules={room_id: rule for share in rules for room_id, rule in share.items()},
        warnings=warnings,
    )
