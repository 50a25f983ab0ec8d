"""What admins do to media."""

from itertools import islice

from msgspec.structs import replace

from cairn.accounts.media.files import (
    FILES,
    ORIGINAL,
    QUARANTINED,
    QUARANTINED_CONTENT,
    UPLOADS,
    Chunk,
    File,
    is_quarantined,
    remove_medium,
)
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import not_found

_UNTIL_LIFTED = Retention(Keep.FLOOR, "Until lifted, on every shard.")
DIGESTS = Records(1204, "digests of quarantined media", bytes, _UNTIL_LIFTED)
"""By medium, as its file may be gone when the quarantine is lifted."""
SOURCES = Records(1205, "quarantined media by digest", bool, _UNTIL_LIFTED)


@command("media.quarantine", subject=Subject("quarantine", ("medium",)))
def quarantine(shard: Shard, index: int, medium: str, is_on: bool) -> File | None:
    """Refuse a medium to everyone. An upload's bytes stay, so that this can be undone."""
    if is_on:
        QUARANTINED.put(shard, medium, value=True)
    else:
        QUARANTINED.delete(shard, medium)
    return FILES.get(shard, medium, ORIGINAL)


@command("media.quarantine_content", subject=Subject("quarantined content", ("digests",)))
def quarantine_content(shard: Shard, index: int, digests: list[bytes], is_on: bool) -> None:
    for digest in digests:
        if is_on:
            QUARANTINED_CONTENT.put(shard, digest.hex(), value=True)
        else:
            QUARANTINED_CONTENT.delete(shard, digest.hex())


@command("media.quarantine_copies", subject=Subject("quarantined copies", ("digests",)))
def quarantine_copies(shard: Shard, index: int, digests: dict[str, bytes], is_on: bool) -> None:
    """By medium. Bytes stay hidden while any medium that has them is in quarantine by name."""
    for medium, given in digests.items():
        if not (digest := given or DIGESTS.get(shard, medium)):
            continue
        if is_on:
            DIGESTS.put(shard, medium, value=digest)
            SOURCES.put(shard, digest.hex(), medium, value=True)
        else:
            DIGESTS.delete(shard, medium)
            SOURCES.delete(shard, digest.hex(), medium)
        quarantine_content(shard, index, [digest], any(SOURCES.under(shard, digest.hex())))


@operation("media.hides_content")
def hides_content(shard: Shard, index: int) -> bool:
    return any(QUARANTINED_CONTENT.under(shard))


@operation("media.note_digest")
def note_digest(shard: Shard, index: int, medium: str, chunks: list[Chunk], digest: bytes) -> None:
    """Of a file that was stored before format 6, and so of its thumbnails."""
    if (original := FILES.get(shard, medium, ORIGINAL)) and original.chunks == chunks:
        for variant, file in list(FILES.under(shard, medium)):
            FILES.put(shard, medium, *parts_of(variant, str), value=replace(file, digest=digest))


@command("media.quarantine_uploads")
def quarantine_uploads(shard: Shard, index: int, user_id: str) -> int:
    count = 0
    for medium in _uploaded_by(shard, user_id):
        count += not QUARANTINED.get(shard, medium)
        QUARANTINED.put(shard, medium, value=True)
        shard.pause()
    return count


@command("media.delete_medium")
def delete_medium(shard: Shard, index: int, medium: str) -> None:
    if FILES.get(shard, medium, ORIGINAL) is None:
        raise not_found("There is no such media")
    remove_medium(shard, medium)


@operation("media.list_uploads")
def list_uploads(
    shard: Shard, index: int, user_id: str, start: int, limit: int
) -> tuple[list[tuple[str, File, bool]], int]:
    """A page of a user's media, each with whether it is quarantined, and how many there are."""
    media = _uploaded_by(shard, user_id)
    return [
        (medium, file, is_quarantined(shard, medium, file))
        for medium in islice(media, start, start + limit)
        if (file := FILES.get(shard, medium, ORIGINAL))
    ], len(media)


def _uploaded_by(shard: Shard, user_id: str) -> list[str]:
    media = []
    for key, _ in UPLOADS.under(shard, user_id):
        media.append(parts_of(key, str)[0])
        shard.pause()
    return media
