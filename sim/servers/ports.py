"""Ports that stay free until their server binds them, even with many test runs at once.

Asking the kernel for port 0 and closing it is a race: the port goes back to the pool that every
outgoing connection draws from. These ports lie below that pool, and each is claimed by binding an
abstract Unix socket named after it, which lasts as long as the claiming process.
"""

import random
import socket

_RANGE = range(10_000, 28_000)
_claims: dict[int, socket.socket] = {}


def free_port() -> int:
    """A port that nothing listens on and that no other caller on this machine will get."""
    start = random.SystemRandom().randrange(len(_RANGE))
    for offset in range(len(_RANGE)):
        port = _RANGE[(start + offset) % len(_RANGE)]
        if _claim(port):
            return port
    raise OSError("no free port is left")


def release_port(port: int) -> None:
    if claim := _claims.pop(port, None):
        claim.close()


def _claim(port: int) -> bool:
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0cairn-sim-port-{port}")
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", port))
    except OSError:
        claim.close()
        return False
    _claims[port] = claim
    return True
