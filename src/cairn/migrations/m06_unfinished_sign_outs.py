"""Before format 5, a closed account could keep its devices, and a removed device its pusher."""

from cairn.accounts.lifecycle import deactivate
from cairn.accounts.sessions import list_devices
from cairn.accounts.users import ACCOUNTS, is_deactivated
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.services.push.pushers import PUSHERS, drop_signed_out


@migration(6)
def finish_old_sign_outs(shard: Shard, progress: Progress) -> None:
    for key, _ in ACCOUNTS.table.under(shard):
        [user_id] = parts_of(key, str)
        if is_deactivated(shard, user_id) and list_devices(shard, user_id):
            deactivate(shard, user_id, False)
        shard.pause()
    for key, _ in PUSHERS.under(shard):
        drop_signed_out(shard, *parts_of(key, str))
        shard.pause()
