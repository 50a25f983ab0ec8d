"""Quarantining media by name, and every copy of them by content."""

import hashlib

from cairn.accounts.media import moderation
from cairn.accounts.media.files import File
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError
from cairn.services.media.names import Medium
from cairn.services.media.transfer import read

PAGE_FILES = 500


async def quarantine_medium(front: Front, medium: Medium, is_on: bool) -> None:
    file = await front.cluster.call(moderation.quarantine, medium.shard, medium.key, is_on)
    await _quarantine_copies(front, {medium.key: file}, is_on)


async def quarantine_uploads(front: Front, user_id: str) -> int:
    """Returns how many were not in quarantine before."""
    count, start = sum(await front.cluster.call_all(moderation.quarantine_uploads, user_id)), 0
    while page := (await uploads_of(front, user_id, start, PAGE_FILES))[0]:
        await _quarantine_copies(front, {key: file for key, file, _ in page}, is_on=True)
        start += PAGE_FILES
    return count


async def uploads_of(
    front: Front, user_id: str, start: int, limit: int
) -> tuple[list[tuple[str, File, bool]], int]:
    """A page, and how many there are. Imported uploads may be on any shard."""
    page, total = list[tuple[str, File, bool]](), 0
    for index in range(front.cluster.shard_count):
        wanted = max(0, start - total), limit - len(page)
        some, count = await front.cluster.call(moderation.list_uploads, index, user_id, *wanted)
        page, total = page + some, total + count
    return page, total


async def _quarantine_copies(front: Front, files: dict[str, File | None], is_on: bool) -> None:
    """Every shard is told, so that a download asks only its own."""
    digests = {
        medium: (file.digest or await digest_of(front, file)) if file and file.size else b""
        for medium, file in files.items()
    }
    await front.cluster.call_all(moderation.quarantine_copies, digests, is_on)


async def digest_of(front: Front, file: File) -> bytes:
    """For a file that was stored before format 6. Empty if its bytes are lost."""
    digest = hashlib.sha256()
    try:
        async for chunk in await read(front, file):
            digest.update(chunk)
    except MatrixError as error:
        if error.status != 404:
            raise
        return b""
    return digest.digest()
