"""The one job that expires rows, by the shard's clock.

A table's `Retention` gives a `Lifetime`, and that is all if an old row need only be deleted.
Otherwise `@expires(table)` says what is done with the row. A table is read only when its oldest
row is due, and never while it is empty.
"""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Any, TypeVar, overload

from cairn.cluster.shard.ages import aged_ms, ago_ms, stamp_ms
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import TABLES, Age, Lifetime, Records, Table
from cairn.cluster.shard.timetable import Timetable

T = TypeVar("T")

SWEEPS_PER_LIFETIME = 20
SHORTEST_REST_S, LONGEST_REST_S = 30.0, 3600.0
"""A table with rows looks at the shard's clock at least so often, since that clock can jump."""

Expirer = Callable[[Shard, bytes, T], None]
EXPIRERS: dict[Table, Expirer[Any]] = {}


@overload
def expires(rows: Records[T]) -> Callable[[Expirer[T]], Expirer[T]]: ...
@overload
def expires(rows: Table) -> Callable[[Expirer[bytes]], Expirer[bytes]]: ...
def expires(rows: Records[Any] | Table) -> Callable[[Expirer[Any]], Expirer[Any]]:
    """Declare `expire(shard, key, row)`, which is called instead of deleting. It may pause.

    A table whose rows do not hold their own age has no `Lifetime`. Each of its rows is then passed
    once an hour, and the function judges it.
    """

    def register(expire: Expirer[Any]) -> Expirer[Any]:
        EXPIRERS[rows if isinstance(rows, Table) else rows.table] = expire
        return expire

    return register


def expiring_tables() -> list[Table]:
    return [table for table in TABLES.values() if table.retention.lifetime or table in EXPIRERS]


@job(inf)
def expire_rows(shard: Shard) -> None:
    """Each table has its own turns, so a long or failing sweep holds up no other."""
    for table in expiring_tables():
        turn = partial(shard.run, _Sweeper(shard, table).sweep_if_due)
        shard.local(Timetable).add(turn, SHORTEST_REST_S, key=table)


def sweep(shard: Shard, table: Table) -> float:
    """Expire the old rows. Returns the oldest stamp that is left, or infinity."""
    lifetime, expire, oldest_ms = table.retention.lifetime, EXPIRERS.get(table), inf
    before_ms = _cutoff_ms(shard, lifetime) if lifetime else inf
    for key, _ in table.under(shard):
        # Read again, since it may have been stored anew during a pause.
        if (stored := table.get(shard, key)) is not None:
            row = table.decode(stored)
            row_ms = lifetime.stamp_of(row) if lifetime else 0
            if row_ms >= before_ms:
                oldest_ms = min(oldest_ms, row_ms)
                if lifetime and lifetime.is_oldest_first:
                    break
            elif expire is None:
                table.delete(shard, key)
            else:
                expire(shard, key, row)
                if table.get(shard, key) is not None:
                    oldest_ms = min(oldest_ms, row_ms)
        shard.pause()
    return oldest_ms


class _Sweeper:
    def __init__(self, shard: Shard, table: Table) -> None:
        self._shard = shard
        self._table = table
        self._last_cutoff_ms = self._next_cutoff_ms = -inf

    def sweep_if_due(self) -> float:
        """Returns the seconds for which nothing is due."""
        shard, table, sleep_s = self._shard, self._table, LONGEST_REST_S
        if table.wake_on_first_row(shard, table):
            return inf
        if (lifetime := table.retention.lifetime) is None:
            sweep(shard, table)
        else:
            cutoff_ms = _cutoff_ms(shard, lifetime)
            if not self._last_cutoff_ms <= cutoff_ms <= self._next_cutoff_ms:
                # A row that is stored from now on is not due for a whole lifetime.
                oldest_ms = min(sweep(shard, table), cutoff_ms + lifetime.ms)
                rest_ms = min(lifetime.ms / SWEEPS_PER_LIFETIME, LONGEST_REST_S * 1000)
                self._last_cutoff_ms = cutoff_ms
                self._next_cutoff_ms = max(oldest_ms, cutoff_ms + rest_ms)
            sleep_s = min(sleep_s, (self._next_cutoff_ms + 1 - _cutoff_ms(shard, lifetime)) / 1000)
        return inf if table.wake_on_first_row(shard, table) else sleep_s


def _cutoff_ms(shard: Shard, lifetime: Lifetime) -> int:
    """A row with an earlier stamp has expired."""
    if lifetime.age is Age.RUNNING:
        return ago_ms(shard, lifetime.ms)
    return (aged_ms(shard) if lifetime.age is Age.AT_LEAST else stamp_ms(shard)) - lifetime.ms
