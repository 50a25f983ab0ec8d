"""Listening sockets, and addresses for nodes that share a machine."""

import ipaddress
import secrets
import socket
from collections.abc import Sequence
from typing import NamedTuple

from cairn.cluster.deployment.home import Charter, SetupError
from cairn.cluster.roster import NodeEntry

DEFAULT_INTERNAL_PORT = 7400
BACKLOG = 16384
_PORTS_PER_NODE = 100
_OWN_PORT, _OWN_FEDERATION_PORT = 3, 4


class Lane(NamedTuple):
    """A listening socket for each of a pair of ports."""

    plain: socket.socket
    tls: socket.socket


def open_lanes(plain: tuple[str, int], tls: tuple[str, int], count: int) -> list[Lane]:
    """The kernel deals new connections evenly to the lanes, which fronts racing for one do not."""
    check_ports(plain, tls)
    return [Lane(_listen(*plain), _listen(*tls)) for _ in range(count)]


def reserve_lanes(plain: tuple[str, int], tls: tuple[str, int], count: int) -> list[Lane]:
    """Lanes that refuse callers until a front takes them over, so that those try another node."""
    check_ports(plain, tls)
    return [Lane(_reserve(*plain), _reserve(*tls)) for _ in range(count)]


def check_ports(plain: tuple[str, int], tls: tuple[str, int]) -> None:
    """Lanes would join those of another server on the same port without any error."""
    with _listen(*plain, is_shared=False), _listen(*tls, is_shared=False):
        pass


def share_of(lanes: Sequence[Lane], index: int, front_count: int) -> Sequence[Lane]:
    """One front's lanes. Every node's fronts cover them all, so any one node can serve the port."""
    return lanes[index % len(lanes) :: front_count]


def _family_of(host: str) -> tuple[socket.AddressFamily, bool]:
    """An empty host means every address. The flag says that this covers both families."""
    is_dual = not host and socket.has_dualstack_ipv6()
    return socket.AF_INET6 if is_dual or ":" in host else socket.AF_INET, is_dual


def _reserve(host: str, port: int) -> socket.socket:
    """With SO_REUSEADDR, which the front sets, another program could take the port meanwhile."""
    family, is_dual = _family_of(host)
    reserved = socket.socket(family)
    reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    if family == socket.AF_INET6:
        reserved.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, not is_dual)
    try:
        reserved.bind((host, port))
    except OSError:  # Another program's closed connections linger there for a minute.
        reserved.close()
        return _listen(host, port)
    return reserved


def _listen(host: str, port: int, *, is_shared: bool = True) -> socket.socket:
    family, is_dual = _family_of(host)
    try:
        return socket.create_server(
            (host, port),
            family=family,
            backlog=BACKLOG,
            reuse_port=is_shared,
            dualstack_ipv6=is_dual,
        )
    except OSError as error:
        raise SetupError(
            f"Cannot listen on {host or '*'}:{port}: {error.strerror}. "
            "Stop what is using the port, or choose another."
        ) from error


def local_node(name: str, is_storage: bool, others: Sequence[NodeEntry]) -> NodeEntry:
    """A node on a loopback address of its own, drawn at random for the cluster.

    A port that is merely free could be taken while its node is down. Nothing else comes here.
    """
    if others:
        host = str(max(ipaddress.IPv4Address(node.host) for node in others) + 1)
    else:
        draw = secrets.randbelow
        host = f"127.{draw(200) + 16}.{draw(256)}.{draw(128) + 1}"
    for first in range(DEFAULT_INTERNAL_PORT, 10_000, _PORTS_PER_NODE):
        block = range(first, first + _PORTS_PER_NODE)
        if _claim(host, first) and all(_is_free(host, port) for port in block):
            ports = first + _OWN_PORT, first + _OWN_FEDERATION_PORT
            return NodeEntry(name, host, first, *ports, is_storage)
    raise SetupError(f"There are no free ports on {host}.")


def _claim(host: str, port: int) -> bool:
    """Take a block of ports until this process ends, as nothing listens there until later."""
    with socket.socket(socket.AF_UNIX) as claim:
        try:
            claim.bind(f"\0cairn {host}:{port}")
        except OSError:
            return False
        claim.detach()
    return True


def _is_free(host: str, port: int) -> bool:
    try:
        socket.create_server((host, port)).close()
    except OSError:
        return False
    return True


def bind_address(charter: Charter, address: str) -> str:
    """Where to listen, to be reached at an internal address. It may be a translated one."""
    host, _, port = address.rpartition(":")
    if charter.is_local or is_loopback(host):
        return address
    return f"[::]:{port}" if host.startswith("[") else f"0.0.0.0:{port}"


def is_loopback(host: str) -> bool:
    return host.startswith("127.") or host.strip("[]") == "::1"
