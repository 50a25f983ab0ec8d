"""Reading many users' published keys at once."""

import msgspec

from cairn.accounts.cross_signing import SIGNING_KEYS
from cairn.accounts.device_keys import DEVICE_KEYS
from cairn.accounts.device_lists import version_of
from cairn.accounts.sessions import list_devices
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of

PAGE_BYTES = 1 << 20


class PublishedKeys(msgspec.Struct, array_like=True):
    version: int
    devices: dict[str, tuple[bytes, str | None]]
    """Each device's keys as JSON, and its name."""
    signing: dict[str, bytes]

    @property
    def size(self) -> int:
        keys = [*self.signing.values(), *(key for key, _ in self.devices.values())]
        return sum(map(len, keys))


@operation("accounts.published_keys")
def published_keys(shard: Shard, index: int, user_ids: list[str]) -> dict[str, PublishedKeys]:
    """Those of the first so many users."""
    found, size = {}, 0
    for user_id in user_ids:
        devices = {
            device_id: (keys, device.name)
            for device_id, device in list_devices(shard, user_id).items()
            if (keys := DEVICE_KEYS.get(shard, user_id, device_id))
        }
        signing = {
            parts_of(usage, str)[0]: key for usage, key in SIGNING_KEYS.under(shard, user_id)
        }
        found[user_id] = PublishedKeys(version_of(shard, user_id), devices, signing)
        if (size := size + found[user_id].size) > PAGE_BYTES:
            break
        shard.pause()
    return found
