"""Format 5 stored how many fronts send to other servers. That now follows the cluster's size."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

WANTED = Records(131, "senders wanted", int, Retention(Keep.FLOOR, "Until the upgrade."))


@migration(108)
def drop_sender_count(shard: Shard, progress: Progress) -> None:
    if WANTED.get(shard) is not None:
        WANTED.delete(shard)
