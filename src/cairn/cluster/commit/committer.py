"""Commits what all of a worker's shards have written, in rounds, to the ledgers or to the log.

Rounds overlap, as `Cadence` allows. A batch may then be sent before the one that it was built on
has landed. But the log guards it by the head that this one writes, and ledgers are read by the
chain of digests. So batches count in order or not at all, and are settled here in that order.

Busy workers start their rounds in phase, just before a tick of the exchange or else by the wall
clock, so a ledger wakes and syncs once for them all. Only the saving depends on clocks agreeing.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from math import inf

from cairn.cluster import directory
from cairn.cluster.commit.ensembles import head_at
from cairn.cluster.commit.ledger_links import Crew
from cairn.cluster.commit.ledger_writer import LedgerWriter, outcomes_of
from cairn.cluster.commit.owned_shard import Attempt, OwnedShard
from cairn.cluster.commit.proxy import ProxyRoute
from cairn.cluster.commit.records import encode_record
from cairn.cluster.commit.replica import extend_digest
from cairn.cluster.shard.shard import Batch, Shard
from cairn.net.rpc.connection import pack
from cairn.runtime.batcher import Cadence, next_round
from cairn.runtime.clock import beat_clock_s, monotonic_s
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
ROUND_S_PER_LEDGER = 0.003
"""In a large cluster the spacing grows, so that a worker's frames a second do not."""
SYNC_HOLD_SHARE = 1 / 8
"""Of a cycle: how long a ledger waits for the other workers' rounds, to sync them together."""
TICKS_PER_ROUND, LEAD_SHARE = 2, 3 / 8
"""A round leaves in one tick, and its answers in the next. It is cut this much of a tick ahead."""
LINGER_S = 0.04
"""How long the writes of unfinished operations wait for a round that some reply needs."""


@dataclass(slots=True, eq=False)
class _Round:
    attempts: list[Attempt]
    """Those whose outcome is still open."""
    started: float
    outcomes: dict[Attempt, bool] | None = None
    """Whether each was applied. One that is left out may yet be, or may have been.
    None while a try is under way, or is being explained."""


