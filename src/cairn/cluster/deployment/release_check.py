"""Whether this release may act on a cluster, asked before it changes anything.

The running nodes are asked, as this machine's `cluster.json` may be an old copy.
"""

import asyncio
import contextlib

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.reports import REPORT_TIMEOUT_S, ask_every_node
from cairn.cluster.levels import FIRST_LEVEL, OLDEST_LEVEL, known_level
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import remote, split_address

_WIRE_VERSIONS_BEFORE_LEVELS = range(1, 5)
_PING_BEFORE_LEVELS = b"\0\0\0\6\x91\x94\4\0\xa0\xc0"
"""A frame without its first byte, the version. A release answers only its own version."""


@remote("cluster.directory_level")
async def directory_level(home: Home) -> int:
    """Every release answers this, at every level."""
    return home.read_charter().format


async def require_fitting_release(access: Access) -> None:
    levels = [access.charter.format]
    if not access.charter.is_local:
        levels += filter(None, (await ask_every_node(access, directory_level)).values())
    if (level := known_level(max(levels))) < OLDEST_LEVEL:
        raise SetupError(
            f"The cluster is at level {level}, and this release needs level {OLDEST_LEVEL}. "
            "Upgrade to each release between them first, and run cairn upgrade finalize."
        )


async def require_no_node_before_levels(access: Access) -> None:
    """Those cannot run beside this release, and would all stop if it joined."""
    if access.charter.is_local or access.charter.format >= FIRST_LEVEL:
        return
    pings = [(n, v) for n in access.charter.roster.nodes for v in _WIRE_VERSIONS_BEFORE_LEVELS]
    answers = await asyncio.gather(*[_answers(access, *ping) for ping in pings])
    if names := [node.name for (node, _), answer in zip(pings, answers, strict=True) if answer]:
        raise SetupError(
            f"A release before 0.6.0 is running on {', '.join(names)}. Such a release cannot be "
            "upgraded one node at a time. Stop every node, and then start them all with this one."
        )


async def _answers(access: Access, node: NodeEntry, wire_version: int) -> bool:
    tls, version = access.credentials.context(is_server=False), bytes([wire_version])
    with contextlib.suppress(OSError):
        async with asyncio.timeout(REPORT_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(*split_address(node.address()), ssl=tls)
            with contextlib.closing(writer):
                writer.write(version + _PING_BEFORE_LEVELS)
                return await reader.read(1) == version
    return False
