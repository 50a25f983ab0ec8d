"""A user's devices, and the feed from which fronts recognise their access tokens."""

import msgspec

from cairn.accounts.users import ACCOUNTS, Account, Sanctions
from cairn.cluster.restores import Restore, last_restore, session_generation
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import Topic
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden
from cairn.runtime.clock import now_ms

MAX_DEVICES = 500
ENDED = -1
"""A generation of sessions that is never the present one."""


Started = tuple[bytes, str, int, int]
"""Token hash, device ID, when it was last seen, and when the token expires or else 0."""


class Renewal(msgspec.Struct, array_like=True):
    token_hash: bytes
    """Of the refresh token."""
    expires_ms: int
    """When the access token stops working."""
    earlier_hash: bytes = b""
    """Of the refresh token before, until the client shows that it got the new ones."""
    replaced_hashes: list[bytes] = []
    """Of the access tokens before, which the client may still hold or have requests under."""


class Device(msgspec.Struct, array_like=True):
    token_hash: bytes
    """The SHA-256 of the device's one access token. The token itself is never stored."""
    name: str | None
    seen_ms: int
    seen_address: str
    renewal: Renewal | None = None
    generation: int = 0
    """The shard's `session_generation` when the device signed in."""
    incarnation: str = ""
    """Tells it from a deleted device that had its ID. Empty if it was made before level 7."""

    def is_signed_in(self, shard: Shard) -> bool:
        """Otherwise its tokens get a soft logout. It keeps its keys and its inbox."""
        return self.generation == session_generation(shard)

    def token_hashes(self) -> list[bytes]:
        """Of every token that its client may hold."""
        if (renewal := self.renewal) is None:
            return [self.token_hash]
        return [self.token_hash, renewal.token_hash, renewal.earlier_hash, *renewal.replaced_hashes]

    def started(self, device_id: str) -> Started:
        """A refreshed token counts as never seen, so that a front reports its first use."""
        if self.renewal is None:
            return self.token_hash, device_id, self.seen_ms, 0
        seen_ms = 0 if self.renewal.earlier_hash else self.seen_ms
        return self.token_hash, device_id, seen_ms, self.renewal.expires_ms

    def shown(self, device_id: str) -> JsonObject:
        """As its owner and the server's admins see it. matrix-nio insists on a name."""
        seen = {"last_seen_ts": self.seen_ms, "last_seen_ip": self.seen_address}
        return {"device_id": device_id, "display_name": self.name or "", **seen}


class Sessions(msgspec.Struct, array_like=True):
    is_admin: bool
    started: list[Started] = []
    ended: list[bytes] = []
    restore: Restore | None = None
    """The last one, in a feed's first update."""
    sanctions: Sanctions | None = None
    """None if they have not changed."""
    incarnations: dict[str, str] = {}
    """Of the devices in `started` that have one."""

    def starting(self, devices: dict[str, Device]) -> "Sessions":
        self.started = [each.started(device_id) for device_id, each in devices.items()]
        self.incarnations = {k: each.incarnation for k, each in devices.items() if each.incarnation}
        return self


DEVICES = Records(
    91,
    "devices",
    Device,
    Retention(Keep.FLOOR, f"Until logout, up to {MAX_DEVICES} a user."),
)


@operation("accounts.list_devices")
def list_devices(shard: Shard, user_id: str) -> dict[str, Device]:
    return {parts_of(key, str)[0]: device for key, device in DEVICES.under(shard, user_id)}


def is_signed_in(shard: Shard, user_id: str, device_id: str) -> bool:
    device = DEVICES.get(shard, user_id, device_id)
    return device is not None and device.is_signed_in(shard)


def require_device(shard: Shard, user_id: str, device_id: str) -> None:
    """For a write whose request was authenticated before its device was signed out."""
    if not is_signed_in(shard, user_id, device_id):
        raise forbidden("This device has been signed out")


def _all_sessions(shard: Shard, user_id: str) -> Sessions:
    account = ACCOUNTS.get(shard, user_id) or Account(0)
    devices = list_devices(shard, user_id).items()
    update = Sessions(account.is_admin, restore=last_restore(shard), sanctions=account.sanctions)
    return update.starting({key: each for key, each in devices if each.is_signed_in(shard)})


SESSIONS = Topic("sessions", Sessions, _all_sessions)


@operation("accounts.read_sessions")
def read_sessions(shard: Shard, user_id: str) -> Sessions:
    """Only for a cluster that has handed over. Both clusters of a move run the same release."""
    return _all_sessions(shard, user_id)


@operation("accounts.note_seen")
def note_seen(shard: Shard, user_id: str, device_id: str, token_hash: bytes, address: str) -> None:
    if (device := DEVICES.get(shard, user_id, device_id)) and device.token_hash == token_hash:
        if device.renewal is not None:
            device.renewal.earlier_hash = b""
        device.seen_ms, device.seen_address = now_ms(), address
        DEVICES.put(shard, user_id, device_id, value=device)
