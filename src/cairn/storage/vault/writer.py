"""Writing the fragments of a blob to nodes."""

import asyncio

from cairn.runtime.errors import Unavailable
from cairn.storage.vault import coding
from cairn.storage.vault.fragment import Fragment, Holdings, Stripe, fingerprint_of
from cairn.storage.vault.peers import STRAGGLER_GRACE_S, Peers
from cairn.storage.vault.placement import Placement, Plan, stripes

INLINE_CODING_BYTES = 512 << 10


class Writer:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers

    async def put(self, name: str, data: bytes) -> Holdings:
        """Each round that falls short rules out a node, and the next one does without it."""
        blob = Stripe(0, 1, *fingerprint_of(data))
        holdings: Holdings = {}
        for _ in self._peers.nodes():
            placement = Placement(name, self._peers.nodes())
            plan = placement.plan_write(blob, holdings, await self._usable(placement))
            await self.carry_out(name, data, plan, holdings)
            # The list may have changed while we waited, and the promise follows the new one.
            if safe := Placement(name, self._peers.nodes()).safe_stripe(holdings):
                await self.prune(name, safe, holdings)
                return holdings
        raise Unavailable(f"Too few storage nodes could store {name}")

    async def carry_out(self, name: str, data: bytes, plan: Plan, holdings: Holdings) -> None:
        """Store what can be stored, and add it to the holdings."""
        arguments = (data, plan.stripe, set(plan.indexes.values()))
        is_large, turn = len(data) > INLINE_CODING_BYTES, asyncio.Lock()
        if is_large:
            payloads = await asyncio.to_thread(coding.encode, *arguments)
        else:
            payloads = coding.encode(*arguments)

        async def store(node: str) -> Fragment:
            if is_large:
                # Sending copies and encrypts. For all fragments at once, that is a long step.
                async with turn:
                    await asyncio.sleep(0)
            index = plan.indexes[node]
            fragment = Fragment(plan.stripe, index)
            return await self._peers.store_at(node).store(name, fragment, payloads[index])

        node_count = len(self._peers.nodes())
        # Giving up on stragglers helps only if other nodes are quicker, and can hold a stripe.
        dispensable = node_count // 2 - len(self._peers.shunned)
        stored = await self._peers.ask(
            plan.indexes,
            store,
            lambda stored: (
                bool(stored or holdings) and len(plan.indexes) - len(stored) <= dispensable
            ),
            STRAGGLER_GRACE_S,
        )
        for node, fragment in stored.items():
            holdings[node] = [*holdings.get(node, []), fragment]

    async def prune(self, name: str, safe: Stripe, holdings: Holdings) -> None:
        """Remove the stripes that a safe one has superseded."""
        if stripes(holdings)[-1] >= safe:
            return
        await self._peers.ask(
            [node for node, held in holdings.items() if any(f.stripe < safe for f in held)],
            lambda node: self._peers.store_at(node).remove([name], safe),
            lambda _: True,
            STRAGGLER_GRACE_S,
        )

    async def _usable(self, placement: Placement) -> list[str]:
        usable = [node for node in placement.nodes if node not in self._peers.shunned]
        if len(usable) <= placement.spare:
            answers = await self._peers.ask(
                placement.nodes,
                self._peers.probe,
                lambda answers: len(answers) > placement.spare,
                STRAGGLER_GRACE_S,
            )
            usable = list(answers)
        if len(usable) <= placement.spare:
            raise Unavailable(f"Only {len(usable)} of {len(placement.nodes)} storage nodes answer")
        return usable
