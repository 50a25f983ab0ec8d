"""The setting `start.wait`, for shards that wait for a silent node's ledger while the log runs."""

import logging
import secrets

from cairn.cluster.commit.ensembles import LOST, read_ensembles, write_off
from cairn.cluster.deployment.access import Access, roster_version
from cairn.cluster.deployment.reports import ask_every_node
from cairn.cluster.directory import VIEW_SPAN, parse_view
from cairn.cluster.roster import NodeEntry
from cairn.node.set_aside import Declaration, record_declarations
from cairn.runtime.clock import monotonic_s
from cairn.storage.vault.placement import spares

logger = logging.getLogger(__name__)

FAILOVER_S = 15.0
"""A shorter wait may be an ordinary failover, which needs no ledger of the dead node."""


class AwaitedLedgers:
    def __init__(self, access: Access, force_after_s: float) -> None:
        self._access = access
        self._force_after_s = max(force_after_s, FAILOVER_S)
        self._since: dict[tuple[int, NodeEntry], float] = {}
        """By closed shard, and silent node of its ensemble."""

    async def give_up_if_due(self) -> None:
        earlier, self._since = self._since, {}
        if not self._access.log.is_led_here():
            return
        waits, now = await self._find_waits(), monotonic_s()
        self._since = {wait: earlier.get(wait, now) for wait in waits}
        if due := {node for (_, node), at in self._since.items() if now > at + self._force_after_s}:
            names, command = sorted(node.name for node in due), secrets.token_hex(8)
            logger.warning("Opening the shards without the ledgers of %s", ", ".join(names))
            declarations = [Declaration(node.name, node.generation, command) for node in due]
            await record_declarations(self._access.log, declarations)
            await write_off(self._access.log, names)

    async def _find_waits(self) -> list[tuple[int, NodeEntry]]:
        access = self._access
        view = parse_view((await access.log.read([VIEW_SPAN]))[0])
        if view.seal or view.is_served() or not view.workers:
            return []
        answers, nodes = (
            await ask_every_node(access, roster_version),
            access.charter.roster.storage(),
        )
        silent = [node for node in nodes if answers.get(node.name) is None]
        if len(silent) > spares(len(nodes)):
            return []
        served = {index for worker in view.workers.values() for index in worker.serving}
        return [
            (index, node)
            for index, ensemble in (await read_ensembles(access.log)).items()
            for node in silent
            if index not in served and ensemble.members.get(node.name, LOST) != LOST
        ]
