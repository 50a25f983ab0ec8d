"""Whether this release may act on a cluster, asked before it changes anything.

The running nodes are asked, as this machine's `cluster.json` may be an old copy.
"""

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.reports import ask_every_node
from cairn.cluster.deployment.strangers import find_outdated
from cairn.cluster.levels import FIRST_FORMAT_WITH_LEVELS, OLDEST_LEVEL, known_level
from cairn.net.rpc.peers import remote


@remote("cluster.directory_level")
async def directory_level(home: Home) -> int:
    """Every release answers this, at every level."""
    return home.read_charter().format


async def require_fitting_release(access: Access) -> None:
    """Old data opens with every node stopped. Only a cluster that runs can have too low a level."""
    own, running = access.charter.format, list[int]()
    if own < OLDEST_LEVEL or not access.charter.is_local:
        running += filter(None, (await ask_every_node(access, directory_level)).values())
    level = known_level(max([own, *running]))
    if (level := min(level, max(running, default=level))) < OLDEST_LEVEL:
        raise SetupError(
            f"The cluster is at level {level}, and this release needs level {OLDEST_LEVEL}. "
            f"Upgrade to 0.{OLDEST_LEVEL}.0 first, and run its cairn upgrade finalize. "
            "Or stop every node, and then start them all with this release."
        )


async def require_no_node_before_levels(access: Access) -> None:
    """Those take no call from this release, and would all stop if it joined."""
    if access.charter.format >= FIRST_FORMAT_WITH_LEVELS:
        return
    if names := await find_outdated(access, [node.name for node in access.charter.roster.nodes]):
        raise SetupError(
            f"A release before 0.6.0 is running on {', '.join(names)}. This release can neither "
            "run beside it nor give it commands, so use that release's own until you upgrade. "
            "To upgrade, stop every node, and then start them all with this one."
        )
