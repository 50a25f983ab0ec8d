"""Older position tags, at two bytes a position, and the salts that outlast them.

See `position_tags`.
"""

import secrets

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
    Retention(Keep.EXPIRES, "One for each kB of the shard's part of the budget.", (WORKING,)),
)
SALT_BITS = 12
SALTS = Table(2180, "salts of position tags", Retention(Keep.FLOOR, "A row a million positions."))


def pack_tag(shard: Shard, position: int, drawn: int) -> None:
    """In rising order, and with none left out."""
    key, at = _place_of(position)
    if (row := PACKED_TAGS.get(shard, key)) is None:
        row = b"" if PACKED_TAGS.scan(shard, b"", key, 1) else _UNKNOWN * (at // 2)
    PACKED_TAGS.put(shard, key, row.ljust(at, _NO_COMMIT[:1]) + _shortened(drawn))


def contradicts(shard: Shard, position: int, drawn: int) -> bool | None:
    """For a position before all those whose tags have rows. None if it is forgotten."""
    key, at = _place_of(position)
    if (row := PACKED_TAGS.get(shard, key)) is None:
        return True if PACKED_TAGS.scan(shard, b"", key, 1) else None
    return None if row[at : at + 2] == _UNKNOWN else row[at : at + 2] != _shortened(drawn)


def draw_salt(shard: Shard, block: int) -> int:
    """The same for every commit that ends in this block of positions."""
    if not (salt := salt_of(shard, block)):
        key, at = _place_of(block)
        salt = 1 + secrets.randbelow((1 << SALT_BITS) - 1)
        row = (SALTS.get(shard, key) or b"").ljust(at, b"\0")
        SALTS.put(shard, key, row[:at] + salt.to_bytes(2))
    return salt


def salt_of(shard: Shard, block: int) -> int:
    """0 if none was drawn."""
    key, at = _place_of(block)
    return int.from_bytes((SALTS.get(shard, key) or b"")[at : at + 2])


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
