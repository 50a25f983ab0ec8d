"""A lossless codec for rows of a room version, an event ID's length, the ID and canonical JSON.

It takes any bytes: what has another shape is merely compressed.
"""

import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

import msgspec
from xxhash import xxh3_64_intdigest

from cairn.cluster.sealed.columns import CorruptBlock, decoding
from cairn.rooms.packs.form import FORMAT_VERSION, Pack
from cairn.rooms.packs.packing import Packer
from cairn.rooms.packs.unpacking import Unpacker

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class EventCodec:
    block_rows: int = 256
    block_bytes: int = 384 << 10

    def encode(self, values: Sequence[bytes]) -> bytes:
        """Nothing is stored that has not been seen to unpack to the same bytes.

        That also proves each event's ID and form, so only a second attempt checks them one by one.
        """
        for is_trusted in (True, False):
            with suppress(CorruptBlock, TypeError, ValueError):
                data = _pack(values, partial(Packer.add, is_trusted=is_trusted))
                if self.decode(data, len(values)) == list(values):
                    return data
        logger.warning("A pack of events did not survive the round trip, and is stored whole")
        return _pack(values, Packer.add_whole)

    def decode(self, data: bytes, count: int) -> list[bytes]:
        with decoding():
            pack = msgspec.msgpack.decode(data, type=Pack)
            if pack.version != FORMAT_VERSION:
                raise ValueError(f"Unknown pack format {pack.version}")
            values = Unpacker(pack).values()
            if len(values) != count or _checksum(values) != pack.checksum:
                raise ValueError("The events do not match their checksum")
        return values


def _pack(values: Sequence[bytes], add: Callable[[Packer, bytes], None]) -> bytes:
    packer = Packer()
    for value in values:
        add(packer, value)
    return packer.finish(_checksum(values))


def _checksum(values: Sequence[bytes]) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode(values))
