"""Storing an imported account, past the limits that bind its later writes. Nobody is told."""

from collections import Counter

from msgspec import Struct

from cairn.accounts import account_data, backups, one_time_keys, to_device
from cairn.accounts.cross_signing import SIGNING_KEYS, TRUST_QUOTA, TRUSTED
from cairn.accounts.device_keys import DEVICE_KEYS, device_details
from cairn.accounts.device_lists import DEVICE_UPDATE, VERSIONS, tell_own_devices, version_of
from cairn.accounts.devices import SIGNED_OUT, clear_signed_out
from cairn.accounts.erasures import note_erasure
from cairn.accounts.filters import FILTERS
from cairn.accounts.held_data import HELD_DATA
from cairn.accounts.identities import Link, add_link, claim_identity
from cairn.accounts.memberships import MEMBERSHIPS, PENDING, Membership, forget, record
from cairn.accounts.profiles import put_profile
from cairn.accounts.purging import purge
from cairn.accounts.registration_tokens import TOKENS, RegistrationToken
from cairn.accounts.sessions import DEVICES, Device, list_devices
from cairn.accounts.users import ACCOUNTS, Account
from cairn.cluster.budget.payers import Payer
from cairn.cluster.outbox import post
from cairn.cluster.shard.budget_classes import TO_DEVICE
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import LEAVE_ROOMS, SPREAD_PROFILE, Task, add_task
from cairn.protocol.canonical import decode_object
from cairn.rooms.outbox.outbound import queue_edu
from cairn.runtime.clock import now_ms


class AccountCopy(Struct):
    account: Account
    profile: bytes
    signing_keys: dict[str, bytes]
    list_version: int
    """The last `stream_id` that other servers may have had in an update of its devices."""


class DeviceCopy(Struct):
    device_id: str
    device: Device
    keys: bytes | None
    one_time: list[tuple[str, bytes]]
    """Oldest first."""
    fallbacks: list[one_time_keys.Fallback]


@operation("importing.copy_account")
def copy_account(shard: Shard, user_id: str, copy: AccountCopy) -> None:
    old = ACCOUNTS.get(shard, user_id)
    if copy.account.is_erased != bool(old and old.is_erased):
        until_ms = None if copy.account.is_erased else 0  # The source undoes an erasure wholly.
        for index in range(shard.host.shard_count):
            post(shard, note_erasure, index, user_id, until_ms)
    SIGNING_KEYS.delete_under(shard, user_id)
    HELD_DATA.delete_under(shard, user_id)
    ACCOUNTS.put(shard, user_id, value=copy.account)
    put_profile(shard, user_id, decode_object(copy.profile))
    for usage, key in copy.signing_keys.items():
        SIGNING_KEYS.put(shard, user_id, usage, value=key)
    VERSIONS.put(shard, user_id, value=copy.list_version)
    tell_own_devices(shard, user_id, about=user_id)
    shard.await_effects()


@operation("importing.copy_devices")
def copy_devices(shard: Shard, user_id: str, copies: list[DeviceCopy]) -> None:
    for copy in copies:
        device = user_id, copy.device_id
        DEVICES.put(shard, *device, value=copy.device)
        one_time_keys.forget_keys(shard, *device)
        DEVICE_KEYS.delete(shard, *device)
        if copy.keys is not None:
            DEVICE_KEYS.put(shard, *device, value=copy.keys)
        counts = Counter[str]()
        for index, row in enumerate(copy.one_time):
            counts[algorithm := row[0].partition(":")[0]] += 1
            one_time_keys.KEYS.put(shard, *device, algorithm, 0, index, value=row)
            shard.pause()
        fallbacks = {each.key_id.partition(":")[0]: each for each in copy.fallbacks}
        if counts or fallbacks:
            stock = one_time_keys.Stock(dict(counts), fallbacks)
            one_time_keys.STOCKS.put(shard, *device, value=stock)
        shard.pause()


