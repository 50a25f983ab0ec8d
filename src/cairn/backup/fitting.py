"""Whether a backup fits a budget whole, and the disks."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from humanfriendly import format_size
from msgspec.structs import replace

from cairn.backup.points import Point
from cairn.cluster.budget.terms import Entitlement
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances, log_reserve
from cairn.cluster.deployment.health import LOW_FREE_BYTES
from cairn.cluster.deployment.home import Charter, SetupError
from cairn.cluster.deployment.reports import gather_reports
from cairn.cluster.deployment.total import present_budget
from cairn.move.pairing import Size, data_bytes, needed_bytes
from cairn.runtime.errors import Unavailable
from cairn.services.budget.loss import least_budget
from cairn.services.budget.policy import Gauge
from cairn.storage.vault.placement import DISK_BLOCK_BYTES, spares

_REMEDY = "Free some space, without deleting any of Cairn's files, and run this again."


def loss_on_restore(point: Point, charter: Charter) -> str | None:
    """In words, if the governor would cut. A restored server has nothing set aside."""
    nodes = len(charter.roster.storage())
    data = data_bytes(Size(point.archived_bytes(), point.catalogued_bytes()), charter)
    data += len(point.blobs()) * nodes * DISK_BLOCK_BYTES // 2
    largest = max(point.archived_by_shard(), default=0) * nodes // (nodes - spares(nodes))

    def is_enough(budget_bytes: int) -> bool:
        then = replace(charter, budget_bytes=budget_bytes)
        space = budget_bytes - nodes * (log_reserve(then, 0) + allowances(then).process_logs)
        gauge = Gauge(space, data, data, shares=space, largest_snapshot=largest)
        return space > 0 and not gauge.undivided().excess()

    if is_enough(charter.budget_bytes):
        return None
    return (
        f"The budget of {format_size(charter.budget_bytes)} is too small to keep every message "
        f"of the backup, so the oldest would be dropped. Keeping them takes "
        f"{least_budget(is_enough)}."
    )


def fits_whole(point: Point, charter: Charter) -> bool:
    needed = needed_bytes(Size(point.archived_bytes(), point.catalogued_bytes()), charter)
    return needed <= charter.budget_bytes and not loss_on_restore(point, charter)


async def restored_entitlement(access: Access, point: Point) -> Entitlement:
    """The governor goes by its own count. Unless a loss was announced, it must find none."""
    charter = replace(access.charter, budget_bytes=await present_budget(access))
    return Entitlement(kept_room=0 if loss_on_restore(point, charter) else charter.budget_bytes)


async def refuse_small_disks(access: Access, point: Point) -> None:
    """It counts only what is certain to be written, so that no restore which fits is refused."""
    charter, reports = access.charter, await gather_reports(access)
    nodes = charter.roster.storage()
    each = (point.archived_bytes() + point.catalogued_bytes()) // (len(nodes) - spares(len(nodes)))
    each += point.archived_bytes() // len(nodes)
    for node in nodes:
        if report := reports.get(node.name):
            needed = (each - report.disk.get("vault", 0)) * (len(nodes) if charter.is_local else 1)
            if needed > report.free_bytes:
                raise SetupError(
                    f"The disk of {node.name} has {format_size(report.free_bytes)} free, and the "
                    f"restore needs at least {format_size(needed)} there. {_REMEDY}"
                )


@asynccontextmanager
async def explaining_full_disks(access: Access, point: Point) -> AsyncIterator[None]:
    """A write that fails gives its space back, so a full disk can have room for most of a blob."""
    try:
        yield
    except Unavailable as error:
        sizes = [size for shard in point.shards for size in shard.catalogue.values()]
        enough = max(LOW_FREE_BYTES, *sizes, *point.archived_by_shard())
        reports = await gather_reports(access)
        if full := [name for name, each in reports.items() if each and each.free_bytes < enough]:
            raise SetupError(f"The disk of {', '.join(full)} is full. {_REMEDY}") from error
        raise
