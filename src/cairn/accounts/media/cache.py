"""Freeing thumbnails and copies of remote files, least recently used first."""

import msgspec

from cairn.accounts.media.files import CACHED, media_usage, remove_file
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import parts_of

GRACE_MS = 60_000
"""A file this new is probably still being sent to whoever asked for it."""
DISK_PER_BYTE = 2
"""Erasure coding at most doubles a file."""


class Freed(msgspec.Struct, array_like=True):
    files: int = 0
    size: int = 0


@operation
def evict_media(shard: Shard, index: int, wanted_bytes: int, used_before_ms: int = 2**62) -> Freed:
    """Free cached files until `wanted_bytes` are gone or none is left."""
    freed = Freed()
    while freed.size < wanted_bytes and (oldest := CACHED.table.scan(shard, b"", None, 1)):
        used_ms, medium, variant = parts_of(oldest[0][0], int, str, str)
        if used_ms >= used_before_ms:
            break
        freed.size += remove_file(shard, medium, variant)
        freed.files += 1
        shard.pause()
    return freed


@job(5.0)
def trim_media_cache(shard: Shard) -> None:
    if not (cached := media_usage(shard, shard.index).cached):
        return
    settings, host = shard.settings.of(MediaSettings), shard.host
    stale_ms = now_ms() - int(settings.cache_age * 1000)
    cached -= evict_media(shard, shard.index, cached, stale_ms).size
    room = int(host.budget_bytes * settings.cache_share) // (host.shard_count * DISK_PER_BYTE)
    evict_media(shard, shard.index, cached - room, now_ms() - GRACE_MS)
