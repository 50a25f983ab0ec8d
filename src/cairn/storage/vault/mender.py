"""Finding blobs that have lost fragments or are striped for other nodes, and putting them right.

Mending only ever adds fragments, and removes a stripe only when a greater one is safe. So it can
stop at any point, and any number of menders can work on one blob.

Listings are only the names of files, which can be damaged too. So a stripe replaces another only
once each of its fragments has been written or read.
"""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass, field

from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.fragment import Fragment, Holdings, Stripe, fingerprint_of
from cairn.storage.vault.pace import Pace, transfer_cost_s
from cairn.storage.vault.peers import STRAGGLER_GRACE_S, Peers
from cairn.storage.vault.placement import (
    Placement,
    Redundancy,
    readable_stripe,
    redundancy_if_sound,
    stripes,
)
from cairn.storage.vault.reader import Reader
from cairn.storage.vault.writer import Writer

SURVEY_BATCH = 64
SURVEY_COST_S, ANSWER_COST_S, PLANNING_COST_S = 4e-6, 3e-6, 200e-6
"""For each blob, each node's answer about it, and each blob that is not plainly sound."""
FINDINGS = MemoryClass("findings of repairs", 32 * MIB)
CONCURRENT_REPAIRS = 2
RECHECK_AFTER_S = 3600.0


@dataclass(slots=True)
class _Findings:
    """What is known of a folder's blobs. It holds until a node comes, goes or loses something."""

    circumstances: object
    expires: float
    settled: dict[str, Redundancy] = field(default_factory=dict)
    """Only blobs for which nothing more can be done."""


