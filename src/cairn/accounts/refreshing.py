"""Replacing a device's access token, for clients that asked for one that expires."""

from cairn.accounts.sessions import DEVICES, SESSIONS, Renewal, Sessions
from cairn.accounts.users import account_locked, require_account
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of


@command("accounts.refresh_session")
def refresh_session(
    shard: Shard, user_id: str, presented: bytes, token_hash: bytes, renewal: Renewal
) -> bool:
    """False if no device has that refresh token. It works until its replacement is used."""
    for key, device in DEVICES.under(shard, user_id):
        old = device.renewal if device.is_signed_in(shard) else None
        if old and presented in (old.token_hash, old.earlier_hash):
            if require_account(shard, user_id).is_locked_by_admin:
                raise account_locked()
            device_id, ended = parts_of(key, str)[0], device.token_hash
            device.token_hash = token_hash
            # After a repeat, the client may still hold the token from before its first try.
            replaced = [ended] if presented == old.token_hash else [*old.replaced_hashes[:1], ended]
            device.renewal = Renewal(renewal.token_hash, renewal.expires_ms, presented, replaced)
            DEVICES.put(shard, user_id, device_id, value=device)
            is_admin = require_account(shard, user_id).is_admin
            update = Sessions(is_admin, ended=[ended]).starting({device_id: device})
            SESSIONS.publish(shard, user_id, update, urgent=True)
            return True
    return False


@operation("accounts.refreshed_device")
def refreshed_device(shard: Shard, user_id: str, token_hash: bytes) -> tuple[str, bool] | None:
    """The device of a token that was only replaced, and whether its new one is still unused."""
    for key, device in DEVICES.under(shard, user_id):
        renewal = device.renewal if device.is_signed_in(shard) else None
        if renewal and token_hash in renewal.replaced_hashes:
            return parts_of(key, str)[0], bool(renewal.earlier_hash)
    return None
