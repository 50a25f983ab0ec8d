"""Making sure that this process is the one that the roster means by its name.

A node listens on every address of its machine, so one that was replaced could run on under the
roster's newest entry for its name, and take the log's seat and the shards from its replacement.
"""

import asyncio
import os
import socket
from contextlib import suppress
from pathlib import Path

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError, write_whole
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import remote
from cairn.node.directories import NodeDirectory
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

ANSWER_TIMEOUT_S = 2.0
_STARTED, _JOINED = "generation", "joined"


class Run:
    def __init__(self, run_id: str) -> None:
        self.id = run_id


@remote("node.run_id_of")
async def run_id_of(run: Run) -> str:
    return run.id


async def run_id_at(access: Access, node: NodeEntry) -> str | None:
    """Of the supervisor that answers at the node's address in the roster."""
    with suppress(Unavailable, MatrixError, TimeoutError):
        async with asyncio.timeout(ANSWER_TIMEOUT_S):
            return await access.dialer.call(node.address(), run_id_of)
    return None


async def require_no_twin(access: Access, node: NodeEntry, run: Run) -> bool:
    """Returns whether this process answers at the node's address.

    Silence proves nothing, as a translated address may not be reachable from behind it.
    """
    if (found := await run_id_at(access, node)) not in (None, run.id):
        raise SetupError(
            f"{node.name} is already running at {node.host}. If this machine was replaced or "
            "removed, erase it. Otherwise give it its own --name."
        )
    return found is not None


def note_joined(directory: NodeDirectory, node: NodeEntry) -> None:
    with suppress(OSError):  # The disk may be full.
        if not _has_mark(directory.path / _JOINED, node):
            write_whole(directory.path / _JOINED, _mark_of(node))


def has_joined_here(directory: NodeDirectory, node: NodeEntry) -> bool:
    """Whether this is the node's machine. A start under the wrong name makes a directory too."""
    if _has_mark(directory.path / _JOINED, node):
        return True
    # 0.6.0 left no such mark, but only the node itself is given the log.
    return _has_mark(directory.path / _STARTED, node) and os.path.exists(directory.etcd / "member")


def _has_mark(path: Path, node: NodeEntry) -> bool:
    with suppress(OSError):
        return path.read_bytes() == _mark_of(node)
    return False


def _mark_of(node: NodeEntry) -> bytes:
    return f"{node.generation} at {node.host}\n".encode()


def require_not_replaced(directory: NodeDirectory, node: NodeEntry) -> None:
    """A directory passes to a later holder of its name only on the roster's machine."""
    mark, own = directory.path / _STARTED, _mark_of(node)
    found = mark.read_bytes() if mark.exists() else b""
    if found == own:
        return
    if found.endswith(b"\n") and not _is_own_address(node.host):
        raise SetupError(
            f"{node.name} has been replaced, and now runs at {node.host}. Erase this machine. "
            f"If it is itself the replacement, empty {directory.path} and start it again."
        )
    write_whole(mark, own)


def _is_own_address(host: str) -> bool:
    with suppress(OSError):
        for family, _, _, _, address in socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM):
            with suppress(OSError), socket.socket(family) as trial:
                trial.bind(address)
                return True
    return False
