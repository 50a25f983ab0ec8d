"""One of three scripted nodes is down, and not yet written off. History and the shares are full.
Three quarters of the history is replaced, and both survivors hold the new. In the control, half.
"""

from types import SimpleNamespace

from cairn.cluster.budget.pacing import Lane
from cairn.cluster.shard.budget_classes import CLASSES, ROW_COST
from cairn.services.budget import meter
from tests.budget.test_meter import GB, cluster, read
from tests.rigs.basics import need
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["cluster"]


def holding(size):
    return SimpleNamespace(disk={"vault": int(size)}, shard_workers=[])


@known_bug("fast-turnover-in-an-outage")
async def test_sends_are_still_taken(cluster):
    disk, (shard,) = meter.Meter.of(cluster.front), cluster.surveys
    gauge = await read(disk)
    shard.reserved = {
        name: int(
            part * gauge.space / (disk.parity_cost() if CLASSES[name].is_in_vault else ROW_COST)
        )
        for name, part in disk.shares().items()
    }
    shard.sealed_bytes += int((gauge.room() - gauge.lasting() - GB) / disk.parity_cost())
    part = (await read(disk)).normal / 3
    cluster.reports.update(dict.fromkeys(cluster.reports, holding(part)))
    await read(disk)
    # A survivor held half of each old blob.
    survivor = holding(part + (0.5 if CONTROL else 0.75) * shard.sealed_bytes / 2)
    cluster.reports.update(n1=survivor, n2=survivor, n3=None)
    gauge = await read(disk)
    need(not gauge.excess(), "history within its room")
    bug_unless(gauge.pace(disk.lane_costs(), False)[Lane.WRITES])
