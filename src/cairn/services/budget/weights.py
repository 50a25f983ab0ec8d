"""How much each room weighs in the budget: every member has one unit, split among their rooms.

A bridge has one unit too, split among all the rooms that its puppets are in.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import groupby

from cairn.accounts.bridges import FROM_LEVEL, REGISTRATIONS, bridge_behind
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


def _joined_rooms(shard: Shard) -> Iterator[tuple[str, str | None, list[str]]]:
    """Each user, the bridge whose puppet they are, and their rooms. It pauses."""
    has_puppets = REGISTRATIONS.get(shard) is not None
    for (user_id,), rows in groupby(MEMBERSHIPS.under(shard), lambda row: parts_of(row[0], str)):
        rooms = [parts_of(key, str, str)[1] for key, row in rows if row.membership == "join"]
        yield user_id, bridge_behind(shard, user_id) if has_puppets else None, rooms
        shard.pause()


def _weigh(shard: Shard, unit: Callable[[str], float]) -> dict[str, float]:
    weights = defaultdict[str, float](float)
    for user_id, bridge_id, rooms in _joined_rooms(shard):
        for room_id in rooms if bridge_id is None else ():
            weights[room_id] += unit(user_id) / len(rooms)
    return dict(weights)


@recounted
def _count_bridged_rooms(shard: Shard) -> dict[str, set[str]]:
    bridged = defaultdict[str, set[str]](set)
    for _, bridge_id, rooms in _joined_rooms(shard):
        if bridge_id is not None:
            bridged[bridge_id].update(rooms)
    return dict(bridged)


@operation("budget.bridged_rooms")
def bridged_rooms(shard: Shard, index: int) -> dict[str, set[str]]:
    """By bridge."""
    return {} if REGISTRATIONS.get(shard) is None else _count_bridged_rooms(shard)


async def _weights_of_bridges(cluster: Cluster) -> list[dict[str, float]]:
    bridged = defaultdict[str, set[str]](set)
    for share in await cluster.call_all(bridged_rooms) if cluster.view.level >= FROM_LEVEL else ():
        for bridge_id, rooms in share.items():
            bridged[bridge_id] |= rooms
    return [dict.fromkeys(rooms, 1 / len(rooms)) for rooms in bridged.values() if rooms]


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
    for share in shares + await _weights_of_bridges(cluster):
        for room_id, weight in share.items():
            weights[room_id] += weight
    return dict(weights)
