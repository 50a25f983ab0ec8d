"""Rotating the signing key for a machine that was removed from the cluster that the server left.

That cluster cannot rotate it during the move, nor after it. But it tells this one of each new list
of keys, so a list that differs from the one at the move's start shows a removal.
Of one that has no list yet, the cutover's command tells it.
"""

import asyncio
import logging
from hashlib import blake2b

from cairn.cluster.deployment.access import Access, roster_version
from cairn.cluster.deployment.reports import ask_every_node
from cairn.move.partner import OLD_CLUSTER, read_known
from cairn.move.state import OWED_ROTATION_KEY, read_standing
from cairn.node.revocation import is_moving
from cairn.node.rotation import rotate_to_unseen_key
from cairn.storage.log import Change, read_key

logger = logging.getLogger(__name__)

SETTLED_KEY = b"v/settled-removals"
"""A digest of the old cluster's last list for which no rotation is owed."""


class InheritedRemovals:
    def __init__(self, access: Access) -> None:
        self._access = access
        self._settled = b""
        self._may_owe = True

    async def settle(self) -> None:
        access = self._access
        known = await asyncio.to_thread(read_known, access.home, OLD_CLUSTER)
        if known is None:
            return
        if self._may_owe:
            await self._rotate_if_owed()
        keys = known.keys
        digest = blake2b(keys.certificates if keys.has_removed else b"").digest()
        if digest == self._settled:
            return
        if (stored := await read_key(access.log, SETTLED_KEY)) == digest:
            self._settled = digest
            return
        is_held = is_moving(access.charter, await read_standing(access.log))
        if (stored and is_held) or not await self._is_first_running():
            return
        if keys.has_removed and not is_held:
            await rotate_to_unseen_key(access)
            logger.warning("A machine was removed from the old cluster, so the signing key is new")
        await access.log.commit([Change([(SETTLED_KEY, stored)], [(SETTLED_KEY, digest)])])

    async def _rotate_if_owed(self) -> None:
        access = self._access
        standing = await read_standing(access.log)
        if standing.arrival is None or standing.is_arriving:
            return
        self._may_owe = await read_key(access.log, OWED_ROTATION_KEY) is not None
        if not self._may_owe or is_moving(access.charter, standing):
            return
        if await self._is_first_running():
            await rotate_to_unseen_key(access)
            logger.warning("The old cluster was shutting a machine out, so the signing key is new")
            end = OWED_ROTATION_KEY + b"\0"
            await access.log.commit([Change(delete=[(OWED_ROTATION_KEY, end)])])

    async def _is_first_running(self) -> bool:
        answers = await ask_every_node(self._access, roster_version)
        return next(filter(answers.get, answers), None) == self._access.node
