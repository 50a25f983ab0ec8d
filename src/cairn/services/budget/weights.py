"""How much each room weighs in the budget: every member has one unit, split among their rooms."""

from collections import defaultdict
from itertools import groupby

from cairn.accounts.memberships import MEMBERSHIPS
from cairn.cluster.client import Cluster
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.services.budget.recounting import recounted


@recounted
def _count_weights(shard: Shard) -> dict[str, float]:
    weights = defaultdict[str, float](float)
    for _, rows in groupby(MEMBERSHIPS.under(shard), lambda row: parts_of(row[0], str)):
        rooms = [parts_of(key, str, str)[1] for key, row in rows if row.membership == "join"]
        for room_id in rooms:
            weights[room_id] += 1 / len(rooms)
        shard.pause()
    return dict(weights)


@operation("budget.weights_on")
def weights_on(shard: Shard, index: int) -> dict[str, float]:
    return _count_weights(shard)


async def room_weights(cluster: Cluster) -> dict[str, float]:
    weights = defaultdict[str, float](float)
    for share in await cluster.call_all(weights_on):
        for room_id, weight in share.items():
            weights[room_id] += weight
    return dict(weights)
