"""The engine-neutral forms of a shard's writes.

A record is a version byte and a Zstandard frame around a MessagePack map from key to value, with
nil for a deletion. A snapshot blob is a record. A segment is a version byte and a MessagePack
list of consecutive records.
"""

import msgspec
import zstandard

from cairn.cluster.directory import FORMAT_VERSION
from cairn.cluster.overlay import Writes

_VERSION = bytes([FORMAT_VERSION])
_compress = zstandard.ZstdCompressor(level=1, write_checksum=True).compress
_decompress = zstandard.ZstdDecompressor().decompress
_decode_writes = msgspec.msgpack.Decoder(Writes).decode
_decode_records = msgspec.msgpack.Decoder(list[bytes]).decode


def encode_record(writes: Writes) -> bytes:
    return _VERSION + _compress(msgspec.msgpack.encode(writes))


def decode_record(record: bytes) -> Writes:
    return _decode_writes(_decompress(_payload(record)))


def encode_segment(records: list[bytes]) -> bytes:
    return _VERSION + msgspec.msgpack.encode(records)


def decode_segment(segment: bytes) -> list[bytes]:
    return _decode_records(_payload(segment))


def _payload(data: bytes) -> memoryview:
    if data[:1] != _VERSION:
        raise ValueError(f"Stored data has format {data[:1].hex()}, which this release cannot read")
    return memoryview(data)[1:]
