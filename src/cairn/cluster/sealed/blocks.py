"""Blocks: the unit in which sealed rows are encoded, read and cached."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

import msgspec

from cairn.cluster.sealed.columns import decode_column, decoding, encode_column

FORMAT_VERSION = 1
_ROW_OVERHEAD_BYTES = 100
"""What Python spends on a row's two objects, for the cache's accounts."""

Decode = Callable[[bytes, int], list[bytes]]
"""From a block's encoded values and their count."""
Entry = tuple[bytes, bytes | None]
"""A key and its value, or None if the row was deleted."""


class Codec(Protocol):
    """How a table stores the values of a block. It is part of the table's stored format.

    It is pickled for the packing process. A block is full at either of the two limits.
    """

    @property
    def block_rows(self) -> int: ...

    @property
    def block_bytes(self) -> int: ...

    def encode(self, values: Sequence[bytes]) -> bytes: ...

    def decode(self, data: bytes, count: int) -> list[bytes]: ...


@dataclass(frozen=True, slots=True)
class ColumnCodec:
    """For any values, and densest for big-endian records of one width."""

    block_rows: int = 1024
    block_bytes: int = 128 << 10

    def encode(self, values: Sequence[bytes]) -> bytes:
        return encode_column(values)

    def decode(self, data: bytes, count: int) -> list[bytes]:
        return decode_column(data, count)


COLUMNS = ColumnCodec()


class _Stored(msgspec.Struct, array_like=True):
    version: int
    count: int
    is_dense: bool
    """Whether the block is full enough that a merge may copy it as it is."""
    keys: bytes
    deleted: list[int]
    values: bytes


def encode_block(entries: Sequence[Entry], codec: Codec) -> bytes:
    values = [value for _, value in entries if value is not None]
    is_dense = 2 * len(values) > codec.block_rows or 2 * sum(map(len, values)) > codec.block_bytes
    keys = encode_column([key for key, _ in entries])
    deleted = [number for number, (_, value) in enumerate(entries) if value is None]
    stored = _Stored(FORMAT_VERSION, len(entries), is_dense, keys, deleted, codec.encode(values))
    return msgspec.msgpack.encode(stored)


class Block:
    """Keys are decoded at once, and values when they are first wanted. Raises `CorruptBlock`."""

    def __init__(self, data: bytes, codec: Codec, abridge: Decode | None = None) -> None:
        self.data = data
        self._decode = abridge or codec.decode
        with decoding():
            self._stored = stored = msgspec.msgpack.decode(data, type=_Stored)
            if stored.version != FORMAT_VERSION:
                raise ValueError(f"Unknown block format {stored.version}")
            self.keys = decode_column(stored.keys, stored.count)
        self.is_worth_copying = stored.is_dense and not stored.deleted

    @cached_property
    def values(self) -> list[bytes | None]:
        stored = self._stored
        with decoding():
            values: list[bytes | None] = list(
                self._decode(stored.values, stored.count - len(stored.deleted))
            )
            for number in stored.deleted:
                values.insert(number, None)
            if len(values) != len(self.keys):
                raise ValueError("Keys and values differ in number")
        return values

    def memory_bytes(self) -> int:
        contents = sum(map(len, self.keys)) + sum(map(len, filter(None, self.values)))
        return contents + _ROW_OVERHEAD_BYTES * len(self.keys) + 2 * len(self.data)


def decode_block(data: bytes, codec: Codec, abridge: Decode | None = None) -> Block:
    """Values and all."""
    block = Block(data, codec, abridge)
    _ = block.values
    return block
