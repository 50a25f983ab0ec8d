"""Storing a file a chunk at a time. It appears whole, or not at all."""

import msgspec

from cairn.accounts.media.cache import GRACE_MS, evict_media
from cairn.accounts.media.files import (
    FILES,
    ORIGINAL,
    QUARANTINED,
    RESERVATION_LIFETIME_MS,
    RESERVED,
    File,
    account_for,
    charge_for,
    class_and_owner,
    list_file,
    media_quota,
    overhead_of_chunk,
    release,
)
from cairn.cluster.budget.reservations import (
    charge,
    has_room,
    make_room,
    most_for_one,
)
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.blobs import publish_blob, store_blob
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Age, Keep, Lifetime, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError, forbidden, not_found, retry_later, too_large
from cairn.runtime.clock import now_ms

DRAFT_LIFETIME_MS = 600_000
MAX_RESERVATIONS = 10
FULL_RETRY_MS = 60_000


class Draft(msgspec.Struct, array_like=True, omit_defaults=True):
    draft_id: str
    """Random, so that two attempts at one file do not mix."""
    medium: str
    variant: str
    file: File
    """With no chunks."""
    size: int = 0
    """If it is known, it is all reserved at once, so that of many large files some finish."""
    is_reserved: bool = False
    """Another attempt may use the reservation up meanwhile, and its file may then be deleted."""


DRAFTS = Records(
    126,
    "unfinished media",
    File,
    Retention(
        Keep.EXPIRES,
        "Ten minutes after the last chunk.",
        (WORKING,),
        Lifetime(DRAFT_LIFETIME_MS, lambda file: file.used_ms, Age.AT_MOST),
    ),
)
RESERVATIONS = Records(
    127, "reservations by user", int, Retention(Keep.EXPIRES, "One day.", (WORKING,))
)


@command("media.write_chunk", subject=None)
def write_chunk(
    shard: Shard, index: int, draft: Draft, number: int, data: bytes, is_last: bool
) -> File | None:
    """Add the next chunk. After the last, return the file that is stored under the name."""
    size = charge_for(len(data)) if data or not number else 0
    file = _draft_at(shard, draft, number)
    overhead = overhead_of_chunk(shard, file) if size else 0
    if (lacking := max(size, 0 if number else draft.size) - file.promised) > 0:
        _make_room(shard, file.uploader, lacking, overhead)
        file = _draft_at(shard, draft, number)
        account_for(shard, file.uploader, lacking)
        file.promised += lacking
        _add_overhead(shard, file, overhead)
        overhead = 0
        file.used_ms = stamp_ms(shard)
        DRAFTS.put(shard, draft.draft_id, value=file)
        shard.pause()
    if data:
        blob = store_blob(shard, data)
        file = _draft_at(shard, draft, number)
        if file.promised < size:
            raise _too_slow()
        publish_blob(shard, blob, len(data))
        file.chunks.append((blob, len(data)))
        file.promised -= size
        _add_overhead(shard, file, overhead)
    if is_last:
        DRAFTS.delete(shard, draft.draft_id)
        kept = 0 if file.chunks else size
        account_for(shard, file.uploader, kept - file.promised)
        file.promised, file.digest = kept, draft.file.digest
        return _finish(shard, draft, file)
    file.used_ms = stamp_ms(shard)
    DRAFTS.put(shard, draft.draft_id, value=file)
    return None


@operation("media.abandon_draft")
def abandon_draft(shard: Shard, index: int, draft_id: str) -> None:
    if file := DRAFTS.get(shard, draft_id):
        DRAFTS.delete(shard, draft_id)
        release(shard, file)


@command("media.reserve")
def reserve(shard: Shard, user_id: str, medium: str) -> int:
    """Let a user upload this medium later. Returns until when."""
    now = now_ms()
    pending = [until for _, until in RESERVATIONS.under(shard, user_id) if until > now]
    if len(pending) >= MAX_RESERVATIONS:
        raise retry_later("Too many uploads are pending", min(pending) - now)
    until_ms = now + RESERVATION_LIFETIME_MS
    RESERVED.put(shard, medium, value=(user_id, until_ms))
    RESERVATIONS.put(shard, user_id, medium, value=until_ms)
    return until_ms


@operation("media.check_reservation")
def check_reservation(shard: Shard, index: int, medium: str, user_id: str) -> None:
    if FILES.get(shard, medium, ORIGINAL):
        raise _already_uploaded()
    owner, until_ms = RESERVED.get(shard, medium) or ("", 0)
    if until_ms <= now_ms():
        raise _unknown_id()
    if owner != user_id:
        raise forbidden("That media ID is someone else's")


@expires(DRAFTS)
def _expire_draft(shard: Shard, key: bytes, file: File) -> None:
    abandon_draft(shard, shard.index, *parts_of(key, str))


@expires(RESERVED)
def _expire_reservation(shard: Shard, key: bytes, row: tuple[str, int]) -> None:
    _unreserve(shard, row[0], *parts_of(key, str))


def _draft_at(shard: Shard, draft: Draft, number: int) -> File:
    file = DRAFTS.get(shard, draft.draft_id) or msgspec.structs.replace(draft.file, chunks=[])
    if len(file.chunks) != number:
        raise _too_slow()
    return file


def _add_overhead(shard: Shard, file: File, size: int) -> None:
    charge(shard, *class_and_owner(file.uploader), size)
    file.overhead += size


def _make_room(shard: Shard, uploader: str, size: int, overhead: int = 0) -> None:
    budget_class, owner = class_and_owner(uploader)
    if uploader:
        media_quota(shard).check(shard, uploader, size)
    if size > (most := max(0, most_for_one(shard, budget_class) - overhead)):
        raise too_large(f"This server's disk budget has no space for a file over {most} bytes")
    size += overhead
    if make_room(shard, budget_class, owner, size):
        return
    if not uploader:
        evict_media(shard, shard.index, size, now_ms() - GRACE_MS)
        if has_room(shard, budget_class, owner, size):
            return
    what = "your uploads" if uploader else "other servers' files and thumbnails"
    raise retry_later(f"This server has no more space for {what}", FULL_RETRY_MS)


def _too_slow() -> MatrixError:
    return MatrixError(408, "M_UNKNOWN", "The upload took too long")


def _finish(shard: Shard, draft: Draft, file: File) -> File:
    medium, variant = draft.medium, draft.variant
    if QUARANTINED.get(shard, medium) or _is_orphan(shard, medium, variant):
        release(shard, file)
        raise not_found("There is no such media")
    if earlier := FILES.get(shard, medium, variant):
        release(shard, file)
        if file.uploader:
            raise _already_uploaded()
        return earlier
    if RESERVED.get(shard, medium):
        _unreserve(shard, file.uploader, medium)
    elif draft.is_reserved:
        release(shard, file)
        raise _unknown_id()
    list_file(shard, medium, variant, file)
    return file


def _is_orphan(shard: Shard, medium: str, variant: str) -> bool:
    """Whether this is a thumbnail of an upload that was deleted while it was being made."""
    is_ours = medium.partition("/")[0] == shard.server_name
    return is_ours and variant != ORIGINAL and FILES.get(shard, medium, ORIGINAL) is None


def _unreserve(shard: Shard, user_id: str, medium: str) -> None:
    RESERVED.delete(shard, medium)
    RESERVATIONS.delete(shard, user_id, medium)


def _unknown_id() -> MatrixError:
    return not_found("That media ID is unknown or has expired")


def _already_uploaded() -> MatrixError:
    return MatrixError(409, "M_CANNOT_OVERWRITE_MEDIA", "That media ID already has content")
