"""Creating, changing and closing accounts."""

from collections.abc import Callable

from cairn.accounts import account_data, profiles
from cairn.accounts.backups import delete_all_backups
from cairn.accounts.bridges import registry_of
from cairn.accounts.cross_signing import TRUST_QUOTA, TRUSTED, forget_signing_keys
from cairn.accounts.device_lists import OWN_CHANGES
from cairn.accounts.devices import NewDevice, clear_signed_out, remove_other_devices, sign_in
from cairn.accounts.erasures import announce_erasure
from cairn.accounts.filters import FILTERS
from cairn.accounts.held_data import HELD_DATA
from cairn.accounts.identities import EMAIL, remove_links
from cairn.accounts.lost_names import refuse_if_lost
from cairn.accounts.profiles import PROFILES, put_profile, unlist
from cairn.accounts.purging import purge
from cairn.accounts.quotas import USED
from cairn.accounts.sessions import SESSIONS, Sessions, require_device
from cairn.accounts.spellings import SPELLINGS
from cairn.accounts.tickets import TICKETS
from cairn.accounts.users import (
    ACCOUNTS,
    REOPENINGS,
    Account,
    refuse_if_deactivated,
    require_account,
)
from cairn.cluster.restores import Restore, last_restore
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import LEAVE_ROOMS, SPREAD_PROFILE, Task, add_task
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError, forbidden, invalid_param
from cairn.protocol.identifiers import localpart_of

ACCOUNT_BYTES = 1024
"""What an account and its first device count for, until they are measured."""

CLOSING = Records(
    211, "accounts being emptied", bool, Retention(Keep.QUEUE, "Until emptied.", (WORKING,))
)
ON_CLOSING: list[Callable[[Shard, str], None]] = []
"""For the layers above that keep something of an account's. They must not pause."""


def user_in_use() -> MatrixError:
    return MatrixError(400, "M_USER_IN_USE", "An account with that username already exists")


@operation("accounts.check_name")
def check_name(shard: Shard, user_id: str) -> Restore | None:
    """Refuses a name that is known to be taken. Gives the last restore, which may hide more."""
    registry_of(shard).check_user(user_id, None)
    if (restore := last_restore(shard)) and ACCOUNTS.get(shard, user_id) is None:
        refuse_if_lost(shard, user_id)
    refuse_if_taken(shard, user_id)
    return restore


def refuse_if_taken(shard: Shard, user_id: str) -> None:
    if ACCOUNTS.get(shard, user_id) is not None or SPELLINGS.get(shard, user_id):
        raise user_in_use()


@command("accounts.create_account")
def create_account(
    shard: Shard,
    user_id: str,
    account: Account,
    display_name: str,
    device: NewDevice | None,
    is_by_admin: bool = False,
) -> None:
    if not is_by_admin and (restore := check_name(shard, user_id)):
        account.taken_after_ms = restore.restored_ms
    registry_of(shard).check_user(user_id, None)
    refuse_if_taken(shard, user_id)
    open_account(shard, user_id, account, display_name, device, is_by_admin)


def open_account(
    shard: Shard,
    user_id: str,
    account: Account,
    display_name: str,
    device: NewDevice | None,
    is_by_admin: bool,
) -> None:
    """For a name that is known to be free."""
    profile: JsonObject = {"displayname": display_name}
    size = ACCOUNT_BYTES + profiles.size_of(user_id, profile)
    if not (is_by_admin or profiles.KIND.has_room(shard, user_id, size)):
        raise forbidden("This server has no space for more accounts. Its disk budget is too small")
    put_profile(shard, user_id, profile)
    ACCOUNTS.put(shard, user_id, value=account)
    if device is not None:
        sign_in(shard, user_id, device, None)


@command("accounts.set_password", subject=Subject("password"))
def set_password(
    shard: Shard,
    user_id: str,
    password_hash: str,
    sign_out: bool,
    keep_device: str | None,
    keep_data: bool | None = None,
) -> None:
    """A member gives the device that asks, and an admin none. A locked one needs `keep_data`."""
    if keep_device is None and require_account(shard, user_id).is_locked:
        _clear_for_owner(shard, user_id, keep_data)
    account = require_account(shard, user_id)
    refuse_if_deactivated(shard, user_id)
    if keep_device is not None:
        require_device(shard, user_id, keep_device)
    elif account.is_locked:
        # The lock has ended every session, and removing the devices would cost them their keys.
        account.is_locked, account.taken_after_ms, sign_out = False, 0, False
    account.password_hash = password_hash
    ACCOUNTS.put(shard, user_id, value=account)
    TICKETS.delete_under(shard, user_id)
    if sign_out:
        remove_other_devices(shard, user_id, keep_device)


