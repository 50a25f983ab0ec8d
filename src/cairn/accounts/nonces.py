"""Nonces that have been used, remembered until well after they expire."""

from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table

MEMORY_MS = 600_000

SPENT = Table(114, "spent nonces", Retention(Keep.EXPIRES, "Ten to twenty minutes.", (WORKING,)))


@command("accounts.spend_nonce")
def spend_nonce(shard: Shard, nonce: str) -> bool:
    """False if it was spent before."""
    if SPENT.get(shard, nonce.encode()) is not None:
        return False
    SPENT.put(shard, nonce.encode(), stamp_ms(shard).to_bytes(8))
    return True


@job(MEMORY_MS / 1000)
def expire_nonces(shard: Shard) -> None:
    for nonce, spent_ms in SPENT.under(shard):
        if int.from_bytes(spent_ms) < aged_ms(shard) - MEMORY_MS:
            SPENT.delete(shard, nonce)
        shard.pause()
