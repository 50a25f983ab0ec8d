"""What a shard owns: its live bytes, which no fault, burst or garbage changes."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress

from msgspec import Struct

from cairn.accounts.pool import MEASURERS, Tally
from cairn.cluster.commit.archiver import Archived
from cairn.cluster.commit.records import encode_record
from cairn.cluster.sealed import SealedTable, usage
from cairn.cluster.sealed.columns import CorruptBlock
from cairn.cluster.sealed.rewriting import limits_of
from cairn.cluster.sealed.upkeep import free_dropped, live_bytes, seal_due_tables
from cairn.cluster.shard.budget_classes import BRIDGES, CLASSES, FLOOR, HISTORY
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.overlay import Writes
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import TABLES, Keep, Records, Retention, Table, parts_of
from cairn.rooms.compaction.cutting import CutCounts
from cairn.rooms.compaction.doubted_sizes import measure_doubted
from cairn.rooms.compaction.measuring import FloorSurvey, Size, measure_indexes
from cairn.rooms.gaps.compacted_ids import COMPACTED_IDS, IDS_CLASS
from cairn.runtime.errors import Unavailable
from cairn.services.bridges.shard.queue import held_bytes
from cairn.services.budget.holdings import held_by_class
from cairn.services.budget.recounting import recounted
from cairn.services.budget.row_owners import (
    IN_DOUBT,
    OF_MESSAGES,
    OWED_TO_SERVERS,
    Owner,
    by_room,
    charge_members,
    owner_of,
)
from cairn.storage.vault import BlobMissing

BATCH_BYTES = 64 << 10
ARCHIVE_PER_SNAPSHOT = 1.5
"""Segments grow from nothing to about their snapshot's size."""
ROCKSDB_PER_SNAPSHOT = 2
"""Its compression is lighter. SQLite has none."""

OLD_PADDING = Records(1051, "old padding", int, Retention(Keep.FLOOR, "One row a shard."))
"""The least that the shard's rows have had, since they came to an engine that has any."""


class Rows(Struct, array_like=True, frozen=True):
    """The bytes of history and the floor in tables that are never sealed."""

    plain: int = 0
    """With the engine's padding."""
    compressed: int = 0

    def stored(self, is_engine_compressed: bool) -> tuple[int, int]:
        """Their bytes in one engine, and in snapshots and segments."""
        most = ROCKSDB_PER_SNAPSHOT * self.compressed if is_engine_compressed else self.plain
        return min(self.plain, most), int(ARCHIVE_PER_SNAPSHOT * self.compressed)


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


def _count_rows(shard: Shard) -> Rows:
    """Keeping a count at each write would cost a read of the row that the write replaces.

    The same pass measures the rooms' floors, and what each member holds.
    """
    floors, engine, parity = FloorSurvey(shard), shard.store.engine, shard.host.vault.parity_cost()
    copies, sizes = min(shard.host.storage_nodes, 2), defaultdict[Owner, Size](Size)

    def price(size: Size) -> int:
        in_engine, in_archive = Rows(size.plain, size.compressed).stored(engine.COMPRESSES)
        return size.sealed + int(in_engine * copies / parity) + in_archive

    def charge(tables: Iterable[Table]) -> tuple[int, int, int]:
        plain = compressed = padding = 0
        for size, rows, owned in _batches(shard, tables):
            padded, packed = owned.total(), len(encode_record(rows))
            plain, compressed, padding = plain + size, compressed + packed, padding + padded - size
            for owner, part in owned.items():
                if owner:
                    sizes[owner].plain += part
                    sizes[owner].compressed += packed * part // padded
        return plain, compressed, padding

    shard.local(Tally).begin_measuring()
    plain, compressed, padding = charge(list(filter(_is_counted, TABLES.values())))
    charge(OWED_TO_SERVERS)
    charge_members(shard, sizes, lambda size: price(size) * parity)
    # One unreadable part must not blind the governor. The last measurements stand meanwhile.
    with suppress(Unavailable, BlobMissing, CorruptBlock):
        floors.finish(by_room(shard, sizes), price)
        rows = {name: price(n) for (name, kind), n in sizes.items() if kind == OF_MESSAGES}
        measure_indexes(shard, rows)
        doubted = {name: price(n) for (name, kind), n in sizes.items() if kind == IN_DOUBT}
        measure_doubted(shard, {parts_of(name, str)[0]: n for name, n in doubted.items()})
    return Rows(plain + _new_padding(shard, padding), compressed)


count_rows = recounted(_count_rows, lambda shard: shard.local(CutCounts).at_weighing)
MEASURERS.append(count_rows)


def _new_padding(shard: Shard, padding: int) -> int:
    """What an upgrade or a move to this engine has brought is no growth, and must cause no cut."""
    stored = OLD_PADDING.get(shard)
    old = padding if stored is None else min(padding, stored)
    if shard.store.engine.COMPRESSES:
        if stored is not None:
            OLD_PADDING.delete(shard)
    elif stored != old:
        OLD_PADDING.put(shard, value=old)
    return padding - old


def _batches(
    shard: Shard, tables: Iterable[Table]
) -> Iterator[tuple[int, Writes, Counter[Owner | None]]]:
    """Each with its bytes: in all, and by owner with the engine's padding."""
    rows: Writes = {}
    size, owned, padding = 0, Counter[Owner | None](), shard.store.engine.padding
    for table in tables:
        for key, value in table.under(shard):
            rows[table.prefix + key] = value
            size += (length := len(table.prefix) + len(key) + len(value))
            owned[owner_of(shard, table, key)] += length + padding(length)
            if size > BATCH_BYTES:
                yield size, rows, owned
                rows, size, owned = {}, 0, Counter()
                shard.pause()
        shard.pause()
    yield size, rows, owned


def _is_counted(table: Table) -> bool:
    is_lasting = {FLOOR, HISTORY}.issuperset(table.retention.classes())
    return is_lasting and not isinstance(table, SealedTable)


@operation("budget.survey")
def survey(shard: Shard, index: int) -> Survey:
    with shard.in_background():
        rows, sealed = count_rows(shard), live_bytes(shard)
    reserved = held_by_class(shard)
    if size := sealed.pop(COMPACTED_IDS.name):  # Never at level 7, which has no such class.
        reserved[IDS_CLASS.name] = size
    if size := held_bytes(shard):  # The same.
        reserved[BRIDGES.name] = size
    tables = [each for name, each in usage(shard).items() if name in sealed]
    return Survey(
        sealed_bytes=sum(sealed.values()),
        parts=sum(table.parts for table in tables),
        hot_bytes=sum(table.hot_bytes for table in tables),
        rows=rows,
        snapshot_bytes=shard.local(Archived).manifest.snapshot_bytes,
        reserved=reserved,
    )


@operation("budget.shed_garbage")
def shed_garbage(shard: Shard, index: int) -> None:
    """Hurry what costs no message: hot rows, dead rows, and a snapshot of rows that are gone."""
    with shard.in_background():
        seal_due_tables(shard)
        free_dropped(shard)
        live = count_rows(shard).compressed + limits_of(shard).hot_bytes + held_bytes(shard)
    live += sum(n for name, n in held_by_class(shard).items() if not CLASSES[name].is_in_vault)
    archived = shard.local(Archived)
    if archived.manifest.snapshot_bytes > 2 * live and not archived.is_shrinking:
        shard.next_position()  # A shard that has written nothing takes no snapshot.
        shard.wants_snapshot = True
