"""One-time and fallback keys. A one-time key is deleted by the commit that hands it out."""

from collections import Counter
from collections.abc import Callable

import msgspec
from xxhash import xxh3_64_digest

from cairn.accounts.imported_limits import limit_for
from cairn.accounts.purging import purge
from cairn.accounts.stream import announce
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.budget_classes import FLOOR
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError, invalid_param, too_large
from cairn.protocol.signing import signed_bytes

DEVICES_IN_STEP = 50
MAX_KEYS = 1000
MAX_ALGORITHMS = 8
REMEMBERED_CLAIMS = 200
UNSIGNED_DIGESTS_LEVEL = 8
"""Below this level, the digest of a claimed key covers its signatures."""
USUAL_ALGORITHM = "signed_curve25519"

Keys = dict[str, bytes]
"""JSON by `algorithm:name`."""


class Fallback(msgspec.Struct, array_like=True):
    key_id: str
    key: bytes
    is_used: bool = False


class Stock(msgspec.Struct, array_like=True):
    """What every sync reports, in one row."""

    counts: dict[str, int] = {}
    fallbacks: dict[str, Fallback] = {}
    restored_ms: int = 0
    """The shard's last restore when these keys were uploaded."""

    def reported_counts(self) -> dict[str, int]:
        """Some clients take a missing count for "unchanged", so zero is spelled out."""
        return {USUAL_ALGORITHM: 0} | self.counts

    def unused_fallbacks(self) -> list[str]:
        return [algorithm for algorithm, key in self.fallbacks.items() if not key.is_used]


_RETENTION = Retention(Keep.FLOOR, f"Until claimed or logout, at most {MAX_KEYS} a device.")
STOCKS = Records(98, "one-time key counts", Stock, Retention(Keep.FLOOR, "A row a device."))
KEYS = Records(99, "one-time keys", tuple[str, bytes], _RETENTION)
"""By user, device, algorithm and order of upload. Clients discard their oldest keys first."""
CLAIMED = Records(
    100,
    "claimed one-time keys",
    list[bytes],
    Retention(Keep.EXPIRES, f"Digests of a device's last {REMEMBERED_CLAIMS}.", (FLOOR,)),
)
"""A client that missed our reply uploads its keys again. Claimed ones must not come back."""

ON_CLAIM: list[Callable[[Shard, str, str], None]] = []
"""Given the user and the device whose stock has shrunk. They must not pause."""


def stock_of(shard: Shard, user_id: str, device_id: str) -> Stock:
    """Keys from before a restore do not count, as any of them may have been handed out since."""
    stock, restored_ms = STOCKS.get(shard, user_id, device_id) or Stock(), unused_from(shard)
    if stock.restored_ms == restored_ms:
        return stock
    used = {name: Fallback(each.key_id, each.key, True) for name, each in stock.fallbacks.items()}
    return Stock({}, used, restored_ms)


def add_keys(shard: Shard, user_id: str, device_id: str, one_time: Keys, fallback: Keys) -> Stock:
    """Store new keys, or refuse them all."""
    stock = stock_of(shard, user_id, device_id)
    if stock.restored_ms and not any(stock.counts.values()):
        _discard_all(shard, user_id, device_id)
    fresh = _unseen(shard, user_id, device_id, one_time) if one_time else {}
    if not fresh and not fallback:
        return stock
    most_keys, most_algorithms = _limits(shard, user_id, device_id, stock)
    stock.counts = dict(Counter(stock.counts) + Counter(map(_algorithm_of, fresh)))
    for key_id, key in fallback.items():
        old = stock.fallbacks.get(_algorithm_of(key_id))
        if old is None or (old.key_id, _unsigned(old.key)) != (key_id, _unsigned(key)):
            stock.fallbacks[_algorithm_of(key_id)] = Fallback(key_id, key)
    if sum(stock.counts.values()) > most_keys:
        raise too_large(f"A device may hold at most {most_keys} one-time keys")
    if len(stock.counts.keys() | stock.fallbacks.keys()) > most_algorithms:
        raise too_large(f"A device may hold keys of at most {most_algorithms} algorithms")
    position = announce(shard, user_id, device_id)
    for index, row in enumerate(fresh.items()):
        KEYS.put(shard, user_id, device_id, _algorithm_of(row[0]), position, index, value=row)
    STOCKS.put(shard, user_id, device_id, value=stock)
    return stock


