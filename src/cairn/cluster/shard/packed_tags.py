"""Older position tags, at two bytes a position. See `position_tags`."""

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table

DENSITY = 32
"""So many take the space of one tag that has a row to itself."""
POSITIONS_PER_ROW = 256
_NO_COMMIT, _UNKNOWN = b"\0\0", b"\xff\xff"

PACKED_TAGS = Table(
    1384,
    "packed position tags",
    Retention(Keep.EXPIRES, "Those of the last two million positions, or fewer.", (WORKING,)),
)


def pack_tag(shard: Shard, position: int, drawn: int) -> None:
    """In rising order, and with none left out."""
    key, at = _place_of(position)
    if (row := PACKED_TAGS.get(shard, key)) is None:
        row = b"" if PACKED_TAGS.scan(shard, b"", key, 1) else _UNKNOWN * (at // 2)
    PACKED_TAGS.put(shard, key, row.ljust(at, _NO_COMMIT[:1]) + _shortened(drawn))


def contradicts(shard: Shard, position: int, drawn: int) -> bool:
    """For a position before all those whose tags have rows."""
    key, at = _place_of(position)
    if (row := PACKED_TAGS.get(shard, key)) is None:
        return bool(PACKED_TAGS.scan(shard, b"", key, 1))
    return row[at : at + 2] not in (_UNKNOWN, _shortened(drawn))


def forget_before(shard: Shard, position: int) -> None:
    while rows := PACKED_TAGS.scan(shard, b"", _place_of(max(position, 0))[0], POSITIONS_PER_ROW):
        for key, _ in rows:
            PACKED_TAGS.delete(shard, key)
        shard.pause()


def _place_of(position: int) -> tuple[bytes, int]:
    row, slot = divmod(position, POSITIONS_PER_ROW)
    return row.to_bytes(8), 2 * slot


def _shortened(drawn: int) -> bytes:
    return (drawn % 0xFFFE + 1).to_bytes(2)