@operation("importing.drop_devices")
def drop_devices(shard: Shard, user_id: str, device_ids: list[str]) -> None:
    for device_id in device_ids:
        to_device.drop_adopted(shard, user_id, device_id, None)
        one_time_keys.forget_keys(shard, user_id, device_id)
        DEVICE_KEYS.delete(shard, user_id, device_id)
        DEVICES.delete(shard, user_id, device_id)
        shard.pause()


@operation("importing.drop_messages")
def drop_messages(shard: Shard, user_id: str, messages: list[tuple[str, int]]) -> None:
    for message in messages:
        to_device.drop_adopted(shard, user_id, *message)


@operation("importing.drop_account_data")
def drop_account_data(shard: Shard, user_id: str, room_ids: list[str] | None) -> None:
    """That of these rooms, or all of it."""
    if room_ids is None:
        entries = list(account_data.entries_since(shard, user_id, 0))
    else:
        entries = account_data.room_account_data(shard, user_id, room_ids)
    for entry in entries:
        account_data.remove_account_data(shard, user_id, entry)
        shard.pause()


@operation("importing.empty_account")
def empty_account(shard: Shard, user_id: str) -> None:
    """For one that was closed after it was copied, or is to be copied afresh."""
    drop_devices(shard, user_id, list(list_devices(shard, user_id)))
    drop_account_data(shard, user_id, None)
    FILTERS.delete_under(shard, user_id)
    for _, backup in list(backups.BACKUPS.under(shard, user_id)):
        _drop_backup(shard, user_id, backup.version)


@operation("importing.leave_rooms")
def leave_rooms(shard: Shard, user_id: str) -> None:
    add_task(shard, Task(LEAVE_ROOMS, user_id))


@operation("importing.drop_dehydrated")
def drop_dehydrated(shard: Shard, user_id: str, device_id: str) -> None:
    DEVICES.delete(shard, user_id, device_id)
    SIGNED_OUT.put(shard, user_id, device_id, value=True)
    post(shard, finish_sign_out, user_id)


@operation("importing.finish_sign_out", is_postable=True)
def finish_sign_out(shard: Shard, user_id: str) -> None:
    """It pauses, which a deferred call may not."""
    clear_signed_out(shard, user_id)


@operation("importing.spread_profile")
def spread_profile(shard: Shard, user_id: str) -> None:
    add_task(shard, Task(SPREAD_PROFILE, user_id))


@operation("importing.claim_identities")
def claim_identities(shard: Shard, user_id: str, links: list[Link]) -> None:
    """The links are made at once, as the end of an import waits for only one round of posts."""
    for link in links:
        add_link(shard, user_id, link, False)
        post(shard, claim_identity, link.identity.name, link, False)


@operation("importing.copy_inbox")
def copy_inbox(shard: Shard, user_id: str, messages: list[tuple[str, int, bytes]]) -> None:
    """Each with its device and its position, which old sync tokens acknowledge."""
    for message in messages:
        to_device.adopt_message(shard, user_id, *message)
        shard.pause()


@operation("importing.copy_deliveries")
def copy_deliveries(shard: Shard, user_id: str, origin: str, deliveries: list[bytes]) -> None:
    """So that to-device messages which their server sends again are known for repeats."""
    for delivery in deliveries:
        if not to_device.is_repeat(shard, delivery):
            to_device.remember(shard, delivery, Payer(TO_DEVICE.name, origin))


@operation("importing.copy_account_data")
def copy_account_data(shard: Shard, user_id: str, entries: list[account_data.Entry]) -> None:
    for entry in entries:
        account_data.store_account_data(shard, user_id, entry)
        shard.pause()


@operation("importing.copy_filters")
def copy_filters(shard: Shard, user_id: str, filters: list[tuple[str, bytes]]) -> None:
    for filter_id, definition in filters:
        FILTERS.put(shard, user_id, filter_id, value=(now_ms(), definition))


