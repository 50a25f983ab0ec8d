"""What a change of budget or of nodes would cost in history, and the budget that costs none."""

from bisect import bisect_left
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from humanfriendly import format_size
from msgspec.structs import asdict, replace

from cairn.cluster import directory
from cairn.cluster.budget.terms import staying_nodes
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import least_node_budget
from cairn.cluster.ownership.viewing import POLL_INTERVAL_S
from cairn.cluster.roster import Roster
from cairn.cluster.settings import Settings
from cairn.cluster.shard.budget_classes import ShareSettings
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks
from cairn.services.budget.holdings import share_settings
from cairn.services.budget.meter import Meter
from cairn.services.budget.policy import CLOSES_ABOVE

LOG_PATIENCE_S = 20.0
STEP_BYTES = 10**6
MOST_STEPS = 10**10
HEADROOM = 1.05
"""Over an estimate, in a budget that is recommended."""


def least_budget(is_enough: Callable[[int], bool]) -> str:
    steps = bisect_left(range(MOST_STEPS), True, key=lambda steps: is_enough(steps * STEP_BYTES))
    return str(format_size(int(steps * HEADROOM + 1) * STEP_BYTES))


@asynccontextmanager
async def measured(access: Access) -> AsyncIterator[Meter | None]:
    """For a command, outside the cluster. None for a sealed one, which cuts nothing."""
    cluster, tasks = Cluster("", access.charter.shard_count, access.dialer), Tasks()

    async def look() -> None:
        cluster.adopt(directory.parse_view((await access.log.read([directory.VIEW_SPAN]))[0]))

    await persist(access.catch_up, POLL_INTERVAL_S, LOG_PATIENCE_S)
    await persist(look, POLL_INTERVAL_S, LOG_PATIENCE_S)
    if cluster.view.seal is not None:
        yield None
        return
    tasks.repeat(look, POLL_INTERVAL_S)
    try:
        shares = asdict(await cluster.call(share_settings, 0))
        meter = Meter(cluster, access, Settings({ShareSettings.table: shares}))
        await meter.read()
        await meter.survey()
        yield meter
    finally:
        tasks.cancel()


async def loss_at(
    access: Access, *, roster: Roster | None = None, budget_bytes: int | None = None
) -> str | None:
    """In words, if there is any. A budget that is given also sets the shares aside."""
    async with measured(access) as meter:
        if meter is None:
            return None
        message_bytes, terms = (await meter.layers())["messages"], meter.terms()
    now = meter.at_rest(terms)
    if roster:
        terms = replace(terms, nodes=staying_nodes(roster))
    if budget_bytes:
        terms = replace(terms, budget_bytes=budget_bytes, is_divided=True)

    def is_enough(size: int) -> bool:
        then = meter.at_rest(replace(terms, budget_bytes=size))
        return then.lasting() - then.room() <= max(0, now.lasting() - now.room())

    after, warnings = meter.at_rest(terms), []
    if message_bytes and not is_enough(terms.budget_bytes):
        least = least_node_budget(access.charter.has_etcd) * terms.storage_count()
        warnings.append(
            f"A budget of {format_size(terms.budget_bytes)} then drops the oldest messages: about "
            f"{format_size(min(message_bytes, after.excess()))} of the "
            f"{format_size(message_bytes)} that are stored. "
            f"Keeping them takes {least_budget(lambda each: each >= least and is_enough(each))}."
        )
    if budget_bytes and (held := after.reserved - after.cached) > CLOSES_ABOVE[1] * after.space:
        warnings.append(
            f"Uploads and queues alone take {format_size(held)}, which no cut frees. "
            "Sends will be refused until some are deleted, or the budget is raised."
        )
    return " ".join(warnings) or None
