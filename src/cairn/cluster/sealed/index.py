"""The index at the end of a part's blob: which keys lie in which block."""

from bisect import bisect_left, bisect_right

import msgspec

from cairn.cluster.sealed.columns import decoding, squeeze, unsqueeze

FORMAT_VERSION = 1
_EXTENT_OVERHEAD_BYTES = 160


class Index(msgspec.Struct, array_like=True):
    """An extent is a stretch of keys within one block. No key lies between two extents."""

    offsets: list[int]
    """Where each block starts, and then where the last one ends."""
    firsts: list[bytes]
    lasts: list[bytes]
    blocks: list[int]
    rows: list[int]
    """These four have an item for each extent, in order."""
    bloom: bytes

    def extent_of(self, key: bytes) -> int | None:
        extent = bisect_right(self.firsts, key) - 1
        return extent if extent >= 0 and key <= self.lasts[extent] else None

    def extents_in(self, start: bytes, end: bytes | None) -> range:
        stop = len(self.firsts) if end is None else bisect_left(self.firsts, end)
        return range(bisect_left(self.lasts, start), stop)

    def memory_bytes(self) -> int:
        keys = 2 * sum(map(len, self.firsts))
        return len(self.bloom) + keys + _EXTENT_OVERHEAD_BYTES * len(self.firsts)


def encode_index(index: Index) -> bytes:
    return bytes([FORMAT_VERSION]) + squeeze(msgspec.msgpack.encode(index))


def decode_index(data: bytes) -> Index:
    with decoding():
        if data[0] != FORMAT_VERSION:
            raise ValueError(f"Unknown index format {data[0]}")
        return msgspec.msgpack.decode(unsqueeze(data[1:]), type=Index)
