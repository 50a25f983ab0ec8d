"""Reed-Solomon coding, a column of a stripe at a time.

Byte `i` of each parity fragment depends only on byte `i` of each data fragment, so any range of a
fragment can be rebuilt from the same range of others. A Cauchy parity row does not depend on how
many rows there are, so a stripe can gain fragments when the cluster grows.
"""

from collections.abc import Collection, Mapping
from functools import lru_cache
from typing import Any

from pyeclib.ec_iface import ECDriver

from cairn.storage.vault.fragment import Stripe

COLUMN_BYTES = 64 << 10
"""The library holds the interpreter's lock, so it gets a millisecond's work at most."""

_HEADER_BYTES = 80
"""The library's own header, which is not stored: it follows from the sizes alone."""


def encode(data: bytes, stripe: Stripe, indexes: Collection[int]) -> dict[int, bytes]:
    """The payloads of the fragments with these indexes."""
    needed, length = stripe.needed, stripe.fragment_bytes
    slices = [data[i * length : (i + 1) * length].ljust(length, b"\0") for i in range(needed)]
    parity: dict[int, list[bytes]] = {index: [] for index in indexes if index >= needed}
    for start in range(0, length if parity else 0, COLUMN_BYTES):
        column = b"".join(each[start : start + COLUMN_BYTES] for each in slices)
        coded = _driver(needed, max(parity) + 1).encode(column)
        for index, parts in parity.items():
            parts.append(coded[index][_HEADER_BYTES:])
    return {i: slices[i] if i < needed else b"".join(parity[i]) for i in indexes}


def decode(pieces: Mapping[int, bytes], needed: int, wanted: Collection[int]) -> dict[int, bytes]:
    """A range of some data fragments, given the same range of any `needed` fragments."""
    indexes = sorted(pieces)[:needed]
    width, length = max(indexes[-1], needed) + 1, len(pieces[indexes[0]])
    rebuilt: dict[int, list[bytes]] = {index: [] for index in wanted if index not in pieces}
    for start in range(0, length, COLUMN_BYTES):
        size = min(COLUMN_BYTES, length - start)
        headers = _headers(needed, width, size)
        column = _driver(needed, width).decode(
            [headers[index] + pieces[index][start : start + size] for index in indexes]
        )
        for index, parts in rebuilt.items():
            parts.append(column[index * size : (index + 1) * size])
    return {i: pieces[i] if i in pieces else b"".join(rebuilt[i]) for i in wanted}


@lru_cache(maxsize=256)
def _driver(needed: int, width: int) -> Any:
    # The library's Vandermonde code cannot recover from every pattern of five losses.
    return ECDriver(k=needed, m=width - needed, ec_type="isa_l_rs_cauchy")


@lru_cache(maxsize=64)
def _headers(needed: int, width: int, size: int) -> list[bytes]:
    return [each[:_HEADER_BYTES] for each in _driver(needed, width).encode(bytes(needed * size))]
