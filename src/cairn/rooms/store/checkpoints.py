"""A room's chain of checkpoints."""

from collections.abc import Iterator
from hashlib import sha256
from typing import Protocol

import msgspec
from msgspec.structs import replace

from cairn.cluster.restores import last_restore
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.signing import encode_base64
from cairn.rooms.model import Checkpoint, Compacted, Unknown
from cairn.rooms.store.event_store import EventStore, MissingEventError
from cairn.rooms.store.head import Head
from cairn.rooms.store.schema import CHECKPOINTS
from cairn.storage.engine import prefix_end

_decode = msgspec.msgpack.Decoder(Checkpoint).decode


class _Room(Protocol):
    shard: Shard
    room_id: str
    prefix: bytes
    head: Head
    events: EventStore


def hash_of(checkpoint: Checkpoint) -> str:
    return encode_base64(sha256(encode_canonical(checkpoint.body())).digest())


def link(room: _Room, checkpoint: Checkpoint) -> Checkpoint:
    """Give it the next place in the chain.

    After a restore, numbers jump past any that the lost future can have signed.
    """
    last, restore = latest(room), last_restore(room.shard)
    number = last.number + 1 if last else 1
    linked = replace(checkpoint, number=number, previous=hash_of(last) if last else None)
    if restore is not None and number <= restore.restored_ms:
        return replace(linked, number=restore.restored_ms, restore=restore)
    return linked


def follows(checkpoint: Checkpoint, last: Checkpoint | None) -> bool:
    number, digest = (last.number, hash_of(last)) if last else (0, None)
    expected = checkpoint.restore.restored_ms if checkpoint.restore else number + 1
    return number < checkpoint.number == expected and checkpoint.previous == digest


def append(room: _Room, checkpoint: Checkpoint) -> None:
    """The caller saves the head."""
    CHECKPOINTS.put(room.shard, room.events.key(checkpoint.cut), msgspec.msgpack.encode(checkpoint))
    room.head.checkpoints += 1
    room.head.cut = checkpoint.cut


def latest(room: _Room) -> Checkpoint | None:
    return covering(room, room.head.cut) if room.head.cut else None


def covering(room: _Room, number: int) -> Checkpoint:
    """The first checkpoint whose cut is at or past an event."""
    rows = CHECKPOINTS.scan(room.shard, room.events.key(number), prefix_end(room.prefix), 1)
    if not rows:
        raise MissingEventError(f"{room.room_id} lacks event {number}, and no cut explains it")
    return _decode(rows[0][1])


def for_reader(room: _Room, checkpoint: Checkpoint, last_readable: int) -> Checkpoint:
    """For one who left at that event. A later cut would tell them what the room did afterwards."""
    if checkpoint.cut <= last_readable:
        return checkpoint
    first = covering(room, last_readable)
    return first if first.cut == last_readable else replace(first, is_withheld=True)


def absent_for_reader(
    room: _Room, absent: Compacted | Unknown, last_readable: int
) -> Compacted | Unknown:
    if absent.checkpoint is None or absent.checkpoint.cut <= last_readable:
        return absent
    if isinstance(absent, Compacted):
        return replace(absent, checkpoint=replace(absent.checkpoint, is_withheld=True))
    return replace(absent, checkpoint=for_reader(room, absent.checkpoint, last_readable))


def chain(room: _Room) -> Iterator[Checkpoint]:
    return (_decode(row) for _, row in CHECKPOINTS.under(room.shard, room.prefix))