class Mender:
    def __init__(self, peers: Peers, reader: Reader, writer: Writer) -> None:
        self._peers = peers
        self._reader = reader
        self._writer = writer
        self._findings: Cache[str, _Findings] = Cache(FINDINGS)
        self._repairing = asyncio.Semaphore(CONCURRENT_REPAIRS)
        self._pace = Pace()

    async def mend(self, folder: str, names: Sequence[str]) -> dict[str, Redundancy]:
        peers, nodes = self._peers, list(self._peers.nodes())
        marks = await peers.ask_majority(lambda node: peers.store_at(node).loss_mark())
        findings, now = self._findings.get(folder), monotonic_s()
        if not findings or findings.circumstances != (nodes, marks) or findings.expires < now:
            findings = _Findings((nodes, marks), now + RECHECK_AFTER_S)
        self._findings.put(folder, findings, 2000 + 200 * len(names))
        known = findings.settled = {n: findings.settled[n] for n in names if n in findings.settled}
        found = dict(known)
        unknown = [name for name in dict.fromkeys(names) if name not in known]
        for start in range(0, len(unknown), SURVEY_BATCH):
            batch = unknown[start : start + SURVEY_BATCH]
            standings, settled = await self.mend_batch(batch, list(marks))
            found |= standings
            known.update((name, found[name]) for name in settled)
        return found

    async def mend_batch(
        self, names: list[str], asked: list[str]
    ) -> tuple[dict[str, Redundancy], list[str]]:
        """How each blob stands afterwards, and those for which these nodes can do no more."""
        await self._pace.take_turn((SURVEY_COST_S + ANSWER_COST_S * len(asked)) * len(names))
        nodes, answers = list(self._peers.nodes()), await self._survey(names, asked)
        is_none_leaving = answers.keys() <= set(nodes)
        found, settled = {}, []
        for name, *held in zip(names, *answers.values(), strict=True):
            if is_none_leaving and (sound := redundancy_if_sound(held, len(nodes))):
                found[name] = sound
                settled.append(name)
                continue
            await self._pace.take_turn(PLANNING_COST_S)
            placement, holdings = Placement(name, nodes), dict(zip(answers, held, strict=True))
            if len(stripes(holdings)) > 1:
                holdings = await self._verify(name, holdings, only_headers=True)
            if await self._repair(name, placement, holdings) and len(holdings) == len(answers):
                settled.append(name)
            found[name] = placement.redundancy(holdings)
        return found, settled if len(answers) == len(asked) else []

    async def read_fragments(self, name: str, nodes: Sequence[str]) -> set[str]:
        async def read(node: str) -> list[Fragment]:
            (held,) = await self._peers.store_at(node).describe([name])
            return await self._intact(name, node, held)

        return set(nodes) - (await self._peers.ask(nodes, read, lambda _: False, 0)).keys()

    async def audit(self, name: str) -> int:
        peers, placement = self._peers, Placement(name, self._peers.nodes())
        holdings = {
            n: held for n, (held,) in (await self._survey([name], peers.everyone())).items()
        }
        verdicts = await self._verify(name, holdings)
        stripe = readable_stripe(verdicts)
        if stripe is None:
            self._reader.forget(name)
            await self._reader.read(name, 0, 0)
            raise Unavailable(f"{name} was being mended")
        damaged = sum(len(holdings[node]) - len(intact) for node, intact in verdicts.items())
        return max(damaged, placement.surely_missing(verdicts, stripe))

    async def _intact(
        self, name: str, node: str, held: list[Fragment], *, only_headers: bool = False
    ) -> list[Fragment]:
        store, intact = self._peers.store_at(node), []
        for fragment in held:
            end = 0 if only_headers else fragment.stripe.fragment_bytes
            if await store.fetch(name, fragment, 0, end) is not None:
                intact.append(fragment)
        return intact

    async def _verify(self, name: str, listed: Holdings, *, only_headers: bool = False) -> Holdings:
        """Without the fragments that are damaged, and the nodes that do not answer."""

        async def read(node: str) -> list[Fragment]:
            return await self._intact(name, node, listed[node], only_headers=only_headers)

        holding = [node for node, held in listed.items() if held]
        found = await self._peers.ask(holding, read, lambda _: False, 0)
        return {node: [] for node in listed if node not in holding} | found

    async def _survey(self, names: list[str], nodes: list[str]) -> dict[str, list[list[Fragment]]]:
        """By node that answers, what it holds of each blob."""
        return await self._peers.ask(
            nodes,
            lambda node: self._peers.store_at(node).describe(names),
            lambda answers: len(answers) > len(nodes) // 2,
            STRAGGLER_GRACE_S,
        )

    async def _repair(self, name: str, placement: Placement, holdings: Holdings) -> bool:
        """Update the blob and its holdings. Says whether there was nothing left to do."""
        if readable_stripe(holdings) is None:
            return False
        listed, answering = dict(holdings), [node for node in placement.nodes if node in holdings]
        if placement.plan_repair(holdings, answering).indexes:
            usable = [node for node in answering if node not in self._peers.shunned]
            await self._rebuild(name, placement, holdings, usable)
        elif len(stripes(holdings)) == 1:
            return True
        await self._prune(name, placement, holdings, listed)
        return False

    async def _prune(
        self, name: str, placement: Placement, holdings: Holdings, listed: Holdings
    ) -> None:
        """What `holdings` has beyond `listed` has just been written, and needs no reading."""
        safe = placement.safe_stripe(holdings)
        if safe is None or safe == stripes(holdings)[-1]:
            return
        unread = {node: [f for f in held if f.stripe == safe] for node, held in listed.items()}
        if any(unread.values()):
            async with self._repairing:
                await self._pace.take_turn(transfer_cost_s(safe.size))
                intact = await self._verify(name, unread)
            for node, held in unread.items():
                doubtful = set(held).difference(intact.get(node, ()))
                holdings[node] = [each for each in holdings[node] if each not in doubtful]
        if placement.safe_stripe(holdings) == safe:
            await self._writer.prune(name, safe, holdings)

    async def _rebuild(
        self, name: str, placement: Placement, holdings: Holdings, usable: list[str]
    ) -> None:
        plan = placement.plan_repair(holdings, usable)
        if not plan.indexes:
            return
        async with self._repairing:
            await self._pace.take_turn(transfer_cost_s(plan.stripe.size))
            self._reader.remember(name, holdings)
            try:
                data = await self._reader.read(name, 0, None)
            except (BlobMissing, Unavailable):
                return
            if (found := fingerprint_of(data)) != (plan.stripe.size, plan.stripe.checksum):
                # The greatest stripe is of other bytes, and too little of it is left to read.
                if len(usable) <= placement.spare:
                    return
                plan = placement.restripe(Stripe(0, 1, *found), holdings, usable)
            await self._writer.carry_out(name, data, plan, holdings)
            self._reader.remember(name, holdings)
