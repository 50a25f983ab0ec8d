"""What admins can read of a long job, while it runs and for a week afterwards."""

from typing import TypeVar

from msgspec import Struct

from cairn.cluster.shard.budget_classes import DAY_MS, FLOOR
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention


class Status(Struct, array_like=True):
    changed_ms: int
    is_done: bool = False


S = TypeVar("S", bound=Status)

_WEEK = Lifetime(7 * DAY_MS, lambda row: row.changed_ms)


def status_table(number: int, name: str, kind: type[S]) -> Records[S]:
    """By the job's ID."""
    retention = Retention(Keep.EXPIRES, "For a week after it ends.", (FLOOR,), _WEEK)
    rows = Records(number, name, kind, retention)

    @expires(rows)
    def expire(shard: Shard, key: bytes, status: S) -> None:
        if status.is_done:
            rows.table.delete(shard, key)

    return rows
