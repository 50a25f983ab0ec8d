"""Stored files: uploads, which are kept, and thumbnails and remote files, which are a cache.

A medium is named `server/media_id`. All that concerns one is on one shard.
"""

import enum
import re

import msgspec

from cairn.accounts.media.settings import MediaSettings
from cairn.accounts.quotas import Quota
from cairn.cluster.budget.reservations import charge
from cairn.cluster.shard import budget_classes as budget
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.blobs import condemn_blob
from cairn.cluster.shard.budget_classes import BudgetClass
from cairn.cluster.shard.operations import operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.runtime.clock import now_ms
from cairn.storage.vault.placement import DISK_BLOCK_BYTES

ORIGINAL = ""
"""The variant that is the file itself. The others are its thumbnails."""
_SHARD_PREFIX = re.compile(r"[0-9a-f]{2}")
USE_RESOLUTION_MS = 3_600_000
LEAST_CHARGE_BYTES = 4096
"""No file takes less disk than a block."""
ROWS_BYTES = 256
"""In the tables that list a chunk and its file, beside the file's texts."""

MEDIA_CACHE = BudgetClass(
    "media cache", lambda settings: settings.of(MediaSettings).cache_share, is_in_vault=True
)
"""Owned by `EVERYONE`. It is not set aside: it is evicted when others need the space."""

Chunk = tuple[str, int]
"""A blob's name and size."""


class File(msgspec.Struct, array_like=True):
    content_type: str
    name: str | None = None
    uploader: str = ""
    """Empty for a cached file."""
    chunks: list[Chunk] = []
    used_ms: int = 0
    """When an upload was made, or a cached file last read."""
    promised: int = 0
    """Bytes that are reserved for the rest of an unfinished file, or held by an empty one."""
    overhead: int = 0
    """What its class is charged beside its bytes: part-filled blocks, and rows. Before parity."""
    digest: bytes = b""
    """The SHA-256 of its bytes, or of a thumbnail's original. Empty before format 6."""
    is_public: bool = False
    """It was imported from a Synapse that served it to anyone, so links to it need no token."""

    @property
    def size(self) -> int:
        return sum(size for _, size in self.chunks)


class Absent(enum.Enum):
    UNKNOWN = 0
    AWAITED = 1
    QUARANTINED = 2


class Usage(msgspec.Struct, array_like=True):
    """A shard's bytes of media, before erasure coding."""

    uploaded: int = 0
    cached: int = 0


FILES = Records(
    120,
    "media",
    File,
    Retention(
        Keep.FLOOR,
        "Uploads until deleted or media.max_age, the rest while cached.",
        (budget.UPLOADS, MEDIA_CACHE),
    ),
)
UPLOADS = Records(121, "media by uploader", bool, Retention(Keep.FLOOR, "A row an upload."))
CACHED = Records(
    122,
    "media cache",
    bool,
    Retention(
        Keep.EXPIRES,
        "Least recently used first, by media.cache_age and media.cache_share.",
        (MEDIA_CACHE,),
    ),
)
USAGE = Records(123, "media usage", Usage, Retention(Keep.FLOOR, "One row."))
QUARANTINED = Records(124, "quarantined media", bool, Retention(Keep.FLOOR, "Until lifted."))
QUARANTINED_CONTENT = Records(
    226, "quarantined content", bool, Retention(Keep.FLOOR, "Until lifted, on every shard.")
)
"""By digest, in hexadecimal."""
PROTECTED = Records(1150, "protected media", bool, Retention(Keep.FLOOR, "As long as the upload."))
"""Imported uploads that Synapse protected. Quarantining another with their bytes spares them."""
RESERVATION_LIFETIME_MS = 86_400_000
RESERVED = Records(
    125,
    "reserved media IDs",
    tuple[str, int],
    Retention(
        Keep.EXPIRES,
        "One day.",
        (budget.WORKING,),
        Lifetime(RESERVATION_LIFETIME_MS, lambda row: row[1] - RESERVATION_LIFETIME_MS),
    ),
)
"""By medium: who may upload it, and until when."""


