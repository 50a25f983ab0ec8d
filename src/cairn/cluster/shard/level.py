"""The level at which a shard's operations store and decide. See `cairn.cluster.levels`.

It is a row of the shard, since the next owner may not have heard yet that the cluster's has risen.
"""

from cairn.cluster.levels import FIRST_LEVEL
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

LEVEL = Records(800, "level", int, Retention(Keep.FLOOR, "One row a shard."))


def level_of(shard: Shard) -> int:
    """It may rise whenever an operation pauses."""
    return LEVEL.get(shard) or FIRST_LEVEL


def take_up_level(shard: Shard) -> int:
    """Raise the shard's level to the cluster's."""
    if shard.host.level > (LEVEL.get(shard) or 0):
        LEVEL.put(shard, value=shard.host.level)
    return level_of(shard)
