"""Ports that stay free until their server binds them, even with many test runs at once.

Asking the kernel for port 0 and closing it is a race: the port goes back to the pool that every
outgoing connection draws from. These ports lie outside that pool, and each is claimed by binding an
abstract Unix socket named after it, which lasts as long as the claiming process.
"""

import random
import socket
from collections.abc import Iterator
from functools import cache
from itertools import cycle, islice
from pathlib import Path

_RANGE = range(10_000, 28_000)
_claims: dict[int, socket.socket] = {}


def free_port() -> int:
    """A port that nothing listens on and that no other caller on this machine will get."""
    for port in islice(_turns(), len(_candidates())):
        if _claim(port):
            return port
    raise OSError("no free port is left")


def free_ports(count: int) -> int:
    """The first of `count` such ports in a row."""
    for _ in _RANGE:
        first = free_port()
        end = first + 1
        while end < first + count and end in _RANGE and _claim(end):
            end += 1
        if end == first + count:
            return first
        for port in range(first, end):
            release_port(port)
    raise OSError(f"no {count} ports in a row are free")


def release_port(port: int) -> None:
    if claim := _claims.pop(port, None):
        claim.close()


@cache
def _turns() -> Iterator[int]:
    """A released port comes again only after all the others.

    It is part of a scripted server's name, and a running Cairn remembers which names were down.
    """
    return cycle(random.SystemRandom().sample(_candidates(), len(_candidates())))


@cache
def _candidates() -> list[int]:
    """Some kernels start their pool as low as 16000."""
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    return [port for port in _RANGE if not low <= port <= high] or list(_RANGE)


def _claim(port: int) -> bool:
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0cairn-sim-port-{port}")
        with socket.socket() as probe:
            probe.bind(("", port))  # A server may want it on every address.
    except OSError:
        claim.close()
        return False
    _claims[port] = claim
    return True
