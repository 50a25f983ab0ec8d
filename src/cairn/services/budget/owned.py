"""What a shard owns: its live bytes, which no fault, burst or garbage changes."""

from collections.abc import Iterator

from msgspec import Struct

from cairn.cluster.commit.archiver import Archived
from cairn.cluster.commit.records import encode_record
from cairn.cluster.sealed import SealedTable, usage
from cairn.cluster.sealed.rewriting import limits_of
from cairn.cluster.sealed.upkeep import free_dropped, live_bytes, seal_due_tables
from cairn.cluster.shard.budget_classes import CLASSES, FLOOR, HISTORY
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.overlay import Writes
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import TABLES, Table
from cairn.services.budget.holdings import held_by_class
from cairn.services.budget.recounting import recounted

BATCH_BYTES = 64 << 10


class Rows(Struct, array_like=True, frozen=True):
    """The bytes of history and the floor in tables that are never sealed."""

    plain: int = 0
    compressed: int = 0


class Survey(Struct, array_like=True):
    """One shard, before copies and parity."""

    sealed_bytes: int = 0
    """Without the rows that a cut has dropped, though their space may have yet to come back."""
    parts: int = 0
    hot_bytes: int = 0
    rows: Rows = Rows()
    snapshot_bytes: int = 0
    reserved: dict[str, int] = {}
    """By class."""


@recounted
def count_rows(shard: Shard) -> Rows:
    """Keeping a count at each write would cost a read of the row that the write replaces."""
    sizes = [(size, len(encode_record(rows))) for size, rows in _batches(shard)]
    return Rows(*map(sum, zip(*sizes, strict=True)))


def _batches(shard: Shard) -> Iterator[tuple[int, Writes]]:
    rows: Writes = {}
    size = 0
    for table in list(filter(_is_counted, TABLES.values())):
        for key, value in table.under(shard):
            rows[table.prefix + key] = value
            size += len(table.prefix) + len(key) + len(value)
            if size > BATCH_BYTES:
                yield size, rows
                rows, size = {}, 0
                shard.pause()
        shard.pause()
    yield size, rows


def _is_counted(table: Table) -> bool:
    is_lasting = {FLOOR, HISTORY}.issuperset(table.retention.classes())
    return is_lasting and not isinstance(table, SealedTable)


@operation("budget.survey")
def survey(shard: Shard, index: int) -> Survey:
    with shard.in_background():
        rows, sealed = count_rows(shard), live_bytes(shard)
    tables = usage(shard).values()
    return Survey(
        sealed_bytes=sum(sealed.values()),
        parts=sum(table.parts for table in tables),
        hot_bytes=sum(table.hot_bytes for table in tables),
        rows=rows,
        snapshot_bytes=shard.local(Archived).manifest.snapshot_bytes,
        reserved=held_by_class(shard),
    )


@operation("budget.shed_garbage")
def shed_garbage(shard: Shard, index: int) -> None:
    """Hurry what costs no message: hot rows, dead rows, and a snapshot of rows that are gone."""
    with shard.in_background():
        seal_due_tables(shard)
        free_dropped(shard)
        live = count_rows(shard).compressed + limits_of(shard).hot_bytes
    live += sum(n for name, n in held_by_class(shard).items() if not CLASSES[name].is_in_vault)
    archived = shard.local(Archived)
    if archived.manifest.snapshot_bytes > 2 * live and not archived.is_shrinking:
        shard.next_position()  # A shard that has written nothing takes no snapshot.
        shard.wants_snapshot = True
