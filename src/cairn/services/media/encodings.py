"""Undoing a `Content-Encoding`. We ask for none, but a store of objects sends what it has.

aiohttp could do this, but it takes a gzip stream that is cut off for a whole one.
"""

import asyncio
import zlib
from collections.abc import AsyncIterator

from cairn.services.media.reads import PIECE_BYTES

_ANY_HEADER = 32 + zlib.MAX_WBITS
_INFLATED = frozenset({"gzip", "x-gzip", "deflate"})
_REFUSED = frozenset({"br", "compress", "zstd"})


def decoded(header: str, pieces: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    """Raises `ValueError`. Like a browser, it ignores a name that is no compression."""
    named = [name.strip() for name in header.lower().split(",")]
    codings = [name for name in named if name in _INFLATED | _REFUSED]
    if len(codings) > 1 or _REFUSED.intersection(codings):
        raise ValueError("The file is compressed in a way that this server cannot undo")
    return _inflated(pieces) if codings else pieces


async def _inflated(pieces: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    """In pieces of the usual size, so that the reader's limit stops a file that swells."""
    stream = zlib.decompressobj(_ANY_HEADER)
    try:
        async for piece in pieces:
            while piece:
                if stream.eof:  # A gzip file may have several members.
                    stream = zlib.decompressobj(_ANY_HEADER)
                if data := stream.decompress(piece, PIECE_BYTES):
                    yield data
                piece = stream.unused_data if stream.eof else stream.unconsumed_tail
                await asyncio.sleep(0)
    except zlib.error as error:
        raise ValueError(f"The compressed file is damaged: {error}") from None
    if not stream.eof:
        raise ValueError("The compressed file is cut off")
