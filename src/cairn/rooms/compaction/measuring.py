"""Measuring each room's floor and messages, since a sender can make any guess at them wrong."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import astuple, replace

from cairn.cluster.sealed import SealedTable
from cairn.cluster.sealed.columns import CorruptBlock
from cairn.cluster.sealed.groups import RUN, runs_by_group, sealed_by_group
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms import relations
from cairn.rooms.compaction.dead_relations import live_by_room
from cairn.rooms.compaction.growth import (
    BASELINES,
    ENVELOPE_BYTES,
    SMALL_FLOOR_BYTES,
    Baseline,
    Measurement,
    Measurements,
    baseline_of,
    guessed_growth,
    guessed_size,
    packed_size,
)
from cairn.rooms.store import schema
from cairn.rooms.store.head import Head, load_head
from cairn.rooms.store.skeletons import SKELETONS
from cairn.rooms.write import parking
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing

Tables = tuple[SealedTable, ...]
_BODIES = schema.AUTH_EVENTS, schema.OTHER_STATE, schema.LAPSED
_OF_MESSAGES = schema.PLACES, schema.LINKS, schema.HASHES, schema.CUT_REPLIES
_OF_REDACTIONS = schema.CUT_REDACTED_BY, schema.CUT_TARGETS
_OF_STATE = schema.NODES, schema.SUPERSEDED, schema.CHANGES, schema.LINES
_INDEXES = *_OF_STATE, *_OF_MESSAGES, *_OF_REDACTIONS


class Size(Struct, array_like=True):
    """A room's sealed state and its rows, in terms that no engine or number of nodes changes."""

    sealed: int = 0
    plain: int = 0
    compressed: int = 0


class IndexSizes(dict[bytes, tuple[int, int]]):
    """By prefix: the indexes that go with a room's messages, and can outweigh them.

    Their sealed bytes, and the sealed bytes that would take as much disk as their other rows.
    """

    def __init__(self, shard: Shard) -> None:
        super().__init__()


def measure_indexes(shard: Shard, rows: Mapping[bytes, int]) -> None:
    """Pauses."""
    sealed, sizes = Counter[bytes](), shard.local(IndexSizes)
    for table in relations.SEALED_WITH_EVENTS:
        sealed.update(live_by_room(shard, table))
    sizes.clear()
    sizes.update({prefix: (sealed[prefix], rows.get(prefix, 0)) for prefix in {*sealed, *rows}})


OLD_SIZES = Records(
    1050, "measured old floors", tuple[Baseline, Size], Retention(Keep.FLOOR, "A row a room.")
)
"""What the room's state took at that baseline."""


class FloorSurvey:
    """Make it before counting the rooms' unsealed rows. Both steps pause."""

    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._rooms: dict[bytes, tuple[str, Baseline, Baseline]] = {}
        self._forks = Counter[bytes]()
        for key, old in BASELINES.under(shard):
            (room_id,) = parts_of(key, str)
            if prefix := schema.ROOM_PREFIXES.get(shard, room_id.encode()):
                head = load_head(shard, prefix)
                if _has_arrived(head):
                    self._rooms[prefix] = room_id, old, baseline_of(head)
                    self._forks[prefix] = parking.weight(head)
            shard.pause()

    def finish(self, rows: Mapping[bytes, Size], price: Callable[[Size], int]) -> None:
        """`rows` is by prefix. `price` gives the sealed bytes that would take as much disk."""
        shard, sealed = self._shard, self._sealed_bytes(_INDEXES, _BODIES)
        pinned = self._sealed_bytes((), (schema.PACKED_PINS, SKELETONS))
        sealed.update(self._forks)
        measurements = shard.local(Measurements)
        for prefix, (room_id, old, now) in self._rooms.items():
            size = replace(rows.get(prefix) or Size(), sealed=sealed[prefix] + pinned[prefix])
            if (known := OLD_SIZES.get(shard, room_id)) is None or known[0] != old:
                part = guessed_size(old) / max(1, guessed_size(old) + guessed_growth(old, now))
                # Pins are growth even in a room that is first measured, but a thaw accepts them.
                accepted = size if known else replace(size, sealed=sealed[prefix])
                known = old, Size(*(int(part * each) for each in astuple(accepted)))
                OLD_SIZES.put(shard, room_id, value=known)
            total = price(size)
            measurements[room_id] = Measurement(
                old, price(known[1]), now, total, total - size.sealed
            )
            shard.pause()
        for prefix, size in rows.items():
            if size.plain + pinned[prefix] >= SMALL_FLOOR_BYTES and prefix not in self._rooms:
                self._begin_counting(prefix)
            shard.pause()

    def _begin_counting(self, prefix: bytes) -> None:
        """A room with little state can have many other rows, such as receipts."""
        shard = self._shard
        if schema.HEADS.get(shard, prefix) and not is_importing(shard):
            head = load_head(shard, prefix)
            if _has_arrived(head) and BASELINES.get(shard, head.room_id) is None:
                BASELINES.put(shard, head.room_id, value=baseline_of(head))

    def _sealed_bytes(self, indexes: Tables, bodies: Tables) -> Counter[bytes]:
        shard, sizes, width = self._shard, Counter[bytes](), schema.PREFIX_BYTES
        for table in indexes:
            sizes.update(sealed_by_group(table.tree(shard), width, lambda _: 1))
        for table in bodies:
            sizes.update(body_bytes(shard, table, self._body_size))
        return sizes

    def _body_size(self, prefix: bytes) -> int:
        now = self._rooms[prefix][2] if prefix in self._rooms else Baseline(0, 0, 0, 0)
        usual = now.state_bytes // max(1, now.state_events, now.members)
        return packed_size(max(usual, ENVELOPE_BYTES), 1)


def body_bytes(
    shard: Shard, table: SealedTable, usual_size: Callable[[bytes], float]
) -> Counter[bytes]:
    """By prefix: what a table of events takes, or will once it is sealed. Pauses."""
    sizes, width = Counter[bytes](), schema.PREFIX_BYTES
    for key, size in _hot_bodies(shard, table):
        sizes[key[:width]] += size
    return sizes + sealed_by_group(table.tree(shard), width, usual_size)


def _hot_bodies(shard: Shard, table: SealedTable) -> Iterator[tuple[bytes, int]]:
    """They are few. Read them first, so that none is missed for being sealed meanwhile."""
    for page in table.tree(shard).hot_pages(b"", None):
        yield from ((key, packed_size(len(body or b""), 1)) for key, body in page)
        shard.pause()


def measure_messages(shard: Shard) -> Mapping[bytes, bytearray] | None:
    """Packed `RUN`s, by prefix. None while a part is unreadable, so they must be guessed."""
    usual: dict[bytes, int] = {}

    def usual_size(prefix: bytes) -> float:
        if prefix not in usual and schema.HEADS.get(shard, prefix):
            head = load_head(shard, prefix)
            usual[prefix] = packed_size(head.message_bytes // max(1, head.last - head.cut), 1)
        return 1 + usual.get(prefix, 0)

    with suppress(Unavailable, BlobMissing, CorruptBlock):
        hot, width = list(_hot_bodies(shard, schema.MESSAGES)), schema.PREFIX_BYTES
        runs = runs_by_group(schema.MESSAGES.tree(shard), width, usual_size)
        for key, size in hot:
            runs[key[:width]] += RUN.pack(number := int.from_bytes(key[width:]), number, size)
        return runs
    return None


def _has_arrived(head: Head) -> bool:
    return head.importing is None and head.target is None
