"""A fragment as a file: a header, a checksum for each block of the payload, and the payload.

The file's name repeats the header, so that listing a directory is a full inventory.
"""

import os
import re
import struct

from msgspec.structs import astuple
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from cairn.storage.vault.fragment import NAME_PART, Fragment, Stripe

FORMAT_VERSION = 1
BLOCK_BYTES = 16 << 10
_CHECKSUM_BYTES = 8
_HEADER = struct.Struct(">4sBIHQQH")
_POSITIVE = "[1-9a-f][0-9a-f]*"
"""With a leading zero, a name would stand for a fragment whose file has another."""
match_file_name = re.compile(
    rf"({NAME_PART.pattern})\.{FORMAT_VERSION:x}\.(0|{_POSITIVE})\.({_POSITIVE})"
    + rf"\.(0|{_POSITIVE})" * 3
).fullmatch
"""Its first group is the leaf."""


class Damaged(Exception):
    """A file does not hold the fragment that its name promises."""


def file_name(leaf: str, fragment: Fragment) -> str:
    numbers = (FORMAT_VERSION, *astuple(fragment.stripe), fragment.index)
    return ".".join([leaf, *(f"{number:x}" for number in numbers)])


def parse_file_name(text: str) -> tuple[str, Fragment] | None:
    """The leaf and the fragment, or None for a file that this version did not write."""
    if (match := match_file_name(text)) is None:
        return None
    leaf, generation, needed, size, checksum, index = match.groups()
    stripe = Stripe(int(generation, 16), int(needed, 16), int(size, 16), int(checksum, 16))
    return leaf, Fragment(stripe, int(index, 16))


def file_bytes(payload_bytes: int) -> int:
    return _HEADER.size + _CHECKSUM_BYTES * -(-payload_bytes // BLOCK_BYTES) + payload_bytes


def preamble(name: str, fragment: Fragment, payload: bytes) -> bytes:
    """Everything that comes before the payload."""
    header = _header(fragment)
    return header + _checksums(name, header, 0, payload)


def read_range(descriptor: int, name: str, fragment: Fragment, start: int, end: int) -> bytes:
    """Read and check only the blocks that the range touches."""
    try:
        length, header = fragment.stripe.fragment_bytes, _header(fragment)
    except struct.error:  # Its name has a number that no header can hold.
        raise Damaged(name) from None
    first, stop = start // BLOCK_BYTES, -(-end // BLOCK_BYTES)
    offset = first * BLOCK_BYTES
    size = min(stop * BLOCK_BYTES, length) - offset
    blocks = os.pread(descriptor, size, file_bytes(length) - length + offset)
    stored = os.pread(descriptor, _HEADER.size + stop * _CHECKSUM_BYTES, 0)
    if (
        len(blocks) != size
        or not stored.startswith(header)
        or stored[_HEADER.size + first * _CHECKSUM_BYTES :]
        != _checksums(name, header, first, blocks)
    ):
        raise Damaged(name)
    return blocks[start - offset : end - offset]


def _header(fragment: Fragment) -> bytes:
    return _HEADER.pack(b"CRNF", FORMAT_VERSION, *astuple(fragment.stripe), fragment.index)


def _checksums(name: str, header: bytes, first_block: int, blocks: bytes) -> bytes:
    """Seeded by name and place, so that good bytes in the wrong place fail too."""
    seed = (xxh3_64_intdigest(name.encode() + header) >> 1) + first_block
    view = memoryview(blocks)
    return b"".join(
        xxh3_64_digest(view[start : start + BLOCK_BYTES], seed + number)
        for number, start in enumerate(range(0, len(blocks), BLOCK_BYTES))
    )
