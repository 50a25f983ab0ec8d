"""Deleting the rows of every table whose retention has a `Lifetime`, by the shard's clock."""

from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import TABLES, Lifetime, Table

SWEEPS_PER_LIFETIME = 20


def _last_sweeps(shard: Shard) -> dict[Table, int]:
    return {}


@job(60.0)
def expire_rows(shard: Shard) -> None:
    swept_ms, now_ms = shard.local(_last_sweeps), aged_ms(shard)
    for table in list(TABLES.values()):
        lifetime, rested_ms = table.retention.lifetime, abs(now_ms - swept_ms.get(table, 0))
        if lifetime and rested_ms >= lifetime.ms // SWEEPS_PER_LIFETIME:
            _sweep(shard, table, lifetime)
            swept_ms[table] = now_ms


def _sweep(shard: Shard, table: Table, lifetime: Lifetime) -> None:
    before_ms = aged_ms(shard) - lifetime.ms
    for key, _ in table.under(shard):
        # Read again, since it may have been stored anew during a pause.
        if (row := table.get(shard, key)) is not None:
            if lifetime.stamp_of(table.decode(row)) < before_ms:
                table.delete(shard, key)
            elif lifetime.is_oldest_first:
                return
        shard.pause()
