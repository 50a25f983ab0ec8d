"""The log of a cluster: etcd, reached through one member at a time.

etcd drops a proposal that was on its way to a leader that died, and says nothing until the call
times out. So while a call is slow we watch the member, and give up on the call as soon as the
member falls silent or a new leader is elected. Commits are never retried here.
A process that is not using the log asks etcd nothing.

A read, or the outcome of a guard, counts only once a second member has confirmed it.
See `corroboration`.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NoReturn

import grpc
from aetcd import rpc

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import aligned_rest_s
from cairn.storage.engine import Row
from cairn.storage.log import Change, Span
from cairn.storage.logs.corroboration import NOW, Reading, corroborate, find_witness
from cairn.storage.logs.etcd_channel import EtcdChannel, EtcdTls
from cairn.storage.logs.etcd_requests import (
    commit_request,
    mark_outcomes,
    read_request,
    require_open,
    rows_of,
    shows_outcomes,
    voters_in,
)
from cairn.storage.logs.grouping import SameTurnRead
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S, measure_commit

logger = logging.getLogger(__name__)

REQUIRED_FLAGS = ("--max-txn-ops=16384", f"--max-request-bytes={10 << 20}")
"""What every member needs to take the largest commit."""

WATCH_INTERVAL_S = 0.1
SLOW_CALL_S = 0.2
STATUS_INTERVAL_S = 1.0
STATUS_TIMEOUT_S = 0.7
IDLE_AFTER_S = 3.0
SLUGGISH_CALL_S, AVOID_S = 1.0, 10.0
"""A member with a slow disk, or one that is catching up, says it is well and answers late."""
REFUSAL_PAUSE_S = 0.05
"""Paces callers that retry at once."""

PAST_ANSWERS_S = 5.0
"""A deposed leader learns of it sooner. If answers stay older, a damaged member gave the newer."""
READ_ATTEMPTS = 2
"""The revision at which two members are compared may be compacted meanwhile."""

_Rows = list[list[Row]]
_ONLY_WITH_LEADER = (("hasleader", "true"),)
LONGEST_BACKOFF_MS = 500


@dataclass(frozen=True, slots=True, eq=False)
class _Call:
    endpoint: str
    term: int
    started: float
    deadline: asyncio.Timeout


class _Member:
    def __init__(self, endpoint: str, tls: Callable[[], EtcdTls]) -> None:
        self.channel = EtcdChannel(endpoint, tls, LONGEST_BACKOFF_MS)

    @property
    def transact(self) -> Any:
        return self.channel.stubs.keys.Txn

    async def voters(self) -> list[str] | None:
        try:
            reply = await self.channel.stubs.cluster.MemberList(
                rpc.MemberListRequest(), timeout=STATUS_TIMEOUT_S
            )
        except grpc.aio.AioRpcError:
            return None
        return voters_in(reply)

    async def status(self) -> Any:
        """None unless the member can serve."""
        try:
            status = await self.channel.stubs.maintenance.Status(
                rpc.StatusRequest(), timeout=STATUS_TIMEOUT_S
            )
        except grpc.aio.AioRpcError:
            return None
        return status if status.leader and not status.isLearner else None


def is_leader(status: Any) -> bool:
    """Whether the member that gave this status leads."""
    return bool(status.leader == status.header.member_id)


async def _wait_for(event: asyncio.Event, patience_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(patience_s):
            await event.wait()


class EtcdLog:
    def __init__(
        self,
        endpoints: Callable[[], Sequence[str]],
        tls: Callable[[], EtcdTls],
        quota_bytes: int,
        fleeting: bytes | None = None,
    ) -> None:
        """`endpoints` gives each member's `host:port`, the preferred one first.

        Keys with the prefix `fleeting` are written again so often that they need no confirming.
        """
        self._fleeting = fleeting
        self._witness = chance.choice(endpoints())
        self._voters: list[str] = []
        """As etcd lists them. Asked for when no witness answers, as `endpoints` may be old."""
        self._lacks_witness = False
        self._endpoints = endpoints
        self._tls = tls
        self._quota_bytes = quota_bytes
        self._members: dict[str, _Member] = {}
        self._current = endpoints()[0]
        self._cluster_id = self._term = self._revision = 0
        """Of the generation that last answered through a quorum."""
        self._past_since: float | None = None
        self._used_bytes = 0
        self._is_led_here = False
        self._calls: set[_Call] = set()
        self._slow_calls: set[_Call] = set()
        self._used_at = monotonic_s()
        self._check_is_due = asyncio.Event()
        self._choice_is_fresh = asyncio.Event()
        self._avoid_until: dict[str, float] = {}
        self._watcher: asyncio.Task[None] | None = None
        self._reads = SameTurnRead(self._read_together)
        self._glances = SameTurnRead(self._glance_together)

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        measure_commit(changes)
        await self._prepare()
        request, first, mark = commit_request(changes), self._current, os.urandom(8)
        is_doubted = self._has_witnesses() and any(map(self._needs_confirming, changes))
        marks = mark_outcomes(request, mark) if is_doubted else None
        reply = await self._transact(request)
        outcomes = [each.response_txn.succeeded for each in reply.responses[: len(changes)]]
        if marks is None:
            return outcomes
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                witness = await find_witness(
                    partial(self._ask, [marks], first),
                    self._witnesses_of(first),
                    reply.header.revision,
                    lambda found: shows_outcomes(found[0], mark, outcomes),
                )
            if witness:
                self._witness = witness
                return outcomes
        self._avoid_until[first] = monotonic_s() + AVOID_S
        return await self._refuse_unconfirmed("the outcome of a write")

    def _needs_confirming(self, change: Change) -> bool:
        prefix = self._fleeting
        is_fleeting = prefix and change.put and all(k.startswith(prefix) for k, _ in change.put)
        return bool(change.expect) and not is_fleeting

    def _has_witnesses(self) -> bool:
        """Two nodes survive no bad disk, and the second may not have started."""
        return len(self._endpoints()) > 2 and len(self._voters) != 1

    def _witnesses_of(self, first: str) -> list[str]:
        others = {*self._endpoints(), *self._voters} - {first, ""}
        return sorted(others, key=lambda each: (each < self._witness, each))

    async def _refuse_unconfirmed(self, what: str) -> NoReturn:
        self._lacks_witness = True
        self._check_is_due.set()
        await asyncio.sleep(REFUSAL_PAUSE_S)
        raise Unavailable(f"No second member of etcd has confirmed {what}")

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        return await self._reads.read(spans)

    async def glance(self, spans: Sequence[Span]) -> list[list[Row]]:
        return await self._glances.read(spans)

    async def _glance_together(self, spans: list[Span]) -> _Rows:
        await self._prepare()
        reply = await self._transact(read_request(spans, is_local=True), is_local=True)
        # A member of an earlier generation may still run, and hold writes that were given up.
        if reply.header.cluster_id != self._cluster_id:
            reply = await self._transact(read_request(spans))
        return rows_of(reply.responses)

    async def _read_together(self, spans: list[Span]) -> _Rows:
        await self._prepare()
        if not self._has_witnesses():
            return (await self._read_current(spans)).rows
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S + WATCH_INTERVAL_S):
                for _ in range(READ_ATTEMPTS):
                    if (rows := await self._read_twice(spans)) is not None:
                        return rows
        except TimeoutError:
            pass
        return await self._refuse_unconfirmed("a read")

    async def _read_twice(self, spans: list[Span]) -> _Rows | None:
        first = self._current
        others = self._witnesses_of(first)
        poll = await corroborate(partial(self._ask, spans, first), first, others, self._is_same)
        if not poll.agreeing:
            return None
        for odd in poll.others:
            logger.warning("The member of etcd at %s gave a wrong answer", odd.member)
            self._avoid_until[odd.member] = monotonic_s() + AVOID_S
            self._check_is_due.set()
        self._witness = next(each.member for each in poll.agreeing if each.member != first)
        return poll.agreeing[0].rows

    async def _ask(
        self, spans: list[Span], first: str, endpoint: str, revision: int
    ) -> Reading[_Rows]:
        if endpoint == first and revision == NOW:
            return await self._read_current(spans)
        request = read_request(spans, revision=revision)
        try:
            reply = await self._member(endpoint).transact(request, metadata=_ONLY_WITH_LEADER)
        except (grpc.aio.AioRpcError, grpc.aio.UsageError):
            raise Unavailable(f"etcd at {endpoint} did not answer") from None
        require_open(reply)
        return Reading(endpoint, revision or reply.header.revision, rows_of(reply.responses))

    def _is_same(self, one: _Rows, other: _Rows) -> bool:
        def lasting(spans: _Rows) -> _Rows:
            prefix = self._fleeting
            return [[r for r in rows if not (prefix and r[0].startswith(prefix))] for rows in spans]

        return one == other or lasting(one) == lasting(other)

    async def _read_current(self, spans: list[Span]) -> Reading[_Rows]:
        cluster_id, known, endpoint = self._cluster_id, self._revision, self._current
        reply = await self._transact(read_request(spans))
        # Before 3.4.42, 3.5.28 and 3.6.9, a leader that was paused can answer from its past.
        if reply.header.cluster_id == cluster_id and reply.header.revision < known:
            self._past_since = self._past_since or monotonic_s()
            self._check_is_due.set()
            if monotonic_s() > self._past_since + PAST_ANSWERS_S:
                self._revision = 0
            raise Unavailable("etcd gave an answer that is older than an earlier one")
        self._past_since = None
        return Reading(endpoint, reply.header.revision, rows_of(reply.responses))

    def is_crowded(self) -> bool:
        self._note_use()
        return self._used_bytes > self._quota_bytes // 2

    def is_led_here(self) -> bool:
        self._note_use()
        return self._is_led_here

    async def close(self) -> None:
        if self._watcher is not None:
            self._watcher.cancel()
        for member in list(self._members.values()):
            await member.channel.close()

    def _note_use(self) -> None:
        self._used_at = monotonic_s()
        if not self._choice_is_fresh.is_set():
            self._check_is_due.set()

    async def _prepare(self) -> None:
        """After an idle spell, first see whether the chosen member is still well."""
        if self._watcher is None:
            self._choice_is_fresh.set()
            self._watcher = asyncio.create_task(self._watch())
        self._note_use()
        await _wait_for(self._choice_is_fresh, STATUS_TIMEOUT_S + SLOW_CALL_S)

    async def _transact(self, request: Any, is_local: bool = False) -> Any:
        call = _Call(self._current, self._term, monotonic_s(), asyncio.timeout(ANSWER_TIMEOUT_S))
        self._calls.add(call)
        alarm = asyncio.get_running_loop().call_later(SLOW_CALL_S, self._note_slow, call)
        try:
            async with call.deadline:
                member = self._member(call.endpoint)
                reply = require_open(await member.transact(request, metadata=_ONLY_WITH_LEADER))
        except (grpc.aio.AioRpcError, grpc.aio.UsageError, TimeoutError, Unavailable) as error:
            failure = error
        else:
            self._note(reply.header, is_local)
            return reply
        finally:
            alarm.cancel()
            self._calls.discard(call)
            self._slow_calls.discard(call)
            if (now := monotonic_s()) - call.started > SLUGGISH_CALL_S:
                self._avoid_until[call.endpoint] = now + AVOID_S
        self._check_is_due.set()
        await asyncio.sleep(REFUSAL_PAUSE_S)
        reason = failure.details() if isinstance(failure, grpc.aio.AioRpcError) else "no answer"
        raise Unavailable(f"etcd at {call.endpoint}: {reason}")

    def _note_slow(self, call: _Call) -> None:
        self._slow_calls.add(call)
        self._check_is_due.set()

    def _note(self, header: Any, is_local: bool) -> None:
        """Terms and revisions begin again in each generation."""
        if header.cluster_id != self._cluster_id and not is_local:
            self._cluster_id, self._term, self._revision = header.cluster_id, 0, 0
        if header.cluster_id == self._cluster_id:
            self._term = max(self._term, header.raft_term)
            self._revision = max(self._revision, header.revision)

    def _is_behind(self, status: Any) -> bool:
        return bool(status.header.cluster_id == self._cluster_id and status.raftTerm < self._term)

    def _member(self, endpoint: str) -> _Member:
        if endpoint not in self._members:
            self._members[endpoint] = _Member(endpoint, self._tls)
        return self._members[endpoint]

    async def _watch(self) -> None:
        while True:
            self._check_is_due.clear()
            await self._choose_member()
            self._choice_is_fresh.set()
            if self._lacks_witness or len(self._voters) == 1:
                self._lacks_witness = False
                self._voters = await self._member(self._current).voters() or []
            if self._slow_calls or self._check_is_due.is_set():
                await asyncio.sleep(WATCH_INTERVAL_S)
            elif self._calls or monotonic_s() < self._used_at + IDLE_AFTER_S:
                await _wait_for(self._check_is_due, aligned_rest_s(STATUS_INTERVAL_S))
            else:
                self._choice_is_fresh.clear()
                await self._check_is_due.wait()

    async def _choose_member(self) -> None:
        """Use the preferred member if it is well, else the current one, else the quickest."""
        endpoints = self._endpoints()
        usual = dict.fromkeys(e for e in (endpoints[0], self._current) if e in endpoints)
        statuses = await asyncio.gather(*(self._member(e).status() for e in usual))
        well = [(e, status) for e, status in zip(usual, statuses, strict=True) if status]
        # A member that is cut off or catching up may still believe in an old leader.
        well = [(e, status) for e, status in well if not self._is_behind(status)]
        wanted = [e for e in endpoints if self._avoid_until.get(e, 0) < monotonic_s()]
        chosen = next((each for each in well if each[0] in wanted), None)
        if chosen is None:
            chosen = await self._quickest(wanted if well else endpoints) or next(iter(well), None)
        if chosen is None:
            return
        self._current, status = chosen
        if status.header.cluster_id == self._cluster_id:
            self._term = max(self._term, status.raftTerm)
        self._used_bytes = status.dbSizeInUse
        # Even while that member is avoided, or a slow spell would end the commit proxy.
        self._is_led_here = any(e == endpoints[0] and is_leader(own) for e, own in well)
        serving = {self._current, *(endpoint for endpoint, _ in well)}
        for call in self._calls:
            is_lost = call.endpoint not in serving or 0 < call.term < self._term
            if is_lost and not call.deadline.expired():
                call.deadline.reschedule(0)

    async def _quickest(self, endpoints: Sequence[str]) -> tuple[str, Any] | None:
        async def ask(endpoint: str) -> tuple[str, Any]:
            return endpoint, await self._member(endpoint).status()

        asking = [asyncio.create_task(ask(endpoint)) for endpoint in endpoints]
        try:
            for answer in asyncio.as_completed(asking):
                endpoint, status = await answer
                if status:
                    return endpoint, status
            return None
        finally:
            for task in asking:
                task.cancel()
