"""A table that keeps the newest update of each subject in a room, in the order of their arrival."""

from collections.abc import Iterator
from typing import Generic, TypeVar

import msgspec

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Retention, Table
from cairn.rooms.room import Room
from cairn.rooms.views.updates import DeviceChange, Receipt, publish_passing
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

T = TypeVar("T", Receipt, DeviceChange)

MARKS = MemoryClass("newest positions of rooms", 16 * MIB)

_ROW, _INDEX, _TRIMMED = b"\0", b"\1", b"\2"
_encode = msgspec.msgpack.Encoder().encode


class _Marks:
    def __init__(self, shard: Shard) -> None:
        self.newest: Cache[bytes, int] = Cache(MARKS, lambda key, _: 70 + len(key))
        """By table and room, a position past which there is no row. A quiet room needs no scan."""


class Latest(Generic[T]):
    """Rows go by room and position. An index beside them finds the row that a subject replaces."""

    def __init__(self, number: int, name: str, kind: type[T], retention: Retention) -> None:
        self.table = Table(number, name, retention)
        self._decode: msgspec.msgpack.Decoder[T] = msgspec.msgpack.Decoder(kind)

    def get(self, room: Room, subject: bytes) -> T | None:
        position = self.table.get(room.shard, room.prefix + _INDEX + subject)
        return None if position is None else self._at(room, position)

    def publish(self, room: Room, subject: bytes, update: T) -> None:
        self.put(room, subject, update)
        publish_passing(room.shard, room.room_id, update)

    def put(self, room: Room, subject: bytes, update: T) -> None:
        shard, position = room.shard, update.position.to_bytes(8)
        if (old := self.table.get(shard, room.prefix + _INDEX + subject)) is not None:
            self.table.delete(shard, room.prefix + _ROW + old)
        self.table.put(shard, room.prefix + _INDEX + subject, position)
        self.table.put(shard, room.prefix + _ROW + position, _encode(update))
        shard.local(_Marks).newest[self.table.prefix + room.prefix] = shard.position

    def delete(self, room: Room, subject: bytes) -> None:
        if (old := self.table.get(room.shard, room.prefix + _INDEX + subject)) is not None:
            self.table.delete(room.shard, room.prefix + _ROW + old)
            self.table.delete(room.shard, room.prefix + _INDEX + subject)

    def newest(self, room: Room, since: int, through: int, limit: int) -> list[T]:
        """The last `limit` updates in a stretch of positions, oldest first."""
        if self._is_quiet(room, since):
            return []
        start, end = (room.prefix + _ROW + (at + 1).to_bytes(8) for at in (since, through))
        rows = self.table.scan(room.shard, start, end, limit, reverse=True)
        return [self._decode.decode(value) for _, value in reversed(rows)]

    def after(self, room: Room, since: int) -> Iterator[T]:
        """Read lazily, oldest first."""
        if self._is_quiet(room, since):
            return
        stem = room.prefix + _ROW
        for _, value in self.table.under(room.shard, stem, stem + (since + 1).to_bytes(8)):
            yield self._decode.decode(value)

    def about(self, room: Room, subject_prefix: bytes) -> list[T]:
        if self._is_quiet(room, 0):
            return []
        rows = self.table.under(room.shard, room.prefix + _INDEX + subject_prefix)
        return [update for _, position in rows if (update := self._at(room, position))]

    def trimmed_to(self, room: Room) -> int:
        """The position up to which the table's owner has deleted what it does not keep."""
        return int.from_bytes(self.table.get(room.shard, room.prefix + _TRIMMED) or b"")

    def note_trimmed(self, room: Room, position: int) -> None:
        self.table.put(room.shard, room.prefix + _TRIMMED, position.to_bytes(8))

    def _is_quiet(self, room: Room, since: int) -> bool:
        marks, key = room.shard.local(_Marks).newest, self.table.prefix + room.prefix
        if (newest := marks.get(key)) is None:
            start, end = room.prefix + _ROW, room.prefix + _INDEX
            last = self.table.scan(room.shard, start, end, 1, reverse=True)
            newest = marks[key] = int.from_bytes(last[0][0][len(start) :]) if last else 0
        return newest <= since

    def _at(self, room: Room, position: bytes) -> T | None:
        value = self.table.get(room.shard, room.prefix + _ROW + position)
        return None if value is None else self._decode.decode(value)
