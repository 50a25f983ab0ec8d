"""Freeing thumbnails and copies of remote files, least recently used first."""

import msgspec

from cairn.accounts.media.files import CACHED, MEDIA_CACHE, media_usage, remove_file
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.budget.lending import capacity
from cairn.cluster.budget.reservations import deletes, held
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.runtime.clock import now_ms

GRACE_MS = 60_000
"""A file this new is probably still being sent to whoever asked for it."""


class Freed(msgspec.Struct, array_like=True):
    files: int = 0
    size: int = 0


@operation("media.evict_media", binds_request=True)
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


@job(5.0, queue=CACHED.table)
def trim_media_cache(shard: Shard) -> None:
    if not (cached := media_usage(shard, shard.index).cached):
        return
    settings, host = shard.settings.of(MediaSettings), shard.host
    stale_ms = now_ms() - int(settings.cache_age * 1000)
    cached -= evict_media(shard, shard.index, cached, stale_ms).size
    # Down to the shard's own part, so that what can be borrowed is there for the next large file.
    room = int(capacity(host, MEDIA_CACHE) * MEDIA_CACHE.guaranteed) // host.shard_count
    evict_media(shard, shard.index, cached - room, now_ms() - GRACE_MS)


@deletes(MEDIA_CACHE)
def _empty_cache(shard: Shard, owner: str, before_ms: int) -> None:
    evict_media(shard, shard.index, held(shard, MEDIA_CACHE, owner), before_ms)
