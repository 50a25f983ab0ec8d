"""Commits what all of a worker's shards have written, in rounds, to the ledgers or to the log.

Rounds overlap, as `Cadence` allows. A batch may then be sent before the one that it was built on
has landed. But the log guards it by the head that this one writes, and ledgers are read by the
chain of digests. So batches count in order or not at all, and are settled here in that order.
"""

import asyncio
from math import inf

from cairn.cluster import directory
from cairn.cluster.commit.ensembles import head_at
from cairn.cluster.commit.holding import Attempt, Holding
from cairn.cluster.commit.ledger_writer import LedgerWriter
from cairn.cluster.commit.proxy import ProxyRoute
from cairn.cluster.commit.records import encode_record
from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.shard.shard import Batch
from cairn.runtime.batcher import Cadence
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.ledger import Entry
from cairn.storage.log import Log, read_keys

FULL_ROUND_BYTES = 512 << 10
"""Small, as etcd keeps its last 5,000 transactions in memory. One more batch of any size fits."""
TIMER_GRAIN_S = 0.001
MAX_ROUNDS_IN_FLIGHT = 2
LEDGER_ROUND_S = 0.02
"""The spacing at full load. Ledgers answer soon, but a round costs a frame and a sync at each."""
LINGER_S = 0.04
"""How long the writes of unfinished operations wait for a round that some reply needs."""


class Committer:
    def __init__(self, log: Log, proxy: ProxyRoute, ledgers: LedgerWriter) -> None:
        self._ledgers = ledgers
        self._log = log
        self._proxy = proxy
        self._waiting: dict[int, Holding] = {}
        self._wake = asyncio.Event()
        self._cadence = Cadence()
        self._last_start = 0.0
        self._wanted_at = inf
        self._is_retrying = False
        """Whatever was sent behind such a round would be refused, and have to retry in turn."""
        self._rounds: list[asyncio.Task[None]] = []
        self._tasks = Tasks()

    def add(self, holding: Holding) -> None:
        shard = holding.shard
        self._waiting[shard.index] = holding
        if self._wanted_at:
            is_needed = shard.batch.replies or shard.store.pending_bytes > FULL_ROUND_BYTES
            if is_needed or self._wanted_at == inf:
                self._wanted_at = 0.0 if is_needed else monotonic_s() + LINGER_S
                self._wake.set()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            while True:
                self._wake.clear()
                early_s = self._next_start() - monotonic_s()
                if early_s <= 0:
                    self._start_round()
                    await asyncio.sleep(0)
                elif early_s == inf:
                    await self._wake.wait()
                else:
                    timer = loop.call_later(max(early_s, TIMER_GRAIN_S), self._wake.set)
                    await self._wake.wait()
                    timer.cancel()
        except asyncio.CancelledError:
            self._tasks.cancel()
            raise

    def _next_start(self) -> float:
        most = 1 if self._ledgers.is_starting else MAX_ROUNDS_IN_FLIGHT
        if self._is_retrying or len(self._rounds) >= most:
            return inf
        longest_s = LEDGER_ROUND_S if self._ledgers.crew else 0.0
        spacing_s = self._cadence.spacing_s(bool(self._rounds), longest_s)
        return max(self._wanted_at, self._last_start + spacing_s)

    def _start_round(self) -> None:
        if not self._rounds:
            self._ledgers.start()
        started = monotonic_s()
        if attempts := self._gather():
            self._last_start = started
            self._rounds.append(self._tasks.spawn(self._run_round(attempts, started)))

    async def _run_round(self, attempts: list[Attempt], started: float) -> None:
        try:
            await self._commit(attempts)
            self._cadence.note_round(monotonic_s() - started)
        finally:
            self._rounds = [each for each in self._rounds if each is not asyncio.current_task()]
            self._is_retrying &= bool(self._rounds)
            self._wake.set()

    def _gather(self) -> list[Attempt]:
        attempts: list[Attempt] = []
        size = 0
        waiting, self._waiting = self._waiting, {}
        self._wanted_at = inf
        for index, holding in waiting.items():
            shard = holding.shard
            if not shard.is_open:
                continue
            if size > FULL_ROUND_BYTES or (holding.in_flight and not shard.store.pending):
                self._waiting[index], self._wanted_at = holding, 0.0
            elif (batch := shard.cut()) is None:
                continue
            elif not batch.writes:
                _land(holding, batch, None)
            elif attempt := _prepare(holding, batch):
                attempts.append(attempt)
                size += len(attempt.entry.record)
        return attempts

    async def _commit(self, attempts: list[Attempt]) -> None:
        """A batch lands or its shard closes, since later batches are built on what it wrote."""
        try:
            outcomes = await self._send(attempts)
            while self._rounds[0] is not asyncio.current_task():
                await asyncio.wait([self._rounds[0]])
            while attempts := await self._settle(attempts, outcomes):
                self._is_retrying = True
                await asyncio.sleep(directory.RETRY_S)
                outcomes = await self._send(attempts)
        except Exception as error:
            for attempt in attempts:
                attempt.holding.shard.host.give_up(attempt.holding.shard, error)

    async def _send(self, attempts: list[Attempt]) -> dict[Attempt, bool]:
        """Whether each was applied. One that is left out may yet be, or may have been."""
        attempts = [attempt for attempt in attempts if attempt.holding.shard.is_open]
        if not attempts or self._log.is_crowded() or self._ledgers.is_crowded:
            return {}
        try:
            crew = await self._ledgers.align(attempts)
            if not (attempts := [each for each in attempts if each.holding.shard.is_open]):
                return {}
            if crew is not None:
                return await self._ledgers.commit(crew, attempts)
            outcomes = await self._proxy.commit([attempt.change() for attempt in attempts])
        except Unavailable:
            return {}
        return dict(zip(attempts, outcomes, strict=True))

    async def _settle(
        self, attempts: list[Attempt], outcomes: dict[Attempt, bool]
    ) -> list[Attempt]:
        """Land what was applied, and return the attempts whose outcome is still open."""
        refused = []
        for attempt, is_applied in outcomes.items():
            if is_applied:
                _land(attempt.holding, attempt.batch, attempt)
            else:
                refused.append(attempt)
        unknown = [each for each in attempts if each not in outcomes and each.holding.shard.is_open]
        return unknown + await self._explain(refused) if refused else unknown

    async def _explain(self, refused: list[Attempt]) -> list[Attempt]:
        """A refusal means that an earlier try landed, that we are deposed, a seal, or that the
        batch overtook the one before it."""
        keys = (directory.tenure_key, directory.head_key)
        try:
            values = await read_keys(
                self._log, *[key(each.holding.shard.index) for each in refused for key in keys]
            )
        except Unavailable:
            return refused
        held_back = []
        for attempt, tenure, head in zip(refused, values[::2], values[1::2], strict=True):
            holding = attempt.holding
            # It is the oldest in flight, so each of these heads is its own or was built on that.
            if tenure == holding.tenure and any(head == each.head for each in holding.in_flight):
                _land(holding, attempt.batch, attempt)
            elif tenure == holding.tenure and head == attempt.previous_head:
                held_back.append(attempt)
            else:
                holding.shard.host.give_up(holding.shard, Unavailable("The shard has a new owner"))
        return held_back


