"""Whether a node that does not answer is alive, before its data is given up."""

import asyncio
import contextlib
import socket
from collections.abc import Sequence

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.strangers import trust_on
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import remote, split_address
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.standing import ask_each

CONNECT_PATIENCE_S = 1.5
WITNESS_PATIENCE_S = 3 * CONNECT_PATIENCE_S


async def find_living(
    access: Access, nodes: Sequence[NodeEntry], witnesses: Sequence[NodeEntry]
) -> list[str]:
    """The witnesses look too, as a node may be cut off from this machine alone."""
    own, theirs = await asyncio.gather(
        seen_alive.function(access, list(nodes)),
        ask_each(
            witnesses,
            lambda at: access.dialer.call(at, seen_alive, list(nodes)),
            WITNESS_PATIENCE_S,
        ),
    )
    return sorted(set(own).union(*theirs.values()))


@remote("node.seen_alive")
async def seen_alive(access: Access, nodes: list[NodeEntry]) -> list[str]:
    found = await asyncio.gather(*[_shows_life(access, node) for node in nodes])
    return [node.name for node, is_alive in zip(nodes, found, strict=True) if is_alive]


async def _shows_life(access: Access, node: NodeEntry) -> bool:
    """A paused process keeps its locks, and its ports take connections until their queues fill."""

    def is_listening(address: str) -> bool:
        with contextlib.suppress(OSError):  # Nothing is there, or something that is not this node.
            host, port = split_address(address)
            with socket.create_connection((host, port), CONNECT_PATIENCE_S) as link:
                with contextlib.suppress(TimeoutError):
                    return trust_on(access, link, host) is not None
                return True
        return False

    if NodeDirectory(access.home, node.name).run.holder():
        return True
    addresses = node.address(), node.log_address, node.log_peer_address, node.worker_address(0)
    return any(await asyncio.gather(*[asyncio.to_thread(is_listening, at) for at in addresses]))
