"""Deleting uploads: by age if `media.max_age` is set, or all of one user's."""

import math

from cairn.accounts.media.avatars import await_marks, is_avatar
from cairn.accounts.media.files import FILES, ORIGINAL, QUARANTINED, UPLOADS, remove_medium
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.budget.agreed import agreed, cluster_of
from cairn.cluster.budget.reservations import deletes, holders
from cairn.cluster.shard import budget_classes
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of

PASS_INTERVAL_S = 3600.0


@deletes(budget_classes.UPLOADS)
def delete_uploads(shard: Shard, user_id: str, before_ms: int) -> None:
    """Avatars stay, and so does what is quarantined, which may be evidence."""
    await_marks(shard)
    for key, _ in UPLOADS.under(shard, user_id):
        [medium] = parts_of(key, str)
        file = FILES.get(shard, medium, ORIGINAL)
        is_spared = is_avatar(shard, medium) or QUARANTINED.get(shard, medium)
        if file and file.used_ms < before_ms and not is_spared:
            remove_medium(shard, medium)
        shard.pause()


@job(10.0)
def expire_uploads(shard: Shard) -> float:
    """Once an hour, from when every node has a limit."""
    if (own := shard.settings.of(MediaSettings).upload_lifetime_s()) == math.inf:
        return math.inf
    if (lifetime_s := agreed(cluster_of(shard), "media.max_age", own)) == math.inf:
        return 0.0
    with shard.in_background():
        for user_id in holders(shard, budget_classes.UPLOADS):
            delete_uploads(shard, user_id, ago_ms(shard, int(lifetime_s * 1000)))
    return PASS_INTERVAL_S
