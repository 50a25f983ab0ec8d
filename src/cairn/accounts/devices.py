"""Signing devices in and out.

A sign-out ends all its tokens in one step. What the devices leave behind is too much for that
step, so it is noted there, and whichever owner has the shard clears it.
"""

from collections.abc import Callable

import msgspec

from cairn.accounts.cross_signing import is_signing_key
from cairn.accounts.device_keys import (
    device_details,
    forget_device_keys,
    hide_device_keys,
    show_device_keys,
)
from cairn.accounts.device_lists import device_changed
from cairn.accounts.imported_limits import limit_for
from cairn.accounts.one_time_keys import forget_keys
from cairn.accounts.pool import Kind
from cairn.accounts.quotas import limit_reached
from cairn.accounts.sessions import (
    DEVICES,
    ENDED,
    MAX_DEVICES,
    SESSIONS,
    Device,
    Renewal,
    Sessions,
    list_devices,
)
from cairn.accounts.to_device import empty_inbox
from cairn.accounts.users import account_locked, require_account
from cairn.cluster.restores import session_generation
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import forbidden, not_found
from cairn.runtime.clock import now_ms

ON_SIGN_OUT: list[Callable[[Shard, str], None]] = []
"""Each ends what a user's former devices could still be sent, in the same step, with no pause."""

SIGNED_OUT = Records(
    210, "signed-out devices", bool, Retention(Keep.QUEUE, "Until cleared.", (WORKING,))
)
KIND = Kind("devices", DEVICES.table)


class NewDevice(msgspec.Struct, array_like=True):
    device_id: str
    token_hash: bytes
    name: str | None
    address: str
    renewal: Renewal | None = None


@command("accounts.sign_in")
def sign_in(shard: Shard, user_id: str, new: NewDevice, password_hash: str | None) -> None:
    """`password_hash` is the one that the front checked. It may have been changed since."""
    with shard.lock(("devices", user_id)):
        clear_signed_out(shard, user_id)
        account = require_account(shard, user_id)
        if account.is_deactivated or password_hash not in (None, account.password_hash):
            raise forbidden("Invalid username or password")
        if account.is_locked_by_admin:
            raise account_locked()
        if is_signing_key(shard, user_id, new.device_id):
            raise forbidden("That device ID is the name of a cross-signing key")
        devices = list_devices(shard, user_id)
        old = devices.get(new.device_id)
        most = limit_for(shard, user_id, "devices", MAX_DEVICES, len(devices))
        if old is None and len(devices) >= most:
            raise limit_reached(
                f"This account has {most} devices, which is the most. Sign some out from "
                "one of them, sign in with the ID of one, or ask an admin to remove some"
            )
        if old is None and devices:  # The first was let in with the account.
            KIND.admit(shard, user_id, len(user_id) + len(msgspec.msgpack.encode(new)))
        name = old.name if old else new.name
        generation = session_generation(shard)
        device = Device(new.token_hash, name, now_ms(), new.address, new.renewal, generation)
        device.incarnation = old.incarnation if old else new.token_hash[:8].hex()
        DEVICES.put(shard, user_id, new.device_id, value=device)
        if old and old.generation == ENDED:
            show_device_keys(shard, user_id, new.device_id)
        update = Sessions(account.is_admin, ended=[old.token_hash] if old else [])
        SESSIONS.publish(shard, user_id, update.starting({new.device_id: device}), urgent=True)
        if old is None:
            device_changed(
                shard, user_id, new.device_id, device_details(shard, user_id, new.device_id)
            )


@command("accounts.remove_devices")
def remove_devices(shard: Shard, user_id: str, device_ids: list[str]) -> None:
    ended = []
    for device_id in device_ids:
        if device := DEVICES.get(shard, user_id, device_id):
            DEVICES.delete(shard, user_id, device_id)
            SIGNED_OUT.put(shard, user_id, device_id, value=True)
            ended.append(device.token_hash)
    _end_sessions(shard, user_id, ended)
    clear_signed_out(shard, user_id)
    # A run that was cut short may have left its urgent update still on its way.
    shard.await_effects()


@command("accounts.remove_other_devices")
def remove_other_devices(shard: Shard, user_id: str, keep: str | None) -> None:
    remove_devices(shard, user_id, [d for d in list_devices(shard, user_id) if d != keep])


def suspend_devices(shard: Shard, user_id: str) -> None:
    """Give each a soft logout, and hide its keys from others until it signs in again."""
    devices = list_devices(shard, user_id)
    for device_id, device in devices.items():
        device.generation = ENDED
        DEVICES.put(shard, user_id, device_id, value=device)
        hide_device_keys(shard, user_id, device_id)
    _end_sessions(shard, user_id, [device.token_hash for device in devices.values()])
    shard.await_effects()


def _end_sessions(shard: Shard, user_id: str, token_hashes: list[bytes]) -> None:
    if token_hashes:
        update = Sessions(require_account(shard, user_id).is_admin, ended=token_hashes)
        SESSIONS.publish(shard, user_id, update, urgent=True)
        for end in ON_SIGN_OUT:
            end(shard, user_id)


def clear_signed_out(shard: Shard, user_id: str) -> None:
    """None is left when it returns, so a device ID that is used again inherits nothing."""
    with shard.lock(("devices", user_id)):
        while row := next(SIGNED_OUT.under(shard, user_id), None):
            [device_id] = parts_of(row[0], str)
            empty_inbox(shard, user_id, device_id)
            forget_keys(shard, user_id, device_id)
            forget_device_keys(shard, user_id, device_id)
            device_changed(shard, user_id, device_id, {"deleted": True})
            SIGNED_OUT.delete(shard, user_id, device_id)
            shard.pause()


@job(600.0, queue=SIGNED_OUT.table)
def finish_sign_outs(shard: Shard) -> None:
    for key, _ in SIGNED_OUT.under(shard):
        clear_signed_out(shard, parts_of(key, str, str)[0])


@operation("accounts.read_device")
def read_device(shard: Shard, user_id: str, device_id: str) -> Device:
    device = DEVICES.get(shard, user_id, device_id)
    if device is None:
        raise not_found("There is no such device")
    return device


@command("accounts.rename_device")
def rename_device(shard: Shard, user_id: str, device_id: str, name: str | None) -> None:
    device = read_device(shard, user_id, device_id)
    if name is not None and name != device.name:
        KIND.admit(shard, user_id, len(name.encode()) - len((device.name or "").encode()))
        device.name = name
        DEVICES.put(shard, user_id, device_id, value=device)
        device_changed(shard, user_id, device_id, device_details(shard, user_id, device_id))
    else:
        shard.await_effects()
