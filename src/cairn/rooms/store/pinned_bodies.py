"""Where the bodies that stay behind a cut are stored.

A few lie in the engine. There a byte costs several, so more are packed like any messages, and the
engine has only an empty row for each.
"""

from cairn.cluster.shard.shard import Shard
from cairn.rooms.store.schema import PACKED_PINS, PINNED


def get(shard: Shard, key: bytes) -> bytes | None:
    body = PINNED.get(shard, key)
    return PACKED_PINS.get(shard, key) if body == b"" else body


def put(shard: Shard, key: bytes, body: bytes, is_packed: bool = False) -> None:
    """The old bytes leave the disk. One that was packed stays so."""
    if PINNED.get(shard, key) == b"":
        PACKED_PINS.overwrite(shard, key, body)
    elif is_packed:
        PACKED_PINS.put(shard, key, body)
        PINNED.put(shard, key, b"")
    else:
        PINNED.put(shard, key, body)


def delete(shard: Shard, key: bytes) -> None:
    if PINNED.get(shard, key) == b"":
        PACKED_PINS.drop(shard, key, key + b"\0")
    PINNED.delete(shard, key)
