"""The return of a node that was evicted. The others have all its data, so it starts empty."""

import asyncio
import logging
from functools import partial

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.roster_edits import POLL_S
from cairn.cluster.deployment.total import present_budget
from cairn.node.changes import add_node, set_aside_if_lost
from cairn.node.consent import CostsHistory
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.standing import survey
from cairn.node.witnesses import Witnesses
from cairn.runtime.clock import monotonic_s
from cairn.runtime.retrying import persist

logger = logging.getLogger(__name__)

LOOK_INTERVAL_S = 1.0
REFUSED_REST_S = 60.0
"""Unless the roster or the budget changes. Each try asks every shard what it holds."""


async def readmit(home: Home, name: str) -> None:
    """Return once the roster no longer lists the node as evicted."""
    access = Access(home)
    try:
        await Witnesses(access, name).await_majority()
        while refusal := await persist(partial(_try_readmitting, access, name), POLL_S):
            logger.warning("%s was evicted, and cannot come back yet. %s", name, refusal)
            refused, retry_at = access.charter, monotonic_s() + REFUSED_REST_S
            while access.charter == refused and monotonic_s() < retry_at:
                await asyncio.sleep(LOOK_INTERVAL_S)
                await persist(partial(_update_charter, access, name), POLL_S)
    finally:
        await access.close()


async def _update_charter(access: Access, name: str) -> None:
    """The other nodes are asked first: if they count this node, the log may be waiting for it."""
    await access.refresh()
    await survey(access)
    if access.charter.roster.find_evicted(name):
        await access.catch_up()
        await access.remember(access.charter.roster, await present_budget(access))


async def _try_readmitting(access: Access, name: str) -> str:
    """Gives the reason, if it must wait for the operator."""
    await _update_charter(access, name)
    roster, directory = access.charter.roster, NodeDirectory(access.home, name)
    if (node := roster.find_evicted(name)) is None:
        return ""
    await set_aside_if_lost(access, node)
    directory.clear_data()
    try:
        await add_node(access, node)
    except CostsHistory as loss:  # History has grown into what the node's log and parity took.
        return f"{loss} Raise the budget with cairn budget set."
    except SetupError as refusal:
        return str(refusal)
    logger.warning("%s was evicted while it was down. It has been emptied and added again.", name)
    return ""
