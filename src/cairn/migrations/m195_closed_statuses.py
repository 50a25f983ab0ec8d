"""Before level 7, an account could keep its status message when it was closed."""

from cairn.accounts.users import is_deactivated
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.rooms.ephemeral.presence import STATUS, forget_status


@migration(195)
def forget_closed_statuses(shard: Shard, progress: Progress) -> None:
    for key, _ in STATUS.table.under(shard, start=progress.cursor):
        [user_id] = parts_of(key, str)
        if is_deactivated(shard, user_id):
            forget_status(shard, user_id)
        progress.save(key)
        shard.pause()
