"""Suspending and locking accounts. Both keep all data and tokens, and so can be undone."""

from cairn.accounts.device_lists import tell_own_devices
from cairn.accounts.sessions import SESSIONS, Sessions
from cairn.accounts.users import ACCOUNTS, Account, require_account
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.protocol.errors import invalid_param


@command("accounts.set_suspended", subject=Subject("suspension"))
def set_suspended(shard: Shard, user_id: str, is_suspended: bool) -> None:
    account = require_account(shard, user_id)
    account.is_suspended = is_suspended
    _save(shard, user_id, account)


@command("accounts.set_locked", subject=Subject("lock"))
def set_locked(shard: Shard, user_id: str, is_locked: bool) -> None:
    """An account that a restore has locked stays as it is: tools send back what they have read."""
    account = require_account(shard, user_id)
    if account.is_locked:
        if not is_locked:
            raise invalid_param("Only a new password unlocks this account")
        return
    account.is_locked_by_admin = is_locked
    _save(shard, user_id, account)
    if is_locked:
        tell_own_devices(shard, user_id, about=user_id)  # Any news ends the waiting syncs.


def _save(shard: Shard, user_id: str, account: Account) -> None:
    """The update is urgent, so every front knows of it before the admin gets a reply."""
    ACCOUNTS.put(shard, user_id, value=account)
    update = Sessions(account.is_admin, sanctions=account.sanctions)
    SESSIONS.publish(shard, user_id, update, urgent=True)
