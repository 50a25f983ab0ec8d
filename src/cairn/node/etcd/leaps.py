"""The highest term to which any node has leapt, as far as this one was told.

A seed that fails before another node has joined it has a term that no other copy shows. So a node
tells its leap to the witnesses of its plan before it starts etcd. They are a majority, so the next
plan hears one of them, and leaps further whatever the clocks say.
"""

import contextlib
import logging
from collections.abc import Sequence
from pathlib import Path

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import write_whole
from cairn.cluster.deployment.roster import NodeEntry
from cairn.net.rpc.peers import remote
from cairn.node.etcd.standing import ask_each
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

ANSWER_TIMEOUT_S = 10.0


class Leaps:
    def __init__(self, access: Access, path: Path) -> None:
        self._access = access
        self._path = path
        self._highest = 0
        with contextlib.suppress(OSError, ValueError):
            self._highest = int(path.read_bytes())

    def note(self, term: int) -> int:
        if term > self._highest:
            self._highest = term
            try:
                write_whole(self._path, b"%d" % term)
            except OSError as error:  # A full disk must not keep the cluster down.
                logger.warning("The log's new term cannot be stored: %s", error)
        return self._highest

    async def exchange(self, witnesses: Sequence[NodeEntry], term: int = 0) -> int:
        """Tell every witness of `term`, and return the highest that any of them knows."""
        call = self._access.dialer.call
        known = await ask_each(witnesses, lambda at: call(at, note_leap, term), ANSWER_TIMEOUT_S)
        if len(known) < len(witnesses):
            raise Unavailable("waiting for the others to agree")
        return max(known.values())


@remote("etcd.note_leap")
async def note_leap(leaps: Leaps, term: int) -> int:
    return leaps.note(term)
