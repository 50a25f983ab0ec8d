"""Telling a server that shares a room with us from a stranger, whose space here is small."""

from cairn.cluster.budget.payers import Payer
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import STRANGERS, BudgetClass
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.receive.shard.peers import STRANGER_FOR_S, shares_room
from cairn.protocol.identifiers import server_of
from cairn.rooms.ephemeral.companions import shared_rooms
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass

KNOWN_FOR_S = 6 * 3600.0

_MEMORY = MemoryClass("servers that share a room", 2 * MIB)


class Strangers:
    def __init__(self, front: Front) -> None:
        self._cluster = front.cluster
        self._verdicts: Cache[str, tuple[bool, float]] = Cache(_MEMORY)
        """Whether each server shares a room, and until when that is believed."""

    async def payer(self, user_id: str, if_known: BudgetClass) -> Payer:
        """Who pays for what a remote user sends."""
        budget_class = if_known if await self._is_known(user_id) else STRANGERS
        return Payer(budget_class.name, server_of(user_id))

    async def _is_known(self, user_id: str) -> bool:
        server, call = server_of(user_id), self._cluster.call
        was_known, until = self._verdicts.get(server, (False, 0.0))
        is_fresh = monotonic_s() < until
        if is_fresh and was_known:
            return True
        # Nearly always the sender is in a small or encrypted room, which one shard can tell.
        is_known = await call(_shares_devices, user_id)
        if not is_known:
            if is_fresh:
                return False
            is_known = any(await self._cluster.call_all(shares_room, server))
        until = monotonic_s() + (KNOWN_FOR_S if is_known else STRANGER_FOR_S)
        self._verdicts[server] = is_known, until
        return is_known


@operation("federation.shares_devices")
def _shares_devices(shard: Shard, user_id: str) -> bool:
    return bool(shared_rooms(shard, user_id))
