"""Which event each client transaction made, so that a retry makes no second one."""

from functools import partial
from hashlib import blake2b

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Retention, key_of_texts

HOUR_MS = 3_600_000
KEPT_HOURS = 24
FINGERPRINT_BYTES = 12
_HOUR_BYTES = 3


def _is_expired(oldest_hour: int, key: bytes, value: bytes) -> bool:
    return int.from_bytes(value[:_HOUR_BYTES]) < oldest_hour


TRANSACTIONS = SealedTable(
    190,
    "client transactions",
    Retention(Keep.EXPIRES, "At least a day, and at most a day and a half."),
    is_filtered=True,
    dead_rows=lambda shard: partial(_is_expired, now_ms() // HOUR_MS - KEPT_HOURS),
)


class _Sweeps:
    def __init__(self, shard: Shard) -> None:
        self.last_ms = now_ms()


def fingerprint(*scope: str) -> bytes:
    return blake2b(key_of_texts(*scope), digest_size=FINGERPRINT_BYTES).digest()


def event_made_by(shard: Shard, transaction: bytes) -> str | None:
    value = TRANSACTIONS.get(shard, transaction)
    return None if value is None else value[_HOUR_BYTES:].decode()


def remember(shard: Shard, transaction: bytes, event_id: str) -> None:
    hour = (now_ms() // HOUR_MS).to_bytes(_HOUR_BYTES)
    TRANSACTIONS.put(shard, transaction, hour + event_id.encode())


@job(600.0)
def expire_transactions(shard: Shard) -> None:
    sweeps = shard.local(_Sweeps)
    if now_ms() > sweeps.last_ms + KEPT_HOURS * HOUR_MS // 3:
        TRANSACTIONS.sweep(shard)
        sweeps.last_ms = now_ms()
