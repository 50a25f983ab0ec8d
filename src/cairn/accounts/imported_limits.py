"""An account that moved in past one of its limits may grow to twice what it came with.

Our own writers stop at a limit, so an account that is found beyond one brought that along. It is
noted when the limit is first met, which also serves servers that moved in under an older release.
"""

from cairn.cluster.shard.import_phase import has_imported
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

FROM_LEVEL = 8

BROUGHT = Records(
    2280,
    "imported amounts past limits",
    int,
    Retention(Keep.FLOOR, "A row for each limit that an imported account was past."),
)


def limit_for(shard: Shard, user_id: str, name: str, usual: int, held: int) -> int:
    """`held` is what the account has before the write. `name` is stored."""
    if not has_imported(shard):
        return usual
    brought = BROUGHT.get(shard, user_id, name)
    if brought is None and held > usual and level_of(shard) >= FROM_LEVEL:
        BROUGHT.put(shard, user_id, name, value=(brought := held))
    return max(usual, 2 * (brought or 0))
