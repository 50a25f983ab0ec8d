"""The return of a node that was evicted. The others have all its data, so it starts empty."""

import asyncio
import logging

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.node.changes import POLL_S, add_node, set_aside_if_lost
from cairn.node.directories import NodeDirectory
from cairn.runtime.retrying import persist
from cairn.services.budget.loss import loss_at

logger = logging.getLogger(__name__)

REFUSED_REST_S = 60.0


async def readmit(home: Home, name: str) -> None:
    """Return once the roster no longer lists the node as evicted."""
    access = Access(home)
    try:
        while refusal := await persist(lambda: _try_readmitting(access, name), POLL_S):
            logger.warning("%s was evicted, and cannot come back yet. %s", name, refusal)
            await asyncio.sleep(REFUSED_REST_S)
    finally:
        await access.close()


async def _try_readmitting(access: Access, name: str) -> str:
    """Gives the reason, if it must wait for the operator."""
    await access.catch_up()
    roster, directory = access.charter.roster, NodeDirectory(access.home, name)
    if (node := roster.find_evicted(name)) is None:
        await access.remember(roster, access.charter.budget_bytes)
        return ""
    await set_aside_if_lost(access, node)
    directory.clear_data()
    # Each storage node takes part of the budget for its log, and history may have grown into that.
    if loss := await loss_at(access, roster=replace(roster, nodes=[*roster.nodes, node])):
        return f"{loss} Raise the budget with cairn budget set."
    try:
        await add_node(access, node)
    except SetupError as refusal:
        return str(refusal)
    logger.warning("%s was evicted while it was down. It has been emptied and added again.", name)
    return ""