def _limits(shard: Shard, user_id: str, device_id: str, stock: Stock) -> tuple[int, int]:
    keys, algorithms = sum(stock.counts.values()), len(stock.counts.keys() | stock.fallbacks.keys())
    return (
        limit_for(shard, user_id, f"one-time keys {device_id}", MAX_KEYS, keys),
        limit_for(shard, user_id, f"algorithms {device_id}", MAX_ALGORITHMS, algorithms),
    )


@command("accounts.claim_keys", subject=None)
def claim_keys(shard: Shard, user_id: str, algorithms: dict[str, str]) -> dict[str, Keys]:
    """A key of the given algorithm for each device that has one.

    A failover wastes the keys that were taken before a pause, so few claims have any.
    """
    claimed = {}
    for number, (device_id, algorithm) in enumerate(algorithms.items()):
        if number and number % DEVICES_IN_STEP == 0:
            shard.pause()
        if key := _claim(shard, user_id, device_id, algorithm):
            claimed[device_id] = key
    return claimed


def forget_keys(shard: Shard, user_id: str, device_id: str) -> None:
    """It pauses, as an imported device may have any number."""
    STOCKS.delete(shard, user_id, device_id)
    purge(shard, KEYS, user_id, device_id)
    CLAIMED.delete(shard, user_id, device_id)


def _claim(shard: Shard, user_id: str, device_id: str, algorithm: str) -> Keys:
    stock = stock_of(shard, user_id, device_id)
    if stock.counts.get(algorithm):
        order, (key_id, key) = next(KEYS.under(shard, user_id, device_id, algorithm))
        KEYS.delete(shard, user_id, device_id, algorithm, *parts_of(order, int, int))
        stock.counts[algorithm] -= 1
        _note_claimed(shard, user_id, device_id, [(key_id, key)])
    elif fallback := stock.fallbacks.get(algorithm):
        key_id, key = fallback.key_id, fallback.key
        if fallback.is_used:
            return {key_id: key}
        fallback.is_used = True
    else:
        return {}
    STOCKS.put(shard, user_id, device_id, value=stock)
    announce(shard, user_id, device_id)
    for observer in ON_CLAIM:
        observer(shard, user_id, device_id)
    return {key_id: key}


def _discard_all(shard: Shard, user_id: str, device_id: str) -> None:
    if held := [row for _, row in KEYS.under(shard, user_id, device_id)]:
        KEYS.delete_under(shard, user_id, device_id)
        _note_claimed(shard, user_id, device_id, held)


def _note_claimed(
    shard: Shard, user_id: str, device_id: str, keys: list[tuple[str, bytes]]
) -> None:
    if level_of(shard) >= UNSIGNED_DIGESTS_LEVEL:
        keys = [(key_id, _unsigned(key)) for key_id, key in keys]
    claimed = (CLAIMED.get(shard, user_id, device_id) or []) + [_digest(*key) for key in keys]
    CLAIMED.put(shard, user_id, device_id, value=claimed[-REMEMBERED_CLAIMS:])


def _unseen(shard: Shard, user_id: str, device_id: str, keys: Keys) -> Keys:
    held = dict(row for _, row in KEYS.under(shard, user_id, device_id))
    claimed = set(CLAIMED.get(shard, user_id, device_id) or [])
    for key_id in keys.keys() & held.keys():
        if _unsigned(keys[key_id]) != _unsigned(held[key_id]):
            raise MatrixError(400, "M_UNKNOWN", f"One time key {key_id} already exists")
    return {
        key_id: key
        for key_id, key in keys.items()
        if key_id not in held
        and claimed.isdisjoint((_digest(key_id, key), _digest(key_id, _unsigned(key))))
    }


def _unsigned(key: bytes) -> bytes:
    """A client may sign the same key differently when it repeats an upload."""
    if not key.startswith(b"{"):
        return key
    return signed_bytes(decode_object(key))


def _digest(key_id: str, key: bytes) -> bytes:
    return xxh3_64_digest(key_id.encode() + key)


def _algorithm_of(key_id: str) -> str:
    algorithm, colon, _ = key_id.partition(":")
    if not colon:
        raise invalid_param(f"A key ID has the form algorithm:name, unlike {key_id!r}")
    return algorithm
