"""Commits what all of a worker's shards have written, in one log transaction at a time."""

import asyncio
import time
from dataclasses import dataclass, field

from cairn.cluster import directory
from cairn.cluster.directory import Head
from cairn.cluster.records import encode_record
from cairn.cluster.replica import Replica, extend_digest
from cairn.cluster.scribe import ScribeRoute
from cairn.cluster.shard import Batch, Shard
from cairn.storage.errors import Unavailable
from cairn.storage.log import Change, Log, read_keys

FULL_ROUND_BYTES = 512 << 10
"""Small, as etcd keeps its last 5,000 transactions in memory. One more batch of any size fits."""
BUSY_CALLERS = 5
"""With this many callers in and behind a round, rounds are spaced as widely as they get."""
LEAST_SPACING_S = 0.001
BUSY_SPACING_S, BUSY_SPACING_PER_WORKER_S = 0.006, 0.001
MAX_SPACING_S, MAX_SPACING_WITHOUT_SCRIBE_S = 0.02, 0.04


@dataclass(slots=True)
class Holding:
    """An owned shard and its place in the log."""

    shard: Shard
    replica: Replica
    tenure: bytes
    head: bytes | None
    sequence: int
    logged_bytes: int = 0
    """Written to the log since the archiver last emptied it."""
    opened_at: float = field(default_factory=time.monotonic)


@dataclass(slots=True)
class _Attempt:
    holding: Holding
    batch: Batch
    head: bytes
    record: bytes
    digest: int

    def change(self) -> Change:
        holding, index = self.holding, self.holding.shard.index
        return Change(
            expect=[
                (directory.tenure_key(index), holding.tenure),
                (directory.head_key(index), holding.head),
                (directory.SEAL_KEY, None),
            ],
            put=[
                (directory.head_key(index), self.head),
                (directory.record_key(index, holding.sequence + 1), self.record),
            ],
        )


class Committer:
    def __init__(self, log: Log, scribe: ScribeRoute) -> None:
        self.worker_count = 1
        self._log = log
        self._scribe = scribe
        self._waiting: dict[int, Holding] = {}
        self._wake = asyncio.Event()
        self._next_round = 0.0

    def add(self, holding: Holding) -> None:
        self._waiting[holding.shard.index] = holding
        self._wake.set()

    async def run(self) -> None:
        while True:
            await self._wake.wait()
            if (early_s := self._next_round - time.monotonic()) > 0:
                await asyncio.sleep(early_s)
            self._wake.clear()
            started, gathered = time.monotonic(), self._gather()
            await self._commit(gathered)
            if gathered:
                self._next_round = started + self._spacing_s([each.batch for each in gathered])

    def _spacing_s(self, landed: list[Batch]) -> float:
        """A round costs much the same whatever it holds, here and in the log.

        So rounds are spaced out while several callers share them. A lone caller would gain
        nothing by that, and neither would rounds that are large already.
        """
        waiting = [holding.shard.batch for holding in self._waiting.values()]
        callers = sum(len(batch.replies) for batch in landed + waiting)
        if callers < 2 or sum(batch.size for batch in landed) > FULL_ROUND_BYTES:
            return LEAST_SPACING_S
        most_s = MAX_SPACING_S if self._scribe.is_open else MAX_SPACING_WITHOUT_SCRIBE_S
        busy_s = min(BUSY_SPACING_S + BUSY_SPACING_PER_WORKER_S * self.worker_count, most_s)
        return busy_s * min((callers - 1) / (BUSY_CALLERS - 1), 1)

    def _gather(self) -> list[_Attempt]:
        attempts: list[_Attempt] = []
        size = 0
        for index in list(self._waiting):
            if size > FULL_ROUND_BYTES:
                self._wake.set()
                break
            holding = self._waiting.pop(index)
            if (batch := holding.shard.cut()) is None:
                continue
            if not batch.writes:
                _land(holding, batch, None)
            elif attempt := _prepare(holding, batch):
                attempts.append(attempt)
                size += len(attempt.record)
        return attempts

    async def _commit(self, attempts: list[_Attempt]) -> None:
        """A batch lands or its shard closes, since later batches are built on what it wrote."""
        try:
            while attempts := await self._try(attempts):
                await asyncio.sleep(directory.RETRY_S)
        except Exception as error:
            for attempt in attempts:
                attempt.holding.shard.host.give_up(attempt.holding.shard, error)

    async def _try(self, attempts: list[_Attempt]) -> list[_Attempt]:
        """Commit, and return the attempts whose outcome is still open."""
        attempts = [attempt for attempt in attempts if attempt.holding.shard.is_open]
        if not attempts or self._log.is_crowded():
            return attempts
        try:
            outcomes = await self._scribe.commit([attempt.change() for attempt in attempts])
        except Unavailable:
            return attempts
        refused = []
        for attempt, is_applied in zip(attempts, outcomes, strict=True):
            if is_applied:
                _land(attempt.holding, attempt.batch, attempt)
            else:
                refused.append(attempt)
        return await self._explain(refused) if refused else []

    async def _explain(self, refused: list[_Attempt]) -> list[_Attempt]:
        """A refusal means that an earlier try landed, that we are deposed, or a seal."""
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
            if tenure == holding.tenure and head == attempt.head:
                _land(holding, attempt.batch, attempt)
            elif tenure == holding.tenure and head == holding.head:
                held_back.append(attempt)
            else:
                holding.shard.host.give_up(holding.shard, Unavailable("The shard has a new owner"))
        return held_back


def _prepare(holding: Holding, batch: Batch) -> _Attempt | None:
    try:
        record = encode_record(batch.writes)
    except Exception as error:
        holding.shard.host.give_up(holding.shard, error)
        return None
    digest = extend_digest(holding.replica.digest, record)
    head = directory.encode(Head(holding.shard.epoch, holding.sequence + 1, digest))
    return _Attempt(holding, batch, head, record, digest)


def _land(holding: Holding, batch: Batch, attempt: _Attempt | None) -> None:
    shard = holding.shard
    if not shard.is_open:
        return
    try:
        if attempt is not None:
            holding.head = attempt.head
            holding.sequence += 1
            holding.logged_bytes += len(attempt.record)
            holding.replica.apply(holding.sequence, attempt.digest, batch.writes)
        shard.committed(batch)
    except Exception as error:
        shard.host.give_up(shard, error)
