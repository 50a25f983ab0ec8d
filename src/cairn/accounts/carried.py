"""The rest of an account's changes that a restore took from a newer backup.

The restore itself replaces the rows that decide who gets in (`backup.carrying`). What follows from
those needs a running shard, so it is left here for the shard's first owner.
"""

import msgspec
from msgspec.msgpack import encode

from cairn.accounts.account_data import GLOBAL, read_account_data, store_account_data
from cairn.accounts.erasures import announce_erasure
from cairn.accounts.lifecycle import deactivate
from cairn.accounts.profiles import PROFILES, put_profile
from cairn.accounts.users import Account, is_deactivated, require_account
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import LEAVE_ROOMS, Task, add_task
from cairn.protocol.canonical import decode_object


class Carried(msgspec.Struct, array_like=True):
    was: Account
    """In the backup that was restored."""
    secrets: dict[str, tuple[bytes | None, bytes]]
    """By type of account data: the content in that backup, and in the newer one."""
    rooms_to_leave: list[str] = []


CARRIED = Records(
    1383, "accounts from a newer backup", Carried, Retention(Keep.QUEUE, "Seconds.", (WORKING,))
)


@job(1.0, queue=CARRIED.table)
def finish_carrying(shard: Shard) -> None:
    for key, carried in CARRIED.under(shard):
        _finish(shard, parts_of(key, str)[0], carried)
        CARRIED.table.delete(shard, key)
        shard.pause()


def _finish(shard: Shard, user_id: str, carried: Carried) -> None:
    account = require_account(shard, user_id)
    if account.is_deactivated:
        deactivate(shard, user_id, account.is_erased)
    else:
        if carried.rooms_to_leave:
            add_task(shard, Task(LEAVE_ROOMS, user_id, encode(carried.rooms_to_leave)))
        put_profile(shard, user_id, decode_object(PROFILES.get(shard, user_id) or b"{}"))
        for kind, (old, new) in carried.secrets.items():
            shard.pause()
            is_untouched = read_account_data(shard, user_id, GLOBAL, kind) == old
            if is_untouched and not is_deactivated(shard, user_id):
                store_account_data(shard, user_id, (GLOBAL, kind, new), is_owed=True)
    if (is_erased := require_account(shard, user_id).is_erased) != carried.was.is_erased:
        announce_erasure(shard, user_id, has_ended=not is_erased)
