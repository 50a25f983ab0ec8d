"""Before format 6, the only trace of an erasure was a closed account's empty profile.

Every account starts with a display name. One whose owner removed that before closing it cannot be
told from an erased one, and is hidden too, since that deletes nothing.
"""

from cairn.accounts.erasures import announce_erasure
from cairn.accounts.profiles import PROFILES
from cairn.accounts.users import ACCOUNTS, require_account
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of


@migration(46)
def announce_old_erasures(shard: Shard, progress: Progress) -> None:
    for key, _ in ACCOUNTS.table.under(shard):
        [user_id] = parts_of(key, str)
        account = require_account(shard, user_id)
        was_erased = account.is_deactivated and PROFILES.get(shard, user_id) == b"{}"
        if was_erased and not account.is_erased:
            account.is_erased = True
            ACCOUNTS.put(shard, user_id, value=account)
            announce_erasure(shard, user_id)
        shard.pause()