def _prepare(holding: Holding, batch: Batch) -> Attempt | None:
    try:
        record = encode_record(batch.writes)
    except Exception as error:
        holding.shard.host.give_up(holding.shard, error)
        return None
    sequence, previous_head, digest = holding.sequence, holding.head, holding.replica.digest
    if holding.in_flight:
        last = holding.in_flight[-1]
        sequence, previous_head, digest = last.entry.sequence, last.head, last.entry.digest
    shard = holding.shard
    entry = Entry(shard.index, shard.epoch, sequence + 1, extend_digest(digest, record), record)
    holding.in_flight.append(Attempt(holding, batch, entry, previous_head, head_at(entry)))
    return holding.in_flight[-1]


def _land(holding: Holding, batch: Batch, attempt: Attempt | None) -> None:
    shard = holding.shard
    if not shard.is_open:
        return
    try:
        if attempt is not None:
            if holding.in_flight.popleft() is not attempt:
                raise RuntimeError("A record landed out of turn")
            entry = attempt.entry
            holding.head, holding.sequence = attempt.head, entry.sequence
            holding.logged_bytes += len(entry.record)
            holding.recent.add(entry, is_in_log=holding.ensemble is None)
            holding.replica.apply(entry.sequence, entry.digest, batch.writes)
        shard.committed(batch)
    except Exception as error:
        shard.host.give_up(shard, error)
