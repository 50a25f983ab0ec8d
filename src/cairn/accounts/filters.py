"""Stored sync filters. A filter's ID is its digest, so it never changes and is stored once."""

from hashlib import sha256

from cairn.accounts.users import refuse_if_deactivated
from cairn.cluster.budget.classes import FLOOR
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.runtime.clock import now_ms

MAX_FILTERS, MAX_FILTER_BYTES = 100, 512 << 10
"""For each user. A real filter is a few hundred bytes."""

FILTERS = Records(
    104,
    "filters",
    tuple[int, bytes],
    Retention(Keep.EXPIRES, f"A user's last {MAX_FILTERS}, up to 512 KiB.", (FLOOR,)),
)


@operation
def store_filter(shard: Shard, user_id: str, definition: bytes) -> str:
    refuse_if_deactivated(shard, user_id)
    # In decimal, because some clients take the ID for a number.
    filter_id = str(int.from_bytes(sha256(definition).digest()[:6]))
    FILTERS.put(shard, user_id, filter_id, value=(now_ms(), definition))
    stored = [
        (stored_ms, parts_of(key, str)[0], len(each))
        for key, (stored_ms, each) in FILTERS.under(shard, user_id)
    ]
    count, total = len(stored), sum(size for _, _, size in stored)
    for _, oldest, size in sorted(stored):
        if oldest != filter_id and (count > MAX_FILTERS or total > MAX_FILTER_BYTES):
            FILTERS.delete(shard, user_id, oldest)
            count, total = count - 1, total - size
    return filter_id


@operation
def read_filter(shard: Shard, user_id: str, filter_id: str) -> bytes | None:
    row = FILTERS.get(shard, user_id, filter_id)
    return None if row is None else row[1]
