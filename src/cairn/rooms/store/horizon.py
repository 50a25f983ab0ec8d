"""Which anchors and records have expired. Sealed runs leave them out when they are rewritten."""

from collections.abc import Callable
from functools import partial

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.store.record import KEPT

HORIZONS = Table(50, "anchor horizons", Retention(Keep.FLOOR, "At most a row for each room."))

_RowTest = Callable[[bytes, bytes], bool]


def dead_anchors(shard: Shard) -> _RowTest | None:
    return _bind(_is_dead_anchor, shard)


def dead_records(shard: Shard) -> _RowTest | None:
    return _bind(_is_dead_record, shard)


def _bind(test: Callable[[dict[bytes, int], bytes, bytes], bool], shard: Shard) -> _RowTest | None:
    horizons = {prefix: int.from_bytes(number) for prefix, number in HORIZONS.under(shard)}
    return partial(test, horizons) if horizons else None


def _is_dead_anchor(horizons: dict[bytes, int], _: bytes, value: bytes) -> bool:
    return not value[9] and int.from_bytes(value[4:9]) <= horizons.get(value[:4], 0)


def _is_dead_record(horizons: dict[bytes, int], key: bytes, value: bytes) -> bool:
    return not value[0] & KEPT and int.from_bytes(key[4:]) <= horizons.get(key[:4], 0)