class Committer:
    """A round to aligned ledgers needs no task: a timer sends it, and the last answer lands it."""

    def __init__(self, log: Log, proxy: ProxyRoute, ledgers: LedgerWriter) -> None:
        self._ledgers = ledgers
        self._log = log
        self._proxy = proxy
        self._waiting: dict[int, OwnedShard] = {}
        self._cadence = Cadence()
        self._last_start = self._cycle_s = 0.0
        self._wanted_at = self._due_at = inf
        self._is_needed = self._is_stopped = False
        self._awaits_landing = False
        """A batch has no writes of its own, and only waits for those in flight."""
        self._is_retrying = False
        """Whatever was sent behind such a round would be refused, and have to retry in turn."""
        self._rounds: deque[_Round] = deque()
        self._timer: asyncio.Handle | None = None
        self._tasks = Tasks()

    def add(self, owned: OwnedShard) -> None:
        shard = owned.shard
        self._waiting[shard.index] = owned
        if self._is_needed:
            return
        if shard.batch.replies or shard.store.pending_bytes > FULL_ROUND_BYTES:
            self._is_needed, self._wanted_at = True, monotonic_s()
            self._schedule()
        elif self._wanted_at == inf:
            self._wanted_at = monotonic_s() + LINGER_S
            self._schedule()

    def stop(self) -> None:
        self._is_stopped = True
        self._tasks.cancel()
        self._schedule()

    def _schedule(self) -> None:
        """Set the timer for the next round, or clear it if no round may start."""
        was_due_at = inf if self._timer is None else self._due_at
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._wanted_at == inf or not self._may_start():
            return
        now, loop, crew = monotonic_s(), asyncio.get_running_loop(), self._ledgers.crew
        if crew and (tick_s := self._ledgers.sender.tick_s):
            # A timer that is overdue must not slip to the next cycle.
            early_s, self._cycle_s = min(was_due_at - now, self._until_tick(now, tick_s)), 0.0
        else:
            early_s, self._cycle_s = self._until_spaced(now, crew)
        self._due_at = now + early_s
        if early_s < TIMER_GRAIN_S / 2:
            self._timer = loop.call_soon(self._start_round)
        else:
            self._timer = loop.call_later(max(early_s, TIMER_GRAIN_S), self._start_round)

    def _until_spaced(self, now: float, crew: Crew | None) -> tuple[float, float]:
        longest_s = max(LEDGER_ROUND_S, ROUND_S_PER_LEDGER * (crew.needed + 1)) if crew else 0.0
        spacing_s = self._cadence.spacing_s(bool(self._rounds), longest_s)
        return next_round(
            self._wanted_at - now, self._last_start + spacing_s - now, spacing_s, longest_s
        )

    def _until_tick(self, now: float, tick_s: float) -> float:
        """Negative if the time to cut is past, but a round can still catch that tick."""
        lead_s = LEAD_SHARE * tick_s
        earliest_s = max(0.0, self._wanted_at - now, self._last_start + tick_s - now) + lead_s / 2
        return earliest_s + -(beat_clock_s() + earliest_s) % (TICKS_PER_ROUND * tick_s) - lead_s

    def _may_start(self) -> bool:
        most = 1 if self._ledgers.is_starting else MAX_ROUNDS_IN_FLIGHT
        return len(self._rounds) < most and not (self._is_retrying or self._is_stopped)

    def _start_round(self) -> None:
        self._timer = None
        if not self._may_start():
            return
        if not self._rounds:
            self._ledgers.start()
        started = monotonic_s()
        if attempts := self._gather():
            self._last_start = started
            self._rounds.append(round_ := _Round(attempts, started))
            if not self._log.is_crowded() and (crew := self._ledgers.aligned_crew(attempts)):
                self._send_to_ledgers(round_, crew)
            else:
                self._tasks.spawn(self._try(round_, self._align_and_send))
        self._schedule()

    def _gather(self) -> list[Attempt]:
        attempts: list[Attempt] = []
        size = 0
        waiting, self._waiting = self._waiting, {}
        self._wanted_at, self._is_needed = inf, False
        for index, owned in waiting.items():
            shard = owned.shard
            if not shard.is_open:
                continue
            if owned.in_flight and not shard.store.pending:
                self._waiting[index], self._awaits_landing = owned, True
            elif size > FULL_ROUND_BYTES:
                self._waiting[index] = owned
                self._is_needed, self._wanted_at = True, monotonic_s()
            elif (batch := _take_batch(shard)) is None:
                continue
            elif not batch.writes:
                _land(owned, batch, None)
            elif attempt := _prepare(owned, batch):
                attempts.append(attempt)
                size += len(attempt.entry.record)
        return attempts

    def _send_to_ledgers(self, round_: _Round, crew: Crew) -> None:
        entries = pack([attempt.entry for attempt in round_.attempts])
        hold_s = SYNC_HOLD_SHARE * self._cycle_s
        self._ledgers.sender.send(crew, entries, hold_s, partial(self._hear_ledgers, round_))

    def _hear_ledgers(self, round_: _Round, fenced: set[int] | None) -> None:
        self._hear(round_, {} if fenced is None else outcomes_of(round_.attempts, fenced))

    def _hear(self, round_: _Round, outcomes: dict[Attempt, bool]) -> None:
        """Land what was applied, round by round, up to the first that has something open."""
        round_.outcomes, rounds = outcomes, self._rounds
        while rounds and (heard := rounds[0].outcomes) is not None and not self._is_stopped:
            first, still_open = rounds[0], []
            first.outcomes = None
            for attempt in first.attempts:
                if heard.get(attempt):
                    _land(attempt.owned, attempt.batch, attempt)
                elif attempt.owned.shard.is_open:
                    still_open.append(attempt)
            if still_open:
                first.attempts = still_open
                refused = [attempt for attempt in still_open if attempt in heard]
                self._tasks.spawn(self._try(first, partial(self._retry, refused)))
                return
            rounds.popleft()
            self._cadence.note_round(monotonic_s() - first.started)
            self._is_retrying &= bool(rounds)
            if self._awaits_landing:
                self._awaits_landing, self._is_needed = False, True
                self._wanted_at = min(self._wanted_at, monotonic_s())
            self._schedule()

    async def _try(self, round_: _Round, step: Callable[[_Round], Awaitable[None]]) -> None:
        """A batch lands or its shard closes, since later batches are built on what it wrote."""
        try:
            await step(round_)
        except Unavailable:
            self._hear(round_, {})
        except Exception as error:
            for attempt in round_.attempts:
                attempt.owned.shard.host.give_up(attempt.owned.shard, error)
            self._hear(round_, {})

    async def _align_and_send(self, round_: _Round) -> None:
        if self._log.is_crowded() or self._ledgers.is_crowded:
            raise Unavailable("There is no room for more records")
        crew = await self._ledgers.align(round_.attempts)
        round_.attempts = [each for each in round_.attempts if each.owned.shard.is_open]
        if not round_.attempts:
            self._hear(round_, {})
        elif crew is not None:
            self._send_to_ledgers(round_, crew)
        else:
            outcomes = await self._proxy.commit([each.change() for each in round_.attempts])
            self._hear(round_, dict(zip(round_.attempts, outcomes, strict=True)))

    async def _retry(self, refused: list[Attempt], round_: _Round) -> None:
        if refused:
            held_back = await self._explain(refused)
            round_.attempts = [each for each in round_.attempts if each not in refused] + held_back
        if not round_.attempts:
            self._hear(round_, {})
            return
        self._is_retrying = True
        await asyncio.sleep(directory.RETRY_S)
        await self._align_and_send(round_)

    async def _explain(self, refused: list[Attempt]) -> list[Attempt]:
        """A refusal means that an earlier try landed, that we are deposed, a seal, or that the
        batch overtook the one before it."""
        keys = (directory.tenure_key, directory.head_key)
        try:
            values = await read_keys(
                self._log, *[key(each.owned.shard.index) for each in refused for key in keys]
            )
        except Unavailable:
            return refused
        held_back = []
        for attempt, tenure, head in zip(refused, values[::2], values[1::2], strict=True):
            owned = attempt.owned
            # It is the oldest in flight, so each of these heads is its own or was built on that.
            if tenure == owned.tenure and any(head == each.head for each in owned.in_flight):
                _land(owned, attempt.batch, attempt)
            elif tenure == owned.tenure and head == attempt.previous_head:
                held_back.append(attempt)
            else:
                owned.shard.host.give_up(owned.shard, Unavailable("The shard has a new owner"))
        return held_back


