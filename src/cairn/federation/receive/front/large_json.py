"""The canonical form of a JSON text that is too large to parse whole, in bounded memory.

Each array or object is cut at its own commas into runs that are small enough to parse.
"""

import asyncio
import heapq
from array import array
from collections.abc import Iterator
from io import BytesIO
from itertools import accumulate, groupby
from operator import itemgetter, xor

from cairn.protocol.canonical import decode_json, encode_canonical
from cairn.protocol.errors import bad_json

RUN_BYTES = 64 << 10
FIELDS_PER_STEP = 2000
_TOO_DEEP = "JSON is nested too deeply"


def _table(meanings: dict[bytes, int]) -> bytes:
    return bytes(sum(to for among, to in meanings.items() if byte in among) for byte in range(256))


_QUOTES, _COMMAS = _table({b'"': 255}), _table({b",": 255})
_BRACKETS = _table({b"[{": 1, b"]}": 255})


async def canonical_of_large(text: bytes) -> bytes:
    """The text must be valid JSON."""
    unescaped, written = text.replace(b"\\\\", b"__").replace(b'\\"', b"__"), bytearray()
    writer = _Writer(text, unescaped, await _depths_of_commas(unescaped))
    try:
        await writer.value(0, len(text), 1, written)
    except RecursionError:
        raise bad_json(_TOO_DEEP) from None
    return bytes(written)


async def _depths_of_commas(unescaped: bytes) -> bytearray:
    """For each byte: how deep it lies if it is a comma outside a string, and otherwise 0."""
    found, in_string, depth, bits = bytearray(), 0, 0, int.from_bytes
    for start in range(0, len(unescaped), RUN_BYTES):
        await asyncio.sleep(0)
        size = len(part := unescaped[start : start + RUN_BYTES])
        quoted = bytes(accumulate(part.translate(_QUOTES), xor, initial=in_string))[1:]
        outside = ~bits(quoted)
        steps = array("b", (bits(part.translate(_BRACKETS)) & outside).to_bytes(size))
        try:
            depths = bytes(accumulate(steps, initial=depth))[1:]
        except ValueError:
            raise bad_json(_TOO_DEEP) from None
        found += (bits(depths) & bits(part.translate(_COMMAS)) & outside).to_bytes(size)
        in_string, depth = quoted[-1], depths[-1]
    return found


class _Writer:
    def __init__(self, text: bytes, unescaped: bytes, commas: bytearray) -> None:
        self._text, self._unescaped, self._commas = text, unescaped, commas

    async def value(self, start: int, end: int, depth: int, written: bytearray) -> None:
        await asyncio.sleep(0)
        text = self._text
        opening = text[start:end].lstrip()[:1]
        if end - start <= RUN_BYTES or opening not in (b"[", b"{"):
            written += encode_canonical(decode_json(text[start:end]))
            return
        closing, contents = (b"]", self._items) if opening == b"[" else (b"}", self._fields)
        start, end = text.index(opening, start) + 1, text.rindex(closing, start, end)
        written += opening
        if text[start:end].strip():
            await contents(start, end, depth, written)
            written.pop()  # The last comma.
        written += closing

    def _runs(self, start: int, end: int, depth: int) -> Iterator[tuple[int, int]]:
        """One that is longer than `RUN_BYTES` is a single item or field."""
        while end - start > RUN_BYTES:
            cut = self._commas.rfind(depth, start, start + RUN_BYTES)
            if cut < 0 and (cut := self._commas.find(depth, start, end)) < 0:
                break
            yield start, cut
            start = cut + 1
        yield start, end

    async def _items(self, start: int, end: int, depth: int, written: bytearray) -> None:
        for first, last in self._runs(start, end, depth):
            if last - first > RUN_BYTES:
                await self.value(first, last, depth + 1, written)
            else:
                await asyncio.sleep(0)
                written += encode_canonical(decode_json(b"[%b]" % self._text[first:last]))[1:-1]
            written += b","

    async def _fields(self, start: int, end: int, depth: int, written: bytearray) -> None:
        runs = [await self._sorted_run(*run, depth) for run in self._runs(start, end, depth)]
        merged = groupby(heapq.merge(*map(_read_run, runs), key=itemgetter(0)), itemgetter(0))
        for count, (_, namesakes) in enumerate(merged):
            written += [*namesakes][-1][1]
            if not count % FIELDS_PER_STEP:
                await asyncio.sleep(0)

    async def _sorted_run(self, start: int, end: int, depth: int) -> bytes:
        """A line for each name, and one for its value. Canonical JSON has no line breaks."""
        text, lines = self._text, bytearray()
        if end - start > RUN_BYTES:
            colon = text.index(b":", self._unescaped.index(b'"', text.index(b'"', start) + 1))
            lines += encode_canonical(decode_json(text[start:colon])) + b"\n"
            await self.value(colon + 1, end, depth + 1, lines)
            lines += b"\n"
        else:
            await asyncio.sleep(0)
            for name, value in sorted(decode_json(b"{%b}" % text[start:end]).items()):
                lines += b"%b\n%b\n" % (encode_canonical(name), encode_canonical(value))
        return bytes(lines)


def _read_run(run: bytes) -> Iterator[tuple[str, bytes]]:
    for name in (lines := BytesIO(run)):
        yield decode_json(name), b"%b:%b," % (name[:-1], lines.readline()[:-1])
