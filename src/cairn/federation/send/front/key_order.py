"""Holding a member's message until the room keys that they sent before it are queued.

The keys are in the log of the member's shard, and the message in the room's. Either log may be read
first, above all after a restart. So the room waits until the member's shard has named its last EDU,
in answer to a question asked after the message came, and that EDU has been read. One question
covers all the shards of a worker. The wait lasts as long as that shard is down. What waits is
bounded by the logs, which keep it.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

from cairn.cluster.front import Front
from cairn.federation.send.front.parcels import Parcel
from cairn.protocol.errors import MatrixError
from cairn.rooms.outbox.outbound_log import last_edus
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.load import load
from cairn.runtime.tasks import Tasks

LONGEST_REST_S = 0.5
"""Between two rounds of questions on a busy front, so that many messages share one."""
FULL_ROUND_MESSAGES = 12
"""A round that fewer share is followed by a shorter rest, and one for a lone message by none."""
RETRY_S = 0.5
RELEASED_PER_TURN = 100

HandOut = Callable[[Parcel, str, list[str]], None]


@dataclass(slots=True)
class _Log:
    """What is known of one shard's log. Rounds of questions are numbered from 1."""

    index: int
    read: int = 0
    """The row up to which its EDUs have been handed out."""
    needed_round: int = 0
    asked_round: int = 0
    answered_round: int = 0
    cleared_round: int = 0
    """Every EDU that was committed before this round began has been handed out."""
    answers: deque[tuple[int, int]] = field(default_factory=deque)
    """Rounds, each with a last EDU that is yet to be read."""
    asked_at: float = -inf
    is_called: bool = False
    rooms: set[str] = field(default_factory=set)
    """Those whose first held parcel waits for this log."""


_Held = tuple[Parcel, list[str], _Log | None, int]
"""With its servers, and the log and the round that it waits for."""


class KeyOrder:
    def __init__(self, front: Front, tasks: Tasks, hand_out: HandOut) -> None:
        self._cluster = front.cluster
        self._tasks = tasks
        self._hand_out = hand_out
        self._rooms: dict[str, deque[_Held]] = {}
        self._logs = [_Log(index) for index in range(front.cluster.shard_count)]
        self._next_round = 1
        self._freed: deque[str] = deque()
        self._is_round_due, self._has_cleared = asyncio.Event(), asyncio.Event()
        self._is_releasing, self._new_needs = False, 0
        tasks.spawn(self._ask_in_rounds())

    def hold(self, parcel: Parcel, room_id: str, servers: list[str]) -> bool:
        """False if the parcel can go at once. Otherwise it is handed out later, in order."""
        if not parcel.number or isinstance(parcel.row, DurableEdu):
            return False
        log = self._log_of_keys(parcel)
        if room_id not in self._rooms:
            if log is None:
                return False
            self._rooms[room_id] = deque()
            log.rooms.add(room_id)
        if log is not None:
            self._need(log)
        self._rooms[room_id].append((parcel, servers, log, self._next_round))
        return True

    def note_read(self, index: int, number: int) -> None:
        """A shard's EDUs up to this row have been handed out."""
        log = self._logs[index]
        log.read = max(log.read, number)
        while log.answers and log.answers[0][1] <= log.read:
            self._clear(log, log.answers.popleft()[0])

    def first_held(self) -> dict[int, int]:
        """By shard, the number of the earliest row that waits here."""
        firsts = sorted((each[0][0].number, each[0][0].shard) for each in self._rooms.values())
        return {shard: number for number, shard in reversed(firsts)}

    async def wait_for_keys(self, indexes: Iterable[int]) -> None:
        """Until the EDUs that these shards have committed by now are handed out."""
        logs, needed = [self._logs[index] for index in indexes], self._next_round
        for log in logs:
            self._need(log)
        for log in logs:
            while log.cleared_round < needed:
                self._has_cleared.clear()
                await self._has_cleared.wait()

    def _log_of_keys(self, parcel: Parcel) -> _Log | None:
        row = parcel.row
        if not isinstance(row, Pdu) or row.event.state_key is not None:
            return None
        index = self._cluster.shard_of(row.event.sender)
        return None if index == parcel.shard else self._logs[index]

    def _need(self, log: _Log) -> None:
        log.needed_round = self._next_round
        self._new_needs += 1
        self._is_round_due.set()

    async def _ask_in_rounds(self) -> None:
        is_waiting = False
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(RETRY_S if is_waiting else None):
                    await self._is_round_due.wait()
            self._is_round_due.clear()
            is_waiting = self._start_round()
            sharers, self._new_needs = max(0, self._new_needs - 1), 0
            fullness = min(1.0, sharers / FULL_ROUND_MESSAGES)
            await asyncio.sleep(load.hold_s(fullness * LONGEST_REST_S))

    def _start_round(self) -> bool:
        """Whether anything waits. While a shard does not answer, its neighbours are asked."""
        current, now = self._next_round, monotonic_s()
        self._next_round += 1
        plan, called = self._cluster.view.plan, set[str]()
        awaited = [log for log in self._logs if log.needed_round > log.cleared_round]
        for log in awaited:
            is_due = log.needed_round > log.asked_round or now >= log.asked_at + RETRY_S
            if is_due and not log.is_called:
                log.asked_round, log.asked_at = current, now
                if (owner := plan[log.index].owner if plan else "") not in called:
                    called.add(owner)
                    log.is_called = True
                    self._tasks.spawn(self._ask(log, current))
        return bool(awaited)

    async def _ask(self, called: _Log, current: int) -> None:
        try:
            answer = await self._cluster.call(last_edus, called.index)
        except (Unavailable, MatrixError):
            await asyncio.sleep(2 * RETRY_S)  # So that a neighbour is asked first.
            return
        finally:
            called.is_called = False
        for index, last_edu in answer.items():
            if (log := self._logs[index]).answered_round < current:
                log.answered_round = current
                while log.answers and log.answers[-1][1] >= last_edu:
                    log.answers.pop()
                log.answers.append((current, last_edu))
                self.note_read(index, 0)
        if called.needed_round > current:
            self._is_round_due.set()

    def _clear(self, log: _Log, cleared_round: int) -> None:
        log.cleared_round = max(log.cleared_round, cleared_round)
        self._has_cleared.set()
        if log.rooms:
            self._freed += log.rooms
            log.rooms.clear()
            if not self._is_releasing:
                self._is_releasing = True
                self._tasks.spawn(self._release())

    async def _release(self) -> None:
        released = 0
        try:
            while self._freed:
                waiting = self._rooms[room_id := self._freed[0]]
                parcel, servers, log, needed = waiting[0]
                if log is not None and log.cleared_round < needed:
                    log.rooms.add(self._freed.popleft())
                    continue
                waiting.popleft()
                if not waiting:
                    del self._rooms[self._freed.popleft()]
                self._hand_out(parcel, room_id, servers)
                if (released := released + 1) % RELEASED_PER_TURN == 0:
                    await asyncio.sleep(0)
        finally:
            self._is_releasing = False
