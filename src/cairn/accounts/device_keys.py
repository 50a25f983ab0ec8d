"""The identity keys that a user's devices publish."""

from typing import ClassVar

from cairn.accounts.device_lists import device_changed
from cairn.accounts.one_time_keys import CLAIMED, KEYS, STOCKS, Keys, add_keys
from cairn.accounts.pool import Kind
from cairn.accounts.quotas import ROW_BYTES, MeasuredQuota
from cairn.accounts.sessions import DEVICES, require_device
from cairn.cluster.restores import last_restore
from cairn.cluster.settings import Section
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.tasks.queue import Task, add_task
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.signing import signatures_by, signed_bytes

MAX_KEY_BYTES = 8 << 10
MAX_SIGNED_KEY_BYTES = 64 << 10
"""A key with the signatures that have since been added to it."""


class DeviceSettings(Section, frozen=True):
    table: ClassVar[str] = "devices"

    share_names: bool = False
    """Tell other servers the names of members' devices."""


DEVICE_KEYS = Records(105, "device keys", bytes, Retention(Keep.FLOOR, "Until logout, 8 KiB each."))
HIDDEN_KEYS = Records(
    239, "hidden device keys", bytes, Retention(Keep.FLOOR, "Until the device signs in or out.")
)
"""A client uploads its keys only once, so those of a suspended device must be kept."""
TELL_KEYLESS = "tell a member of a device without keys"
_TABLES = (each.table for each in (DEVICE_KEYS, HIDDEN_KEYS, STOCKS, KEYS, CLAIMED))
KEY_QUOTA = MeasuredQuota.of(Kind("keys of signed-in devices", *_TABLES), 16 << 20, share=0.04)


@command("accounts.upload_keys")
def upload_keys(
    shard: Shard, user_id: str, device_id: str, identity: bytes | None, once: Keys, fallback: Keys
) -> dict[str, int]:
    """Store what a device uploaded, and return its one-time key counts.

    A new device may overdraw, so that the member can use it to sign the others out.
    """
    sizes = [2 * len(name.encode()) + len(key) for name, key in (*once.items(), *fallback.items())]
    sizes += [len(identity)] if identity else []
    size = sum(sizes) + len(sizes) * (2 * ROW_BYTES + len((user_id + device_id).encode()))
    is_new = DEVICE_KEYS.get(shard, user_id, device_id) is None and identity is not None
    KEY_QUOTA.admit(shard, user_id, size, overdraft=is_new)
    require_device(shard, user_id, device_id)
    is_keyless = identity is None and _has_lost_its_keys(shard, user_id, device_id)
    stock = add_keys(shard, user_id, device_id, once, fallback)
    if is_keyless and (once or fallback):
        add_task(shard, Task(TELL_KEYLESS, user_id, device_id.encode()))
    if identity is not None:
        old = device_keys_of(shard, user_id, device_id)
        keys = keep_signatures(decode_object(identity), old, user_id)
        if keys != old:
            put_device_keys(shard, user_id, device_id, keys)
        else:
            shard.await_effects()
    return stock.reported_counts()


def device_keys_of(shard: Shard, user_id: str, device_id: str) -> JsonObject | None:
    stored = DEVICE_KEYS.get(shard, user_id, device_id)
    return None if stored is None else decode_object(stored)


def put_device_keys(shard: Shard, user_id: str, device_id: str, keys: JsonObject) -> None:
    DEVICE_KEYS.put(shard, user_id, device_id, value=encode_canonical(keys))
    device_changed(shard, user_id, device_id, device_details(shard, user_id, device_id))


def device_details(shard: Shard, user_id: str, device_id: str) -> JsonObject:
    """What other servers are told of a device."""
    details: JsonObject = {}
    if keys := device_keys_of(shard, user_id, device_id):
        details["keys"] = keys
    device = DEVICES.get(shard, user_id, device_id)
    if device and device.name and shard.settings.of(DeviceSettings).share_names:
        details["device_display_name"] = device.name
    return details


def keep_signatures(new: JsonObject, old: JsonObject | None, user_id: str) -> JsonObject:
    """Uploading the same key again must not undo its verification."""
    if old is None or signed_bytes(old) != signed_bytes(new) or not signatures_by(old, user_id):
        return new
    own = signatures_by(old, user_id) | signatures_by(new, user_id)
    merged = new | {"signatures": new.get("signatures", {}) | {user_id: own}}
    return merged if len(encode_canonical(merged)) <= MAX_SIGNED_KEY_BYTES else new


def forget_device_keys(shard: Shard, user_id: str, device_id: str) -> None:
    DEVICE_KEYS.delete(shard, user_id, device_id)
    HIDDEN_KEYS.delete(shard, user_id, device_id)


def hide_device_keys(shard: Shard, user_id: str, device_id: str) -> None:
    if stored := DEVICE_KEYS.get(shard, user_id, device_id):
        HIDDEN_KEYS.put(shard, user_id, device_id, value=stored)
        DEVICE_KEYS.delete(shard, user_id, device_id)
        device_changed(shard, user_id, device_id, {"deleted": True})


def show_device_keys(shard: Shard, user_id: str, device_id: str) -> None:
    if stored := HIDDEN_KEYS.get(shard, user_id, device_id):
        HIDDEN_KEYS.delete(shard, user_id, device_id)
        put_device_keys(shard, user_id, device_id, decode_object(stored))


def _has_lost_its_keys(shard: Shard, user_id: str, device_id: str) -> bool:
    """For an upload without identity keys: whether it is the first that a restored server has."""
    return last_restore(shard) is not None and not (
        STOCKS.get(shard, user_id, device_id) or DEVICE_KEYS.get(shard, user_id, device_id)
    )
