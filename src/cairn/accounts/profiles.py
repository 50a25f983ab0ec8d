"""Users' public profiles."""

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.cluster.tables import Keep, Records, Retention

PROFILES = Records(103, "profiles", bytes, Retention(Keep.FLOOR, "Up to 64 KiB a user."))


@operation
def read_profile(shard: Shard, user_id: str) -> bytes | None:
    """The profile as JSON, or None if there is no such user."""
    return PROFILES.get(shard, user_id)
