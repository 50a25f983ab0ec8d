"""Telling others that a user's devices or signing keys have changed.

A change costs a letter for each of the user's rooms, however many members those have. The layers
that know about rooms and other servers add themselves to `LISTENERS`.
"""

from collections.abc import Callable
from dataclasses import dataclass

from cairn.accounts.stream import announce
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.canonical import JsonObject

DEVICE_UPDATE, SIGNING_UPDATE = "m.device_list_update", "m.signing_key_update"


@dataclass(frozen=True, slots=True)
class Change:
    user_id: str
    edu_type: str = ""
    """What to tell other servers. Empty for a remote user."""
    edu_content: JsonObject | None = None


LISTENERS: list[Callable[[Shard, Change], None]] = []
"""Called on the user's shard, in the step that makes the change. They must not pause."""

VERSIONS = Records(101, "device list versions", int, Retention(Keep.FLOOR, "A row a user."))
OWN_CHANGES = Records(
    102, "own key changes", int, Retention(Keep.FLOOR, "A row a user, and one for each they sign.")
)


def version_of(shard: Shard, user_id: str) -> int:
    """The `stream_id` of the user's last change. It jumps at a restore, so peers fetch the list."""
    return max(VERSIONS.get(shard, user_id) or 0, unused_from(shard))


def publish_change(shard: Shard, change: Change) -> None:
    for listener in LISTENERS:
        listener(shard, change)


def device_changed(shard: Shard, user_id: str, device_id: str, details: JsonObject) -> None:
    """Note a change to a local user's device. `details` go in the update for other servers."""
    previous = version_of(shard, user_id)
    has_predecessor = previous == VERSIONS.get(shard, user_id)
    VERSIONS.put(shard, user_id, value=previous + 1)
    tell_own_devices(shard, user_id, about=user_id)
    update: JsonObject = {
        "user_id": user_id,
        "device_id": device_id,
        "stream_id": previous + 1,
        # With none, Synapse fetches the list, and tells its clients nothing if that is empty.
        "prev_id": [previous] if has_predecessor else [],
    }
    publish_change(shard, Change(user_id, DEVICE_UPDATE, update | details))


def tell_own_devices(shard: Shard, user_id: str, about: str) -> None:
    OWN_CHANGES.put(shard, user_id, about, value=announce(shard, user_id))


def own_changes_since(shard: Shard, user_id: str, since: int) -> list[str]:
    rows = OWN_CHANGES.under(shard, user_id)
    return [parts_of(key, str)[0] for key, position in rows if position > since]