def _take_batch(shard: Shard) -> Batch | None:
    """Taking it may read the engine. A failure must not cost the other shards their round."""
    try:
        return shard.take_batch()
    except Exception as error:
        shard.host.give_up(shard, error)
        return None


def _prepare(owned: OwnedShard, batch: Batch) -> Attempt | None:
    try:
        record = encode_record(batch.writes)
    except Exception as error:
        owned.shard.host.give_up(owned.shard, error)
        return None
    sequence, previous_head, digest = owned.sequence, owned.head, owned.replica.digest
    if owned.in_flight:
        last = owned.in_flight[-1]
        sequence, previous_head, digest = last.entry.sequence, last.head, last.entry.digest
    shard = owned.shard
    entry = Entry(shard.index, shard.epoch, sequence + 1, extend_digest(digest, record), record)
    owned.in_flight.append(Attempt(owned, batch, entry, previous_head, head_at(entry)))
    return owned.in_flight[-1]


def _land(owned: OwnedShard, batch: Batch, attempt: Attempt | None) -> None:
    shard = owned.shard
    if not shard.is_open:
        return
    try:
        if attempt is not None:
            if owned.in_flight.popleft() is not attempt:
                raise RuntimeError("A record landed out of turn")
            entry = attempt.entry
            owned.head, owned.sequence = attempt.head, entry.sequence
            owned.logged_bytes += len(entry.record)
            owned.recent.add(entry, is_in_log=owned.ensemble is None)
            owned.replica.apply(entry.sequence, entry.digest, batch.writes)
        shard.committed(batch)
    except Exception as error:
        shard.host.give_up(shard, error)