@operation("importing.copy_trusted_keys")
def copy_trusted_keys(shard: Shard, user_id: str, keys: list[tuple[str, bytes]]) -> None:
    for other, key in keys:
        old = TRUSTED.get(shard, user_id, other) or b""
        TRUST_QUOTA.charge(shard, user_id, len(key) - len(old))
        TRUSTED.put(shard, user_id, other, value=key)
        tell_own_devices(shard, user_id, about=other)


@operation("importing.copy_backup")
def copy_backup(shard: Shard, user_id: str, backup: backups.Backup, is_deleted: bool) -> None:
    """Before its keys. A deleted one only keeps its number from being used again."""
    last = backups.LAST_VERSIONS.get(shard, user_id) or 0
    backups.LAST_VERSIONS.put(shard, user_id, value=max(last, backup.version))
    if is_deleted:
        _drop_backup(shard, user_id, backup.version)
        return
    if old := backups.BACKUPS.get(shard, user_id, backup.version):
        backup.count, backup.size = old.count, old.size
    backups.BACKUPS.put(shard, user_id, backup.version, value=backup)


def _drop_backup(shard: Shard, user_id: str, version: int) -> None:
    """At once, since a guest's or a reactivated account's may come back under the same number."""
    purge(shard, backups.ROOM_KEYS, user_id, version)
    if old := backups.BACKUPS.get(shard, user_id, version):
        backups.QUOTA.charge(shard, user_id, -old.size)
        backups.BACKUPS.delete(shard, user_id, version)


@operation("importing.copy_room_keys")
def copy_room_keys(shard: Shard, user_id: str, keys: list[tuple[int, backups.RoomKey]]) -> None:
    """Each with its backup's version. A key with no JSON has been deleted."""
    for version, key in keys:
        if backup := backups.BACKUPS.get(shard, user_id, version):
            place = user_id, version, key.room_id, key.session_id
            old = backups.ROOM_KEYS.get(shard, *place)
            growth = (key.size if key.json else 0) - (old.size if old else 0)
            backup.count += bool(key.json) - bool(old)
            backup.size += growth
            backups.QUOTA.charge(shard, user_id, growth)
            backups.BACKUPS.put(shard, user_id, version, value=backup)
            if key.json:
                backups.ROOM_KEYS.put(shard, *place, value=key)
            else:
                backups.ROOM_KEYS.delete(shard, *place)


@operation("importing.hold_rows")
def hold_rows(shard: Shard, user_id: str, rows: list[tuple[str, int, bytes]]) -> None:
    for table, number, row in rows:
        HELD_DATA.put(shard, user_id, table, number, value=row)


@operation("importing.copy_membership")
def copy_membership(shard: Shard, user_id: str, room_id: str, membership: Membership) -> None:
    """For any but a join. It adds what no room has told the user's shard."""
    is_forgotten, known = membership.is_forgotten, MEMBERSHIPS.get(shard, user_id, room_id)
    if known and known.membership == "join" and membership.membership in PENDING:
        return  # It raced the join. If it wins, the room will say so.
    if known is None or known.event_id != membership.event_id:
        record(shard, user_id, room_id, membership)
    if is_forgotten:
        forget(shard, user_id, room_id)


@operation("importing.owe_device_update")
def owe_device_update(shard: Shard, user_id: str, device_id: str, servers: list[str]) -> None:
    """An update that follows no other makes its receiver fetch all of the user's keys."""
    details = device_details(shard, user_id, device_id)
    if DEVICES.get(shard, user_id, device_id) is None:
        details = {"deleted": True}
    stream_id = version_of(shard, user_id)
    update = {"user_id": user_id, "device_id": device_id, "stream_id": stream_id, "prev_id": []}
    subject = f"{DEVICE_UPDATE} {user_id}"
    queue_edu(shard, user_id, servers, DEVICE_UPDATE, update | details, subject)


@operation("importing.copy_registration_token")
def copy_registration_token(
    shard: Shard, index: int, name: str, token: RegistrationToken | None
) -> None:
    if token is None:
        TOKENS.delete(shard, name)
    else:
        TOKENS.put(shard, name, value=token)