@command("accounts.set_admin", subject=Subject("admin"))
def set_admin(shard: Shard, user_id: str, is_admin: bool) -> None:
    account = require_account(shard, user_id)
    account.is_admin = is_admin
    ACCOUNTS.put(shard, user_id, value=account)
    SESSIONS.publish(shard, user_id, Sessions(is_admin), urgent=True)


@command("accounts.deactivate", subject=Subject("activity"))
def deactivate(shard: Shard, user_id: str, erase: bool) -> None:
    """Close an account and drop its private data. `erase` also hides its profile and events."""
    account = require_account(shard, user_id)
    if erase and not account.is_erased:
        account.is_erased = True
        announce_erasure(shard, user_id)
    account.is_deactivated, account.password_hash = True, ""
    ACCOUNTS.put(shard, user_id, value=account)
    add_task(shard, Task(LEAVE_ROOMS, user_id))
    unlist(shard, user_id)
    TICKETS.delete_under(shard, user_id)
    # A provider's subject stays linked, or its owner would simply get a new account.
    remove_links(shard, user_id, EMAIL)
    if erase:
        put_profile(shard, user_id, {})
    forget_signing_keys(shard, user_id)
    for listener in ON_CLOSING:
        listener(shard, user_id)
    CLOSING.put(shard, user_id, value=True)
    remove_other_devices(shard, user_id, None)
    _empty(shard, user_id)


@command("accounts.reactivate", subject=Subject("activity"))
def reactivate(shard: Shard, user_id: str) -> None:
    _empty(shard, user_id)
    account = require_account(shard, user_id)
    if account.is_erased:
        announce_erasure(shard, user_id, has_ended=True)
    if account.is_deactivated:
        REOPENINGS.put(shard, user_id, value=(REOPENINGS.get(shard, user_id) or 0) + 1)
    account.is_deactivated = account.is_erased = False
    ACCOUNTS.put(shard, user_id, value=account)
    put_profile(shard, user_id, decode_object(PROFILES.get(shard, user_id) or b"{}"))


@job(86_400.0, queue=CLOSING.table)
def finish_deactivations(shard: Shard) -> None:
    for key, _ in CLOSING.under(shard):
        _empty(shard, *parts_of(key, str))


def _clear_for_owner(shard: Shard, user_id: str, keep_data: bool | None) -> None:
    """A stranger's ignore list, push rules, secret storage or key backup must not be inherited."""
    refuse_if_deactivated(shard, user_id)
    if keep_data is None:
        raise invalid_param(
            "This account is locked, as it took the name of one that a restore lost. If its owner "
            'registered it, add "keep_data": true. If a stranger did, add "keep_data": false, '
            "which deletes its account data, key backups and profile"
        )
    if not keep_data:
        remove_links(shard, user_id)
        remove_other_devices(shard, user_id, None)
        put_profile(shard, user_id, {"displayname": localpart_of(user_id)})
        add_task(shard, Task(SPREAD_PROFILE, user_id))
        CLOSING.put(shard, user_id, value=True)
    _empty(shard, user_id)


def _empty(shard: Shard, user_id: str) -> None:
    """Drop a closed or locked account's private data, unless that is done."""
    with shard.lock(("closing", user_id)):
        if CLOSING.get(shard, user_id) is None:
            return
        delete_all_backups(shard, user_id)
        for rows in (account_data.POSITIONS, account_data.ENTRIES, FILTERS, TRUSTED, HELD_DATA):
            purge(shard, rows, user_id)
        clear_signed_out(shard, user_id)
        purge(shard, OWN_CHANGES, user_id)
        for quota in (account_data.QUOTA, TRUST_QUOTA):
            USED.delete(shard, user_id, quota.name)
        CLOSING.delete(shard, user_id)
