"""Dense encodings of a column of byte strings.

Strings of one width are cut into byte planes, and each plane is stored as a constant, as it is,
or compressed with or without differences. That suits counters, sorted hashes and packed records
alike, with no schema. Strings of mixed widths are grouped by width, or else just compressed.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

MAX_DECODED_BYTES = 64 << 20
MAX_ROWS = 1 << 16
MAX_PLANES = 128
MAX_WIDTHS = 12
LEAST_ROWS_FOR_PLANES = 16

_RAW, _COMPRESSED, _CONSTANT, _DIFFERENCES = (bytes([tag]) for tag in range(4))
_PLANES, _BY_WIDTH, _JOINED = range(3)

_FRAMING = zstandard.FORMAT_ZSTD1_MAGICLESS
_decompressor = zstandard.ZstdDecompressor(format=_FRAMING)
_QUICK, _THOROUGH = (
    zstandard.ZstdCompressor(
        compression_params=zstandard.ZstdCompressionParameters(
            compression_level=level, format=_FRAMING, write_content_size=True
        )
    )
    for level in (3, 9)
)
_decode_column = msgspec.msgpack.Decoder(tuple[int, list[bytes]]).decode


class CorruptBlock(Exception):
    """Bytes that no encoder of this version wrote."""


@contextmanager
def decoding() -> Iterator[None]:
    """Turn whatever malformed bytes cause into one error."""
    try:
        yield
    except (
        ArithmeticError,
        AttributeError,
        LookupError,
        RecursionError,
        StopIteration,
        TypeError,
        ValueError,
        msgspec.MsgspecError,
        zstandard.ZstdError,
    ) as error:
        raise CorruptBlock(repr(error)) from error


def squeeze(data: bytes, compressor: zstandard.ZstdCompressor = _THOROUGH) -> bytes:
    """Compress, unless that would make it longer."""
    packed = compressor.compress(data)
    return _COMPRESSED + packed if len(packed) < len(data) else _RAW + data


def unsqueeze(data: bytes) -> bytes:
    tag, body = data[:1], data[1:]
    if tag == _RAW:
        return body
    size = zstandard.get_frame_parameters(body, format=_FRAMING).content_size
    if tag != _COMPRESSED or size > MAX_DECODED_BYTES:
        raise ValueError("Unknown or oversized compression")
    reader = _decompressor.stream_reader(body)
    return reader.read(size)


def encode_numbers(numbers: Sequence[int]) -> list[bytes]:
    """Integers from 0 to 2**64 - 1, as the planes that are not all zero."""
    width = (max(numbers, default=0).bit_length() + 7) // 8
    matrix = np.array(numbers, ">u8").view(np.uint8).reshape(-1, 8)
    return _encode_planes(matrix[:, 8 - width :])


def decode_numbers(planes: Sequence[bytes], count: int) -> list[int]:
    matrix = np.zeros((_checked_count(count), 8), np.uint8)
    matrix[:, 8 - len(planes) :] = _decode_planes(planes, count)
    numbers: list[int] = matrix.view(">u8").ravel().tolist()
    return numbers


def encode_column(strings: Sequence[bytes]) -> bytes:
    lengths = list(map(len, strings))
    widths = sorted(set(lengths))
    choices: list[tuple[int, list[bytes]]] = []
    suits_planes = len(strings) >= LEAST_ROWS_FOR_PLANES * len(widths) > 0
    if suits_planes and len(widths) == 1 and widths[0] <= MAX_PLANES:
        choices.append((_PLANES, _encode_planes(_matrix(strings))))
    stored_lengths = msgspec.msgpack.encode(encode_numbers(lengths))
    if suits_planes and 1 < len(widths) <= MAX_WIDTHS and widths[-1] <= MAX_PLANES:
        groups = [encode_column([s for s in strings if len(s) == width]) for width in widths]
        choices.append((_BY_WIDTH, [stored_lengths, *groups]))
    compressor = _QUICK if choices else _THOROUGH
    choices.append((_JOINED, [stored_lengths, squeeze(b"".join(strings), compressor)]))
    return min(map(msgspec.msgpack.encode, choices), key=len)


def decode_column(data: bytes, count: int) -> list[bytes]:
    form, pieces = _decode_column(data)
    if form == _PLANES:
        if not pieces:
            return [b""] * _checked_count(count)
        strings: list[bytes] = _decode_planes(pieces, count).view(f"V{len(pieces)}")[:, 0].tolist()
        return strings
    lengths = decode_numbers(msgspec.msgpack.decode(pieces[0], type=list[bytes]), count)
    if form == _BY_WIDTH:
        groups = {
            width: iter(decode_column(piece, lengths.count(width)))
            for width, piece in zip(sorted(set(lengths)), pieces[1:], strict=True)
        }
        return [next(groups[width]) for width in lengths]
    joined = unsqueeze(pieces[1])
    if form != _JOINED or len(joined) != sum(lengths):
        raise ValueError("Unknown form of column, or wrong lengths")
    return [joined[start:end] for start, end in pairwise(accumulate(lengths, initial=0))]


def _matrix(strings: Sequence[bytes]) -> NDArray[np.uint8]:
    return np.frombuffer(b"".join(strings), np.uint8).reshape(len(strings), len(strings[0]))


def _encode_planes(matrix: NDArray[Any]) -> list[bytes]:
    planes = np.ascontiguousarray(matrix.T)
    differences = planes.copy()
    differences[:, 1:] -= planes[:, :-1]
    varies = np.count_nonzero(differences[:, 1:], axis=1)
    return [
        min(squeeze(plane.tobytes(), _QUICK), _DIFFERENCES + squeeze(d.tobytes(), _QUICK), key=len)
        if is_varied
        else _CONSTANT + plane[:1].tobytes()
        for plane, d, is_varied in zip(planes, differences, varies, strict=True)
    ]


def _decode_planes(planes: Sequence[bytes], count: int) -> NDArray[np.uint8]:
    if len(planes) > MAX_PLANES:
        raise ValueError("Too many planes")
    matrix = np.empty((_checked_count(count), len(planes)), np.uint8)
    for number, plane in enumerate(planes):
        if plane[:1] == _CONSTANT:
            matrix[:, number] = plane[1]
        elif plane[:1] == _DIFFERENCES:
            differences = np.frombuffer(unsqueeze(plane[1:]), np.uint8)
            matrix[:, number] = differences.cumsum(dtype=np.uint8)
        else:
            matrix[:, number] = np.frombuffer(unsqueeze(plane), np.uint8)
    return matrix


def _checked_count(count: int) -> int:
    if not 0 <= count <= MAX_ROWS:
        raise ValueError("Too many rows")
    return count
