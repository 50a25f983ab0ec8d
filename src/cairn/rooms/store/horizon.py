"""Which anchors and records have expired. Sealed runs leave them out when they are rewritten."""

from collections.abc import Callable
from functools import partial

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.store.record import KEPT

HORIZONS = Table(50, "anchor horizons", Retention(Keep.FLOOR, "At most a row for each room."))
SPARED = Table(
    233, "anchors of pinned messages", Retention(Keep.COMPACTED, "Until a cut finds no need.")
)
"""By room and event number: messages that members rely on, which outlast the horizon."""

_RowTest = Callable[[bytes, bytes], bool]
_Test = Callable[[dict[bytes, int], frozenset[bytes], bytes, bytes], bool]


def spared_in(shard: Shard, prefix: bytes) -> set[int]:
    return {int.from_bytes(key[-8:]) for key, _ in SPARED.under(shard, prefix)}


def dead_anchors(shard: Shard) -> _RowTest | None:
    return _bind(_is_dead_anchor, shard)


def dead_records(shard: Shard) -> _RowTest | None:
    return _bind(_is_dead_record, shard)


def _bind(test: _Test, shard: Shard) -> _RowTest | None:
    horizons = {prefix: int.from_bytes(number) for prefix, number in HORIZONS.under(shard)}
    if not horizons:
        return None
    spared = (k for k, _ in SPARED.under(shard) if int.from_bytes(k[4:]) <= horizons.get(k[:4], 0))
    return partial(test, horizons, frozenset(spared))


def _is_dead_anchor(
    horizons: dict[bytes, int], spared: frozenset[bytes], _: bytes, value: bytes
) -> bool:
    return (
        not value[9]
        and int.from_bytes(value[4:9]) <= horizons.get(value[:4], 0)
        and value[:4] + value[4:9].rjust(8, b"\0") not in spared
    )


def _is_dead_record(
    horizons: dict[bytes, int], spared: frozenset[bytes], key: bytes, value: bytes
) -> bool:
    is_behind = int.from_bytes(key[4:]) <= horizons.get(key[:4], 0)
    return is_behind and not value[0] & KEPT and key not in spared
