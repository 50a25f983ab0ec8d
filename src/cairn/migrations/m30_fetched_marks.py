"""Format 5 listed the soft-failed events that it had fetched. Sent ones are now judged alike."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table

FETCHED_REFUSED = Table(
    168, "fetched events that were soft-failed", Retention(Keep.COMPACTED, "Until the upgrade.")
)


@migration(30)
def drop_fetched_marks(shard: Shard, progress: Progress) -> None:
    for key, _ in FETCHED_REFUSED.under(shard):
        FETCHED_REFUSED.delete(shard, key)
        shard.pause()
