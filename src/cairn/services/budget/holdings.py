"""What each shard holds of each class, who holds it, and freeing one owner's part."""

from collections import Counter

from msgspec import Struct

from cairn.accounts.pool import Holdings, Pool, members_holdings
from cairn.cluster.budget.lending import LENDER, capacity
from cairn.cluster.budget.reservations import DELETERS, held, holders
from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import (
    CLASSES,
    SCRATCH,
    UPLOADS,
    ShareSettings,
    shared_classes,
)
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import invalid_param

LISTED_OWNERS = 10
OWNERS_PER_SHARD = 100
ACCOUNTS = "accounts"
"""What members' own rows are listed as, beside the classes."""


class ClassReport(Struct):
    """Before copies and parity."""

    held_bytes: int
    capacity_bytes: int
    owners: dict[str, int]
    """The heaviest, in order."""


def held_by_class(shard: Shard) -> dict[str, int]:
    """Scratch space is left out, as it has no owner."""
    return {each.name: sum(holders(shard, each).values()) for each in shared_classes()}


@operation("budget.share_settings")
def share_settings(shard: Shard, index: int) -> ShareSettings:
    """As the cluster runs with them, which a command cannot tell from its own copy."""
    return shard.settings.of(ShareSettings)


@operation("budget.heaviest_owners")
def heaviest_owners(shard: Shard, index: int, limit: int) -> dict[str, ClassReport]:
    reports = {}
    for each in shared_classes():
        owners = Counter(holders(shard, each))
        heaviest = dict(owners.most_common(max(limit, OWNERS_PER_SHARD)))
        reports[each.name] = ClassReport(owners.total(), capacity(shard.host, each), heaviest)
    return reports


@operation("budget.free_on_shard")
def free_on_shard(shard: Shard, index: int, class_name: str, owner: str, dry_run: bool) -> int:
    budget_class = CLASSES[class_name]
    if not (before := held(shard, budget_class, owner)) or dry_run:
        return before
    with shard.in_background():
        for delete in DELETERS[budget_class]:
            delete(shard, owner, stamp_ms(shard) + 1)
            shard.pause()
    return max(0, before - held(shard, budget_class, owner))


async def free_owner(front: Front, owner: str, names: list[str], dry_run: bool) -> dict[str, int]:
    """The bytes freed in each class. A member's uploads go only if that class is named."""
    freeable = [each.name for each in shared_classes() if each in DELETERS]
    if unknown := [name for name in names if name not in freeable]:
        raise invalid_param(f"{unknown[0]} cannot be freed. These can: {', '.join(freeable)}")
    return {
        name: sum(await front.cluster.call_all(free_on_shard, name, owner, dry_run))
        for name in names or [name for name in freeable if name != UPLOADS.name]
    }


async def read_holdings(cluster: Cluster, named: int) -> list[Holdings]:
    return await cluster.call_all(members_holdings, named, None)


async def class_reports(front: Front, limit: int = LISTED_OWNERS) -> dict[str, ClassReport]:
    shards = await front.cluster.call_all(heaviest_owners, limit)
    reports = {}
    for name, first in shards[LENDER].items():
        owners = sum((Counter(shard[name].owners) for shard in shards), Counter[str]())
        total = sum(shard[name].held_bytes for shard in shards)
        reports[name] = ClassReport(total, first.capacity_bytes, dict(owners.most_common(limit)))
    del reports[SCRATCH.name]
    holdings = await read_holdings(front.cluster, limit)
    pool = Pool.of(holdings[0].space_bytes, holdings)
    owners = sum((Counter(each.heaviest) for each in holdings), Counter[str]())
    heaviest = dict(owners.most_common(limit))
    reports[ACCOUNTS] = ClassReport(pool.total, pool.capacity(is_bulk=True), heaviest)
    return reports
