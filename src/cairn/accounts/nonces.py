"""Nonces that have been used, remembered until well after they expire."""

from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Retention, Table

MEMORY_MS = 600_000

SPENT = Table(
    114,
    "spent nonces",
    Retention(Keep.EXPIRES, "Ten minutes.", (WORKING,), Lifetime(MEMORY_MS, int.from_bytes)),
)


@command("accounts.spend_nonce")
def spend_nonce(shard: Shard, nonce: str) -> bool:
    """False if it was spent before."""
    if SPENT.get(shard, nonce.encode()) is not None:
        return False
    SPENT.put(shard, nonce.encode(), stamp_ms(shard).to_bytes(8))
    return True
