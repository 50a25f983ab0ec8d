"""What only a bridge may do as one of its users."""

import secrets

from msgspec import Struct

from cairn.accounts.bridges import PUPPETS, registry_of
from cairn.accounts.devices import NewDevice, rename_device, sign_in
from cairn.accounts.identities import LINKS
from cairn.accounts.lifecycle import open_account, refuse_if_taken
from cairn.accounts.lost_names import refuse_if_lost
from cairn.accounts.sessions import DEVICES
from cairn.accounts.users import ACCOUNTS, Account, Sanctions, refuse_if_deactivated
from cairn.cluster.restores import last_restore
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import membership_of
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.identifiers import localpart_of
from cairn.rooms.actions.members import change_other_dated, change_own_dated
from cairn.rooms.actions.sending import send_dated_message, send_dated_state
from cairn.runtime.clock import now_ms


class Puppet(Struct, array_like=True):
    is_admin: bool
    sanctions: Sanctions
    incarnation: str


@operation("bridges.assume")
def assume(shard: Shard, user_id: str, bridge_id: str, device_id: str) -> Puppet:
    bridge, account = registry_of(shard).by_id.get(bridge_id), ACCOUNTS.get(shard, user_id)
    if bridge is None or not bridge.has_user(user_id):
        raise forbidden(f"{user_id} is outside the namespaces of this bridge")
    if account is None and last_restore(shard) and bridge.owns_user(user_id):
        # The bridge may remember a registration that the restore has lost, and never repeat it.
        create_puppet(shard, user_id, bridge_id, None)
        account = ACCOUNTS.get(shard, user_id)
    if account is None or account.is_locked:
        raise forbidden(f"This bridge has not registered {user_id}")
    refuse_if_deactivated(shard, user_id)
    if not device_id:
        return Puppet(account.is_admin, account.sanctions, bridge.incarnation)
    if (device := DEVICES.get(shard, user_id, device_id)) is None:
        raise MatrixError(400, "M_UNKNOWN_DEVICE", f"{user_id} has no device {device_id}")
    if not device.is_signed_in(shard):
        # A restore has ended every session, and a bridge has no reason to sign in again.
        sign_in(shard, user_id, _tokenless(device_id, None, device.seen_address), None)
    return Puppet(account.is_admin, account.sanctions, device.incarnation)


def is_a_persons(shard: Shard, user_id: str, account: Account | None) -> bool:
    """Whether someone can sign in to it with no bridge, by a password or through a provider."""
    return bool(account and account.password_hash) or any(LINKS.under(shard, user_id))


@command("bridges.create_puppet")
def create_puppet(shard: Shard, user_id: str, bridge_id: str, device: NewDevice | None) -> None:
    registry, account = registry_of(shard), Account(now_ms())
    if (bridge := registry.by_id.get(bridge_id)) is None:
        raise forbidden("This bridge has been removed")
    registry.check_user(user_id, bridge)
    refuse_if_taken(shard, user_id)
    # A name that only this bridge could have had is its own to take back after a restore.
    if not bridge.owns_user(user_id) and (restore := last_restore(shard)):
        refuse_if_lost(shard, user_id)
        account.taken_after_ms = restore.restored_ms
    open_account(shard, user_id, account, localpart_of(user_id), None, False)
    PUPPETS.put(shard, user_id, value=bridge_id)
    if device is not None:
        sign_in(shard, user_id, device, None)


@command("bridges.put_device")
def put_device(shard: Shard, user_id: str, device_id: str, name: str | None, address: str) -> bool:
    """True if the device is new."""
    if is_new := DEVICES.get(shard, user_id, device_id) is None:
        sign_in(shard, user_id, _tokenless(device_id, name, address), None)
    else:
        rename_device(shard, user_id, device_id, name)
    return is_new


def _tokenless(device_id: str, name: str | None, address: str) -> NewDevice:
    return NewDevice(device_id, secrets.token_bytes(32), name, address)


send_message_at = operation("bridges.send_message_at")(send_dated_message)
send_state_at = command("bridges.send_state_at")(send_dated_state)
change_own_at = command("bridges.change_own_at", subject=membership_of("user_id"))(change_own_dated)
change_other_at = command("bridges.change_other_at", subject=membership_of("target"))(
    change_other_dated
)
