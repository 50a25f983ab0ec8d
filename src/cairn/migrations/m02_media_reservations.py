"""Files stored before format 4 have no reservation, only the counts that quotas kept."""

from cairn.accounts.media.files import MEDIA_CACHE, media_quota, media_usage
from cairn.cluster.budget.reservations import charge, held
from cairn.cluster.shard import budget_classes as budget
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard


@migration(2)
def count_older_media(shard: Shard, progress: Progress) -> None:
    usage = media_usage(shard, shard.index)
    charge(shard, MEDIA_CACHE, budget.EVERYONE, max(0, usage.cached - held(shard, MEDIA_CACHE)))
    if usage.uploaded > held(shard, budget.UPLOADS):
        quota = media_quota(shard)
        for user_id in quota.users(shard):
            uncounted = quota.used(shard, user_id) - held(shard, budget.UPLOADS, user_id)
            charge(shard, budget.UPLOADS, user_id, max(0, uncounted))
            shard.pause()
