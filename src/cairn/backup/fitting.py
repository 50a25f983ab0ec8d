"""Whether a backup fits a budget whole."""

from humanfriendly import format_size
from msgspec.structs import replace

from cairn.backup.store import Point
from cairn.cluster.deployment.allowances import allowances, log_reserve
from cairn.cluster.deployment.home import Charter
from cairn.move.pairing import Size, data_bytes
from cairn.services.budget.loss import least_budget
from cairn.services.budget.policy import Gauge
from cairn.storage.vault.placement import DISK_BLOCK_BYTES, spares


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
