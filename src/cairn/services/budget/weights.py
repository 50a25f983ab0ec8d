"""How much each room weighs in the budget: every member has one unit, split among their rooms."""

from collections import defaultdict
from collections.abc import Callable
from itertools import groupby

from cairn.accounts.memberships import MEMBERSHIPS
from cairn.accounts.pool import BULK, Pool, Tally
from cairn.cluster.client import Cluster
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.services.budget.recounting import recounted

LEAST_WEIGHT = 0.1


@recounted
def _count_weights(shard: Shard) -> dict[str, float]:
    return _weigh(shard, lambda _: 1)


def _weigh(shard: Shard, unit: Callable[[str], float]) -> dict[str, float]:
    weights = defaultdict[str, float](float)
    for (user_id,), rows in groupby(MEMBERSHIPS.under(shard), lambda row: parts_of(row[0], str)):
        rooms = [parts_of(key, str, str)[1] for key, row in rows if row.membership == "join"]
        for room_id in rooms:
            weights[room_id] += unit(user_id) / len(rooms)
        shard.pause()
    return dict(weights)


@operation("budget.weights_on")
def weights_on(shard: Shard, index: int) -> dict[str, float]:
    return _count_weights(shard)


@operation("budget.weights_after_backups")
def weights_after_backups(shard: Shard, index: int, per_byte: float) -> dict[str, float]:
    held = shard.local(Tally).held
    with shard.in_background():
        return _weigh(shard, lambda user: max(LEAST_WEIGHT, 1 - per_byte * held[user][BULK]))


async def room_weights(cluster: Cluster, pool: Pool) -> dict[str, float]:
    """The room that key backups have borrowed from history comes out of their owners' units."""
    if pool.borrowed():
        per_byte = pool.borrowed() / pool.bulk / pool.share
        shares = await cluster.call_all(weights_after_backups, per_byte)
    else:
        shares = await cluster.call_all(weights_on)
    weights = defaultdict[str, float](float)
    for share in shares:
        for room_id, weight in share.items():
            weights[room_id] += weight
    return dict(weights)
