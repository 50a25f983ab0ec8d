"""Keeping a node's disk from a log that it does not belong to. See `recovery` for origins."""

import asyncio
import contextlib

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.copy_files import GENERATION_KEY, known_generation
from cairn.node.etcd.own_copy import OwnCopy
from cairn.node.etcd.recovery import TWO_LOGS_ADVICE, Generation
from cairn.node.etcd.wal import DamagedCopy
from cairn.runtime.errors import Unavailable
from cairn.storage.log import read_key


class OriginCheck:
    def __init__(self, access: Access, directory: NodeDirectory, copy: OwnCopy) -> None:
        self.refusal = ""
        """Why the node must stop."""
        self._access = access
        self._directory = directory
        self._copy = copy
        self._has_matched = False

    async def before_erasing(self) -> None:
        """To another log, all that is on this disk is garbage."""
        if not self._has_matched:
            row = await read_key(self._access.log, GENERATION_KEY)
            if row is None:
                raise Unavailable("The log is still being loaded")
            await self.require_same(msgspec.msgpack.decode(row, type=Generation))

    async def require_same(self, running: Generation) -> None:
        self._has_matched = await self._own_origin() in (None, running.origin)
        if not self._has_matched:
            self.refusal = (
                f"{self._directory.path} has one log, and the other nodes run another. "
                f"{TWO_LOGS_ADVICE}."
            )
            raise Unavailable(self.refusal)

    async def _own_origin(self) -> str | None:
        if (known := await asyncio.to_thread(known_generation, self._directory.etcd)).number:
            return known.origin
        with contextlib.suppress(DamagedCopy):
            if summary := (await self._copy.read()).summary:
                return summary.generation.origin
        return None
