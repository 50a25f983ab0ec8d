"""A user's devices, and the feed from which fronts recognise their access tokens."""

import msgspec

from cairn.accounts.users import ACCOUNTS
from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard, now_ms
from cairn.cluster.tables import Keep, Records, Retention, parts_of
from cairn.cluster.topics import Topic
from cairn.protocol.canonical import JsonObject

MAX_DEVICES = 500


class Device(msgspec.Struct, array_like=True):
    token_hash: bytes
    """The SHA-256 of the device's one access token. The token itself is never stored."""
    name: str | None
    seen_ms: int
    seen_address: str

    def shown(self, device_id: str) -> JsonObject:
        """As its owner and the server's admins see it."""
        seen = {"last_seen_ts": self.seen_ms, "last_seen_ip": self.seen_address}
        named = {} if self.name is None else {"display_name": self.name}
        return {"device_id": device_id, **named, **seen}


class Sessions(msgspec.Struct, array_like=True):
    is_admin: bool
    started: list[tuple[bytes, str, int]] = []
    """Token hash, device ID and when it was last seen."""
    ended: list[bytes] = []


DEVICES = Records(
    91,
    "devices",
    Device,
    Retention(Keep.FLOOR, f"Until logout. Past {MAX_DEVICES} a user, the longest unused goes."),
)


@operation
def list_devices(shard: Shard, user_id: str) -> dict[str, Device]:
    return {parts_of(key, str)[0]: device for key, device in DEVICES.under(shard, user_id)}


def _all_sessions(shard: Shard, user_id: str) -> Sessions:
    account = ACCOUNTS.get(shard, user_id)
    devices = list_devices(shard, user_id).items()
    started = [(device.token_hash, device_id, device.seen_ms) for device_id, device in devices]
    return Sessions(account is not None and account.is_admin, started)


SESSIONS = Topic("sessions", Sessions, _all_sessions)


@operation
def note_seen(shard: Shard, user_id: str, device_id: str, address: str) -> None:
    if device := DEVICES.get(shard, user_id, device_id):
        device.seen_ms, device.seen_address = now_ms(), address
        DEVICES.put(shard, user_id, device_id, value=device)
