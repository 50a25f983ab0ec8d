"""Stored sync filters. A filter's ID is its digest, so it never changes and is stored once."""

from hashlib import sha256

from cairn.cluster.budget.classes import FLOOR
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of

MAX_FILTERS = 100

FILTERS = Records(
    104,
    "filters",
    tuple[int, bytes],
    Retention(Keep.EXPIRES, f"A user's last {MAX_FILTERS}.", (FLOOR,)),
)


@operation
def store_filter(shard: Shard, user_id: str, definition: bytes) -> str:
    # In decimal, because some clients take the ID for a number.
    filter_id = str(int.from_bytes(sha256(definition).digest()[:6]))
    FILTERS.put(shard, user_id, filter_id, value=(now_ms(), definition))
    ages = [(stored_ms, key) for key, (stored_ms, _) in FILTERS.under(shard, user_id)]
    if len(ages) > MAX_FILTERS:
        FILTERS.delete(shard, user_id, *parts_of(min(ages)[1], str))
    return filter_id


@operation
def read_filter(shard: Shard, user_id: str, filter_id: str) -> bytes | None:
    row = FILTERS.get(shard, user_id, filter_id)
    return None if row is None else row[1]