@operation("media.find_file")
def find_file(shard: Shard, index: int, medium: str, variant: str) -> tuple[File | None, Absent]:
    """The file, or else why there is none."""
    file = FILES.get(shard, medium, variant)
    if is_quarantined(shard, medium, file):
        return None, Absent.QUARANTINED
    if file is None:
        _, until_ms = RESERVED.get(shard, medium) or ("", 0)
        return None, Absent.AWAITED if until_ms > now_ms() else Absent.UNKNOWN
    if not file.uploader and now_ms() > file.used_ms + USE_RESOLUTION_MS:
        CACHED.delete(shard, file.used_ms, medium, variant)
        list_file(shard, medium, variant, file)
    return file, Absent.UNKNOWN


@operation("media.media_usage")
def media_usage(shard: Shard, index: int) -> Usage:
    return USAGE.get(shard) or Usage()


def shard_of_medium(medium: str, server_name: str, shard_count: int) -> int:
    """One of our own IDs begins with its uploader's shard. An imported one may not."""
    server, _, media_id = medium.partition("/")
    if server == server_name and (prefix := _SHARD_PREFIX.match(media_id)):
        return int(prefix[0], 16) % shard_count
    return shard_of(medium, shard_count)


def is_quarantined(shard: Shard, medium: str, file: File | None) -> bool:
    is_copy = file is not None and QUARANTINED_CONTENT.get(shard, file.digest.hex())
    return bool((is_copy and not PROTECTED.get(shard, medium)) or QUARANTINED.get(shard, medium))


def list_file(shard: Shard, medium: str, variant: str, file: File) -> None:
    file.used_ms = stamp_ms(shard)
    FILES.put(shard, medium, variant, value=file)
    if file.uploader:
        UPLOADS.put(shard, file.uploader, medium, value=True)
    else:
        CACHED.put(shard, file.used_ms, medium, variant, value=True)


def remove_file(shard: Shard, medium: str, variant: str) -> int:
    """Returns the bytes freed."""
    file = FILES.get(shard, medium, variant)
    if file is None:
        return 0
    FILES.delete(shard, medium, variant)
    if file.uploader:
        UPLOADS.delete(shard, file.uploader, medium)
    else:
        CACHED.delete(shard, file.used_ms, medium, variant)
    return release(shard, file)


def remove_medium(shard: Shard, medium: str) -> None:
    if PROTECTED.get(shard, medium):
        PROTECTED.delete(shard, medium)
    for variant, _ in FILES.under(shard, medium):
        remove_file(shard, medium, *parts_of(variant, str))


def class_and_owner(uploader: str) -> tuple[BudgetClass, str]:
    return (budget.UPLOADS, uploader) if uploader else (MEDIA_CACHE, budget.EVERYONE)


def media_quota(shard: Shard) -> Quota:
    return Quota("media", shard.settings.of(MediaSettings).quota)


def account_for(shard: Shard, uploader: str, size: int) -> None:
    """Count more bytes, or fewer. Refuses an upload past its user's quota."""
    usage = media_usage(shard, shard.index)
    if uploader:
        media_quota(shard).charge(shard, uploader, size)
        usage.uploaded += size
    else:
        usage.cached += size
    USAGE.put(shard, value=usage)
    charge(shard, *class_and_owner(uploader), size)


def charge_for(chunk_size: int) -> int:
    return max(chunk_size, LEAST_CHARGE_BYTES)


def overhead_of_chunk(shard: Shard, file: File) -> int:
    """A blob can waste a block on every node. The first also brings the file's rows."""
    texts = () if file.chunks else (file.content_type, file.name or "", file.uploader * 2)
    rows = ROWS_BYTES + len("".join(texts).encode())
    on_disk = shard.host.storage_nodes * DISK_BLOCK_BYTES + rows * budget.ROW_COST
    return int(on_disk / shard.host.vault.parity_cost())


def release(shard: Shard, file: File) -> int:
    freed = sum(charge_for(size) for _, size in file.chunks) + file.promised
    account_for(shard, file.uploader, -freed)
    charge(shard, *class_and_owner(file.uploader), -file.overhead)
    for blob, _ in file.chunks:
        condemn_blob(shard, blob)
    return freed
