"""Announcing that something in a user's `/sync` has changed on the user's own shard."""

import msgspec

from cairn.cluster.shard.eras import Eras, Lineage
from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.topics import Topic

EVERY_DEVICE = ""


class Announcement(msgspec.Struct, array_like=True, frozen=True):
    position: int
    """The user has no change after this shard position. The first may overstate it."""
    device_id: str = EVERY_DEVICE
    lineage: Lineage | None = None
    """Only in the first."""


def _first(shard: Shard, user_id: str) -> Announcement:
    return Announcement(shard.position, lineage=shard.local(Eras).lineage)


ACCOUNT = Topic("account", Announcement, _first)


def announce(shard: Shard, user_id: str, device_id: str = EVERY_DEVICE) -> int:
    """Take a position for a change made in this step.

    The update is urgent, so whatever the caller sends after our reply cannot overtake it.
    """
    position = shard.next_position()
    ACCOUNT.publish(shard, user_id, Announcement(position, device_id), urgent=True)
    return position
