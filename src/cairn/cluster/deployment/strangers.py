"""What the certificate of a node that does not answer says about its secrets and release."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import Collection
from itertools import compress

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import key_names, trust_shown_by
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import split_address

HANDSHAKE_TIMEOUT_S = 1.0


def trust_on(
    access: Access, link: socket.socket, host: str, tls: ssl.SSLContext | None = None
) -> str | None:
    """The name of the keys that the far end trusts, or None if it is not this host's node.

    An earlier release gives no name. With no `tls`, its certificate is not verified.
    """
    if tls is None:
        tls = access.credentials().context(is_server=False)
        tls.verify_mode = ssl.CERT_NONE
    with tls.wrap_socket(link, server_hostname=host) as secured:
        return trust_shown_by(secured.getpeercert(True) or b"", access.home, host)


async def find_estranged(access: Access, names: Collection[str]) -> list[str]:
    """Those of these nodes that run with other secrets of this cluster."""
    own = key_names(access.home, access.charter.roster)
    nodes = [node for node in access.charter.roster.nodes if node.name in names]
    shown = await asyncio.gather(*[_trust_at(access, node) for node in nodes])
    return [node.name for node in compress(nodes, (each not in (None, "", *own) for each in shown))]


async def find_outdated(access: Access, names: Collection[str]) -> list[str]:
    """Those of these nodes that run a release before 0.6.0."""
    tls = access.credentials.context(is_server=False)
    nodes = [node for node in access.charter.roster.nodes if node.name in names]
    shown = await asyncio.gather(*[_trust_at(access, node, tls) for node in nodes])
    return [node.name for node in compress(nodes, (each == "" for each in shown))]


async def other_trust_of(access: Access, node: NodeEntry) -> str:
    """The name of the keys that this node is proven to trust, unless this machine trusts them."""
    shown = await _trust_at(access, node, access.credentials.context(is_server=False))
    return shown if shown and shown != key_names(access.home, access.charter.roster).trusted else ""


async def _trust_at(
    access: Access, node: NodeEntry, tls: ssl.SSLContext | None = None
) -> str | None:
    def look() -> str | None:
        with contextlib.suppress(OSError):
            host, port = split_address(node.address())
            with socket.create_connection((host, port), HANDSHAKE_TIMEOUT_S) as link:
                return trust_on(access, link, host, tls)
        return None

    return await asyncio.to_thread(look)
