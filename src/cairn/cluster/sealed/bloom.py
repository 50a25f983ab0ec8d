"""A Bloom filter, so that looking for an absent key almost never reads a block."""

from collections.abc import Iterable, Sequence
from typing import TypeVar

import numpy as np
from xxhash import xxh3_64_intdigest as hash_key

__all__ = ["PASSES_ALL", "build_filter", "hash_key", "may_contain", "sift"]

T = TypeVar("T")

_PROBES = range(8)
PASSES_ALL = b"\xff"


def build_filter(keys: Sequence[bytes], bits_per_key: int) -> bytes:
    size = 8 * (len(keys) * bits_per_key // 8 + 8)
    hashes = np.fromiter(map(hash_key, keys), np.uint64, len(keys))
    first, stride = hashes & np.uint64(0xFFFFFFFF), hashes >> np.uint64(32)
    bits = np.zeros(size, np.bool_)
    for probe in _PROBES:
        bits[(first + np.uint64(probe) * stride) % np.uint64(size)] = True
    return np.packbits(bits, bitorder="little").tobytes()


def may_contain(bits: bytes, key_hash: int) -> bool:
    size, place, stride = 8 * len(bits), key_hash & 0xFFFFFFFF, key_hash >> 32
    for _ in _PROBES:
        bit = place % size
        if not bits[bit >> 3] >> (bit & 7) & 1:
            return False
        place += stride
    return True


def sift(filtered: Iterable[tuple[bytes, T]], key_hash: int) -> list[T]:
    """The items whose filters may contain a key."""
    return [item for bits, item in filtered if bits is PASSES_ALL or may_contain(bits, key_hash)]
