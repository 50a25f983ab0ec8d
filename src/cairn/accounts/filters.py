"""Stored sync filters. A filter's ID is its digest, so it never changes and is stored once."""

from hashlib import sha256

from cairn.accounts.imported_limits import limit_for
from cairn.accounts.pool import Kind
from cairn.accounts.quotas import limit_reached
from cairn.accounts.users import refuse_if_deactivated
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.runtime.clock import now_ms

MAX_FILTER_BYTES = 512 << 10
"""For each user. A real filter is a few hundred bytes."""
ROW_BYTES = 128

FILTERS = Records(
    104,
    "filters",
    tuple[int, bytes],
    Retention(Keep.FLOOR, "Up to 512 KiB a user."),
)
KIND = Kind("filters", FILTERS.table)


@operation("accounts.store_filter")
def store_filter(shard: Shard, user_id: str, definition: bytes) -> str:
    refuse_if_deactivated(shard, user_id)
    # In decimal, because some clients take the ID for a number.
    filter_id = str(int.from_bytes(sha256(definition).digest()[:6]))
    if FILTERS.get(shard, user_id, filter_id) is None:
        held = sum(ROW_BYTES + len(each) for _, (_, each) in FILTERS.under(shard, user_id))
        most = limit_for(shard, user_id, "filters", MAX_FILTER_BYTES, held)
        if held + ROW_BYTES + len(definition) > most:
            raise limit_reached(
                f"This account's filters are at their limit of {most} bytes. "
                "Use one that it has, or give the filter itself in each request"
            )
        KIND.admit(shard, user_id, ROW_BYTES + len(definition))
        FILTERS.put(shard, user_id, filter_id, value=(now_ms(), definition))
    return filter_id


@operation("accounts.read_filter")
def read_filter(shard: Shard, user_id: str, filter_id: str) -> bytes | None:
    row = FILTERS.get(shard, user_id, filter_id)
    return None if row is None else row[1]
