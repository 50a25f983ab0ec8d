"""Moving a file's bytes to and from the vault, holding about one chunk in memory."""

import hashlib
import os.path
import re
import secrets
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import aclosing, nullcontext
from typing import cast

from cairn.accounts.media.files import File, charge_for
from cairn.accounts.media.settings import MediaSettings
from cairn.accounts.media.writing import Draft, abandon_draft, write_chunk
from cairn.cluster.budget.pacing import Lane, Pacing
from cairn.cluster.front import Front
from cairn.cluster.site import Site
from cairn.net.http.request import PATIENCE_S
from cairn.protocol.errors import MatrixError, not_found, too_large
from cairn.runtime.memory import MIB, MemoryClass, Reservation
from cairn.runtime.places import Places
from cairn.runtime.reserved import reserved
from cairn.services.media.names import Medium
from cairn.services.media.pace import Pace
from cairn.services.media.reads import PIECE_BYTES, Part, Reads
from cairn.storage.vault import BlobMissing

CHUNK_BYTES = 2 << 20
SHORT_CHUNK_BYTES = 2 * PIECE_BYTES
UNFINISHED = MemoryClass("unfinished files", 128 * MIB)
"""A short chunk for each upload or fetch. That is all it needs to go on."""
LONG_CHUNKS = MemoryClass("chunks being gathered", 96 * MIB, owner_bytes=12 * MIB)
"""What has come of longer ones, which waste less disk. Nobody waits for it, or is refused."""
PACED_BYTES = 4 * PIECE_BYTES
SLOW_CHUNK_S = 5.0
"""Only a chunk that has taken this long to come gives way. So a burst of quick ones just waits."""
MAX_WRITES = 16
"""A chunk is copied several times on its way to the vault."""
UNKNOWN_TYPE = "application/octet-stream"
MAX_TYPE_LENGTH = 400
MAX_NAME_LENGTH = 255
MAX_EXTENSION_LENGTH = 16

_TOKEN = r"[\w!#$%&'*+.^`|~-]{1,127}+"
_ESSENCE = re.compile(rf"{_TOKEN}/{_TOKEN}", re.ASCII)
_PARAMETER = re.compile(r"[ -+\--~]+")
"""No commas, since a browser would take what follows one for the real type."""
_SECOND_TYPE = re.compile(rf",\s*+{_TOKEN}/", re.ASCII)

Finder = Callable[[], Awaitable[File]]


def described(content_type: str | None, name: str | None, uploader: str = "") -> File:
    """A file with no bytes yet, from the safe part of what its sender says of it."""
    return File(_safe_type(content_type or ""), _safe_name(name or "") or None, uploader)


def _safe_type(content_type: str) -> str:
    first, *parameters = content_type.strip().replace("\t", " ").split(";")
    if (essence := _ESSENCE.match(first)) is None or _SECOND_TYPE.search(content_type):
        return UNKNOWN_TYPE
    safe = essence[0]
    for parameter in parameters:
        is_whole = _PARAMETER.fullmatch(parameter) and parameter.count('"') % 2 == 0
        if is_whole and len(safe) + len(parameter) < MAX_TYPE_LENGTH:
            safe += f";{parameter}"
    return safe


def _safe_name(name: str) -> str:
    """A name that is too long loses the end of its stem, since the extension opens the file."""
    stem, extension = os.path.splitext(name)
    if len(extension) > MAX_EXTENSION_LENGTH:
        stem, extension = name, ""
    return stem[: MAX_NAME_LENGTH - len(extension)] + extension


def check_size(front: Front, size: int) -> None:
    if size > (limit := front.settings.of(MediaSettings).max_size):
        raise too_large(f"A file may be at most {limit} bytes")


