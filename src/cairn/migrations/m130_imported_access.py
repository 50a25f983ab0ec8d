"""0.6.0's move from Synapse left bots' names free, pushers running, and erasures unfinished."""

import logging
import math

from cairn.accounts.erasures import ERASURES, outdate_rendered
from cairn.accounts.held_data import HELD_DATA
from cairn.accounts.identities import list_links
from cairn.accounts.memberships import MEMBERSHIPS, memberships_of
from cairn.accounts.profiles import put_profile
from cairn.accounts.sessions import DEVICES
from cairn.accounts.users import ACCOUNTS, Account, is_deactivated
from cairn.cluster.restores import last_restore
from cairn.cluster.shard.eras import Eras
from cairn.cluster.shard.import_phase import IMPORTING
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.rooms.actions.notices import notices_user
from cairn.runtime.clock import now_ms
from cairn.services.push.pushers import PUSHERS, read_pushers, remove_pusher

logger = logging.getLogger(__name__)


@migration(130)
def close_leaks_of_old_import(shard: Shard, progress: Progress) -> None:
    if IMPORTING.get(shard) is None:
        return
    for key, _ in MEMBERSHIPS.table.under(shard, start=progress.cursor):
        _reserve_name(shard, *parts_of(key, str, str))
        progress.save(key)
        shard.pause()
    for key, _ in PUSHERS.table.under(shard):
        _stop_pushers_if_barred(shard, *parts_of(key, str))
        shard.pause()


@migration(131)
def finish_erasures_of_old_import(shard: Shard, progress: Progress) -> None:
    if IMPORTING.get(shard) is None:
        return
    for key, _ in HELD_DATA.table.under(shard):
        if is_deactivated(shard, *parts_of(key, str)):
            HELD_DATA.table.delete(shard, key)
        shard.pause()
    for key, _ in ERASURES.table.under(shard):
        [user_id] = parts_of(key, str)
        for erasure in (erasures := ERASURES.get(shard, user_id) or []):
            if shard.local(Eras).has(0, erasure.position):  # The import was era 0.
                erasure.position = 0
        ERASURES.put(shard, user_id, value=erasures)
        outdate_rendered(shard)
        shard.pause()


def _reserve_name(shard: Shard, user_id: str, room_id: str) -> None:
    held = MEMBERSHIPS.get(shard, user_id, room_id)
    if not (held and held.room_position) or held.membership == "invite" or held.is_from_outside:
        return
    if account := ACCOUNTS.get(shard, user_id):
        if held.membership == "join" and 0 < held.recorded_ms < account.created_ms:
            logger.warning(
                "%s was in %s before its account was made. Deactivate it if a stranger made it",
                user_id,
                room_id,
            )
    elif last_restore(shard) is None and user_id != notices_user(shard.server_name):
        # After a restore, `lost_names` guards every such name.
        ACCOUNTS.put(shard, user_id, value=Account(0))
        put_profile(shard, user_id, {})


def _stop_pushers_if_barred(shard: Shard, user_id: str) -> None:
    """Only those of devices that have not signed in since the move took their tokens."""
    account = ACCOUNTS.get(shard, user_id)
    if account is None or account.password_hash or not _was_barred(shard, user_id):
        return
    for pusher in read_pushers(shard, user_id):
        device = DEVICES.get(shard, user_id, pusher.device_id)
        if device and device.renewal and not device.renewal.token_hash:
            remove_pusher(shard, user_id, *pusher.id)


def _was_barred(shard: Shard, user_id: str) -> bool:
    def rows(table: str) -> list[JsonObject]:
        return [decode_object(row) for _, row in HELD_DATA.under(shard, user_id, table)]

    ends = (row["expiration_ts_ms"] for row in rows("account_validity"))
    had_password = any(row.get("password_hash") for row in rows("users"))
    copied_ms = min((held.recorded_ms for _, held in memberships_of(shard, user_id)), default=0)
    has_expired = any(
        not _has_outlived(shard, user_id, math.inf if had_password else max(end, copied_ms))
        for end in ends
        if end < now_ms()
    )
    return any(
        has_expired or row["shadow_banned"] or row["approved"] is False for row in rows("users")
    )


def _has_outlived(shard: Shard, user_id: str, end_ms: float) -> bool:
    """The date may have passed since the move, or Synapse may not have enforced it.

    An admin can give a past date. So a visit counts only if it also followed the move, and never
    for an account whose password the move took away.
    """
    devices = [device for _, device in DEVICES.under(shard, user_id)]
    return any(not link.is_barred for link in list_links(shard, user_id)) or any(
        each.seen_ms > end_ms or each.renewal is None or each.renewal.token_hash for each in devices
    )
