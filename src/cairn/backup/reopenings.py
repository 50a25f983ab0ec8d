"""Telling from two backups of a shard which accounts were closed and reopened in between.

Such an account may have changed hands, so its new password must not open its earlier rooms.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from cairn.accounts.account_data import POSITIONS
from cairn.accounts.erasures import ERASURES
from cairn.accounts.identities import LINKS
from cairn.accounts.memberships import PENDING, memberships_of
from cairn.accounts.sessions import DEVICES
from cairn.accounts.users import ACCOUNTS, REOPENINGS, Account
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import key_of, parts_of
from cairn.cluster.tasks.queue import LEAVE_ROOMS, TASKS


def closed_between(old: Shard, new: Shard) -> Iterator[tuple[str, Account]]:
    """Accounts that are open in both, as they were in between.

    Format 6 counted no reopenings. But only closing erases an account, or drops its account data.
    """
    for user_id, account in _open_in_both(old, new):
        before, after = (len(ERASURES.get(each, user_id) or ()) for each in (old, new))
        kinds = (kind for kind, _ in POSITIONS.table.under(old, key_of(user_id)))
        if (
            REOPENINGS.get(old, user_id) != REOPENINGS.get(new, user_id)
            or after > before
            or any(POSITIONS.table.get(new, kind) is None for kind in kinds)
        ):
            closed = replace(account, is_deactivated=True, is_erased=after > before)
            yield user_id, replace(closed, password_hash="")


def left_if_closed(old: Shard, new: Shard) -> Iterator[tuple[str, list[str]]]:
    """Before format 7: accounts that may have a new holder, and the rooms that they left.

    A closing would have ended their devices and account data. The holder may still be the same,
    so nothing of theirs is deleted.
    """
    leaving = {task.subject for _, task in TASKS.under(new) if task.kind == LEAVE_ROOMS}
    for user_id, account in _open_in_both(old, new):
        key = key_of(user_id)
        kept = (DEVICES.table.get(new, device) for device, _ in DEVICES.table.under(old, key))
        if any(kept) or any(POSITIONS.table.under(old, key)):
            continue
        if not _has_new_way_in(old, new, user_id, account):
            continue
        before, after = _rooms_of(old, user_id), _rooms_of(new, user_id)
        if user_id in leaving:
            after = set()
        if left := before - after:
            yield user_id, sorted(left)


def _has_new_way_in(old: Shard, new: Shard, user_id: str, account: Account) -> bool:
    was = ACCOUNTS.get(old, user_id)
    if account.password_hash not in ("", was and was.password_hash):
        return True
    return any(
        LINKS.table.get(old, key) is None for key, _ in LINKS.table.under(new, key_of(user_id))
    )


def _open_in_both(old: Shard, new: Shard) -> Iterator[tuple[str, Account]]:
    for key, was in ACCOUNTS.under(old):
        [user_id] = parts_of(key, str)
        account = ACCOUNTS.get(new, user_id)
        if account and not (was.is_deactivated or account.is_deactivated):
            yield user_id, account


def _rooms_of(shard: Shard, user_id: str) -> set[str]:
    held = memberships_of(shard, user_id)
    return {room for room, each in held if each.membership in ("join", *PENDING)}
