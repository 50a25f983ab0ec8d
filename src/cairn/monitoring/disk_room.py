"""Whether the disks can hold the budget. If they cannot, they fill before anything is compacted."""

from collections.abc import Mapping

from humanfriendly import format_size

from cairn.cluster.deployment.home import Charter
from cairn.cluster.deployment.reports import NodeReport


def disk_room_warnings(
    charter: Charter, reports: Mapping[str, NodeReport | None], budget_bytes: int
) -> list[str]:
    storage = charter.roster.storage()
    up = [report for node in storage if (report := reports.get(node.name))]
    if len(up) < len(storage):
        return []
    if charter.is_local:
        room_bytes = up[0].free_bytes + sum(sum(report.disk.values()) for report in up)
    else:
        # Every node holds an equal fragment of each blob, so the smallest disk decides.
        room_bytes = len(up) * min(report.free_bytes + sum(report.disk.values()) for report in up)
    if budget_bytes <= room_bytes:
        return []
    return [
        f"The budget is {format_size(budget_bytes)}, but the disks have room for "
        f"{format_size(room_bytes)}, so they may fill before anything is compacted. "
        "Lower it with cairn budget set, or make room."
    ]
