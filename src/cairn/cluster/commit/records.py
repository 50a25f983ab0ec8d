"""The engine-neutral forms of a shard's writes.

A record is a version byte and a Zstandard frame around a MessagePack map from key to value, with
nil for a deletion. A snapshot blob is a record. A segment is a version byte and a MessagePack
list of consecutive records.
"""

import asyncio
from functools import partial
from itertools import chain

import msgspec
import zstandard

from cairn.cluster.shard.overlay import Writes
from cairn.storage.engine import Row
from cairn.storage.errors import UnknownFormat

FORMAT_VERSION = 1
_VERSION = bytes([FORMAT_VERSION])
_MAX_RATIO = (128 << 10) // 4
"""Zstandard takes at least 4 bytes for a block, which holds at most 128 KiB."""
_MAP_32, _ARRAY_HEADER_BYTES = b"\xdf", {0xDC: 3, 0xDD: 5}
_compressor = partial(zstandard.ZstdCompressor, level=1, write_checksum=True)
_compress = _compressor().compress
_decompress = zstandard.ZstdDecompressor().decompress
_decode_writes = msgspec.msgpack.Decoder(Writes).decode
_decode_records = msgspec.msgpack.Decoder(list[bytes]).decode


def encode_record(writes: Writes) -> bytes:
    return _VERSION + _compress(msgspec.msgpack.encode(writes))


class LargeRecord:
    """Encoded a page at a time and compressed on a thread, so that no step is long."""

    def __init__(self) -> None:
        self.size = 0
        self._count = 0
        self._pieces: list[bytes] = []

    def add(self, rows: list[Row]) -> None:
        """A map is a header, and then its keys and values in turn, as in an array of them."""
        piece = msgspec.msgpack.encode(list(chain.from_iterable(rows)))
        self._pieces.append(piece[_ARRAY_HEADER_BYTES.get(piece[0], 1) :])
        self._count += len(rows)
        self.size += len(piece)

    async def finish(self) -> bytes:
        packed = b"".join([_MAP_32, self._count.to_bytes(4), *self._pieces])
        return _VERSION + await asyncio.to_thread(_compressor().compress, packed)


def decode_record(record: bytes) -> Writes:
    frame = _payload(record)
    try:
        # The library allocates whatever size the frame's header claims.
        if zstandard.frame_content_size(frame) > len(frame) * _MAX_RATIO:
            raise ValueError("A record is damaged: its size cannot be right")
        return _decode_writes(_decompress(frame))
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise ValueError(f"A record is damaged: {error}") from error


def encode_segment(records: list[bytes]) -> bytes:
    return _VERSION + msgspec.msgpack.encode(records)


def decode_segment(segment: bytes) -> list[bytes]:
    return _decode_records(_payload(segment))


def _payload(data: bytes) -> memoryview:
    if data[:1] != _VERSION:
        raise UnknownFormat("A record", int.from_bytes(data[:1]), FORMAT_VERSION)
    return memoryview(data)[1:]
