"""A busy room's events of the last minutes, compressed, for members who have fallen behind.

Their gaps are then filled by fronts. The room's shard would take fifty times as long over each
event, at the moment when it is catching up itself.
"""

from collections.abc import Iterator

import msgspec
import zstandard

from cairn.rooms.views.updates import Chunk, Correction, Line

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(list[Line | Correction]).decode
_compress = zstandard.ZstdCompressor(level=-1).compress
_decompress = zstandard.ZstdDecompressor().decompress

BUSY_LINES = 4
"""In the chunks that leave a tail together. A quieter room's gap is a page or two."""
SHEET_LINES = 512
SHEET_OVERHEAD_BYTES = 300


class Sheet(msgspec.Struct, gc=False):
    since: int
    first: int
    lines: bytes


class Archive:
    """Its sheets follow one another, and the last ends where the room's tail begins."""

    __slots__ = ("sheets", "stale")

    def __init__(self, stale: set[int] | None = None) -> None:
        self.sheets: list[Sheet] = []
        self.stale = stale or set()
        """The positions of events that have been redacted, edited or replied to since they came."""

    def add(self, since: int, chunks: list[Chunk]) -> list[Sheet]:
        """Returns the new sheets."""
        lines = [line for chunk in chunks for line in chunk.lines if line.position > since]
        if len(lines) < BUSY_LINES and not self.sheets:
            return []
        added = []
        for start in range(0, len(lines), SHEET_LINES):
            some = lines[start : start + SHEET_LINES]
            # Copied, since the compressor's result holds on to a buffer as long as its input.
            added.append(
                Sheet(since, some[0].position, bytes(memoryview(_compress(_encode(some)))))
            )
            since = some[-1].position
        self.sheets += added
        return added

    def lines_back(self, newest: int) -> Iterator[list[Line | Correction]]:
        for sheet in reversed(self.sheets):
            if sheet.first <= newest:
                yield _decode(_decompress(sheet.lines))
