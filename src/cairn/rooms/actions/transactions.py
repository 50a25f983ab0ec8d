"""Which event each client transaction made, so that a retry makes no second one."""

from functools import partial
from hashlib import blake2b

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.ages import aged_ms, stamp_ms
from cairn.cluster.shard.budget_classes import FLOOR
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of_texts

HOUR_MS = 3_600_000
KEPT_HOURS = 24
FINGERPRINT_BYTES = 12
_HOUR_BYTES = 3


def _is_expired(oldest_hour: int, key: bytes, value: bytes) -> bool:
    return int.from_bytes(value[:_HOUR_BYTES]) < oldest_hour


TRANSACTIONS = SealedTable(
    190,
    "client transactions",
    Retention(Keep.EXPIRES, "At least a day, and at most a day and a half.", (FLOOR,)),
    is_filtered=True,
    dead_rows=lambda shard: partial(_is_expired, aged_ms(shard) // HOUR_MS - KEPT_HOURS),
)
LAST_SWEEP = Records(
    134, "client transactions, last sweep", int, Retention(Keep.FLOOR, "One row a shard.")
)
"""Stored, because a shard may never stay with one owner for as long as the rest between two."""


def fingerprint(*scope: str) -> bytes:
    return blake2b(key_of_texts(*scope), digest_size=FINGERPRINT_BYTES).digest()


def event_made_by(shard: Shard, transaction: bytes) -> str | None:
    value = TRANSACTIONS.get(shard, transaction)
    return None if value is None else value[_HOUR_BYTES:].decode()


def remember(shard: Shard, transaction: bytes, event_id: str) -> None:
    hour = (stamp_ms(shard) // HOUR_MS).to_bytes(_HOUR_BYTES)
    TRANSACTIONS.put(shard, transaction, hour + event_id.encode())


@job(HOUR_MS / 1000)
def expire_transactions(shard: Shard) -> None:
    last_ms = LAST_SWEEP.get(shard)
    if last_ms is None:
        if TRANSACTIONS.scan(shard, b"", None, 1):
            LAST_SWEEP.put(shard, value=aged_ms(shard))
    elif abs(aged_ms(shard) - last_ms) > KEPT_HOURS * HOUR_MS // 3:
        TRANSACTIONS.sweep(shard)
        LAST_SWEEP.put(shard, value=aged_ms(shard))