def _writes(front: Front) -> defaultdict[int, Places]:
    """By shard, so that one which has no owner holds up no other."""
    return defaultdict(lambda: Places(max(2, MAX_WRITES // front.cluster.shard_count)))


async def store(
    front: Front,
    medium: Medium,
    variant: str,
    file: File,
    pieces: AsyncIterator[bytes],
    size: int = 0,
    is_reserved: bool = False,
) -> File:
    """`size` is that of the whole file, if its sender gave it."""
    draft = Draft(secrets.token_hex(12), medium.key, variant, file, size, is_reserved)
    buffer, digest = bytearray(), hashlib.sha256()
    number = received = unpaced = 0
    owner = file.uploader or (medium.server, variant)  # Whoever sets the pace.
    gathered: Reservation | None = None

    def may_gather_on() -> bool:
        nonlocal gathered
        if len(buffer) > CHUNK_BYTES:
            return False
        beyond = max(0, len(buffer) + PIECE_BYTES - SHORT_CHUNK_BYTES)
        if gathered is None and beyond:
            return (gathered := LONG_CHUNKS.try_reserve(owner, beyond)) is not None
        return gathered is None or gathered.resize(beyond)

    async def write(is_last: bool) -> File | None:
        hold.pin()
        length = min(len(buffer), CHUNK_BYTES)
        bucket, cost = front.service(Pacing).lanes[Lane.MEDIA], charge_for(length)
        await bucket.take(file.uploader, cost, cost)
        turns = front.service(_writes)[medium.shard]
        try:
            async with turns.take(PATIENCE_S) if length > PIECE_BYTES else nullcontext():
                chunk = bytes(buffer[:length])
                del buffer[:length]
                return await front.cluster.call(
                    write_chunk, medium.shard, draft, number, chunk, is_last
                )
        except MatrixError:
            bucket.give_back(cost)
            raise

    try:
        held_bytes = min(size or SHORT_CHUNK_BYTES, SHORT_CHUNK_BYTES)
        async with reserved(UNFINISHED, owner, held_bytes, PATIENCE_S) as hold:
            hold.lapse_in(SLOW_CHUNK_S)
            async for piece in pieces:
                buffer += piece
                digest.update(piece)
                received += len(piece)
                unpaced += max(len(piece), PIECE_BYTES)
                del piece
                if unpaced >= PACED_BYTES:
                    unpaced = 0
                    await front.service(Pace).next_piece()
                check_size(front, received)
                while not may_gather_on():
                    await write(is_last=False)
                    number += 1
                    hold.lapse_in(SLOW_CHUNK_S)
            file.digest = file.digest or digest.digest()
            return cast(File, await write(is_last=True))
    except Exception:
        buffer.clear()
        if number or size > PIECE_BYTES:
            await front.cluster.call(abandon_draft, medium.shard, draft.draft_id)
        raise
    finally:
        if gathered:
            gathered.release()


async def once(data: bytes) -> AsyncIterator[bytes]:
    yield data


async def read(
    front: Front, file: File, span: range | None = None, again: Finder | None = None
) -> AsyncIterator[bytes]:
    """Straight from the vault, so that a download costs the shard's owner nothing.

    A file that is lost fails here, while the reply can still say so. A reply that is broken off
    looks like a fault of the network, and would be asked for again and again.

    A slow reader keeps nothing in the cache. If its file is evicted, `again` brings that back.
    """
    pieces = _pieces(front, file, range(file.size) if span is None else span, again)
    ready = [await anext(pieces, b"")]

    async def chunks() -> AsyncIterator[bytes]:
        async with aclosing(pieces):
            yield ready.pop()
            async for piece in pieces:
                yield piece

    return chunks()


async def _pieces(
    front: Front, file: File, span: range, again: Finder | None
) -> AsyncGenerator[bytes, None]:
    vault, reads = front.service(Site).access.vault, front.service(Reads)
    failed_at = None
    while span:
        try:
            parts = _parts(file, span)
            for blob, start, _ in parts[1:]:
                await vault.read(blob, start, 0)
            for part in parts:
                for at in range(0, part[2], PIECE_BYTES):
                    yield await reads.piece(part, at)
                    span = span[min(PIECE_BYTES, part[2] - at) :]
            return
        except BlobMissing as error:
            may_return = not file.uploader and file.digest and failed_at != span.start
            copy = await again() if again and may_return else None
            if copy is None or (copy.digest, copy.size) != (file.digest, file.size):
                raise not_found("This server's copy of the file is lost") from error
            file, failed_at = copy, span.start


def _parts(file: File, span: range) -> list[Part]:
    parts, offset = [], 0
    for blob, size in file.chunks:
        start, stop = max(span.start - offset, 0), min(span.stop - offset, size)
        if start < stop:
            parts.append((blob, start, stop - start))
        offset += size
    return parts
