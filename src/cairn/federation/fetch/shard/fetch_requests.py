"""Sending a front for what the inbox lacks, and deciding when to ask again, and whom.

An errand is a call from the shard to the front that attends it, so it ends with either of them.
It leaves as soon as a hole is seen, without waiting for a commit: it only reads from a peer, and
what it brings is judged like anything else. Holes are pursued side by side, whatever waits behind
them. Were they taken in turn, a room that opened them faster would fall behind for good.
"""

import asyncio
import heapq
import logging
from collections import deque
from collections.abc import Callable
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count, islice

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Call, Shard
from cairn.cluster.shard.tables import parts_of
from cairn.federation.fetch.shard import stranding
from cairn.federation.fetch.shard.fetch_plans import (
    ERRAND,
    Answer,
    Errand,
    plan_bypass,
    plan_fetch,
    plan_second_opinion,
    plan_vouching,
    plan_walk_check,
    ripe_at,
)
from cairn.federation.fetch.shard.merges import DOUBTED
from cairn.federation.fetch.shard.old_edges import OLD_EDGES, rooms_with_old_edges
from cairn.federation.fetch.shard.recheck_store import RECHECKS, rooms_to_recheck
from cairn.federation.fetch.shard.releasing import sort_trays
from cairn.federation.fetch.shard.successions import UNANSWERED
from cairn.federation.verify.shard.left_out_store import TALLIES, rooms_with_left_out
from cairn.net.rpc.connection import Connection, pack
from cairn.protocol.errors import MatrixError
from cairn.rooms.inbox.backlog import Backlog, Hole, Walk
from cairn.rooms.inbox.escorts import Escort, Escorted
from cairn.rooms.inbox.inbox import NO_ORIGIN, Inbox
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.runtime import clock
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance

logger = logging.getLogger(__name__)

ATTENDANCE_S = 5.0
HOLES_PER_ERRAND = 20
ERRANDS_PER_TRAY = 3
"""Stock servers queue a fourth request."""
FIRST_REST_S = 1.0
BETWEEN_FETCHES = Backoff(FIRST_REST_S, 6 * 3600.0)
BETWEEN_KEY_SEARCHES = Backoff(FIRST_REST_S, 6 * 3600.0, factor=1.25)
"""A key is found within a fifth of the time for which it was away."""
PATIENCE_S = 1.0
"""After this, and again after each, a hole is put to another server that has events waiting."""
SORTING_POLL_S = 0.1
MAX_OTHERS_ASKED = 8
LONGEST_BYPASS_REST_S = 5.0
_decode_answer = msgspec.msgpack.Decoder(Answer).decode


@dataclass(slots=True)
class _Queue:
    """The holes that are to be put to one server about one room."""

    holes: deque[Hole] = field(default_factory=deque)
    runners: int = 0


@operation("federation.attend")
def attend(shard: Shard, index: int) -> list[Escort]:
    """Have this shard's errands sent to the caller, who calls again as soon as this returns.

    Gives the escorts that another front seems to have left unfinished.
    """
    if shard.call.caller is not None:
        shard.local(Errands).attend(shard.call.caller)
    if not (overdue := shard.local(Escorted).overdue()):
        # As the shard's task it ends when the shard moves, and the front calls the new owner.
        shard.wait(shard.tasks.spawn(asyncio.sleep(ATTENDANCE_S)))
    return overdue


class Errands:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._inbox = shard.local(Inbox)
        self._front: Connection | None = None
        self._attended = asyncio.Event()
        self._queues: dict[tuple[str, str], _Queue] = {}
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._numbers = count()
        self._sorting: dict[str, bool] = {}
        """For each room being sorted, whether that must be done once more."""
        self._verifying: dict[tuple[str, str], asyncio.Event] = {}
        self._bypassing: dict[str, bool | None] = {}
        """For each room being got past its dead ends, what is due next: None for nothing, True for
        a try at every event, and False for one at the new events."""
        self._showing: dict[str, bool] = {}
        """For each room whose stranded messages are being shown, whether more may have come."""
        self._vouching: dict[str, asyncio.Event] = {}
        self._rechecking = asyncio.Lock()
        for room_id in [
            *rooms_with_left_out(shard),
            *rooms_to_recheck(shard),
            *rooms_with_old_edges(shard),
        ]:
            self._inbox.ask_to_verify(room_id, NO_ORIGIN)
        self._doubting: dict[str, asyncio.Event] = {}
        for key, _ in DOUBTED.under(shard):
            self._inbox.ask_about_merges(parts_of(key, str, str)[0])
        for key, _ in UNANSWERED.under(shard):
            self._inbox.ask_about_merges(parts_of(key, str)[0])
        shard.tasks.repeat(self._look, 0)

    def attend(self, front: Connection) -> None:
        self._front = front
        self._attended.set()

    # When to ask.

    async def _look(self) -> None:
        with suppress(TimeoutError):
            wait_s = self._timers[0][0] - clock.monotonic_s() if self._timers else None
            async with asyncio.timeout(wait_s):
                await self._inbox.has_news.wait()
        news = self._inbox.take_news()
        for room_id in news.unsorted:
            if room_id not in self._sorting:
                self._shard.tasks.spawn(self._sort(room_id))
            self._sorting[room_id] = True
        for tray in news.unverified:
            if tray not in self._verifying:
                self._shard.tasks.spawn(self._verify(*tray))
            self._verifying.setdefault(tray, asyncio.Event()).set()
        for room_id in news.doubted:
            if room_id not in self._doubting:
                self._shard.tasks.spawn(self._ask_about_merges(room_id))
            self._doubting.setdefault(room_id, asyncio.Event()).set()
        for hole in filter(self._inbox.is_open, news.due):
            self._on_due(hole)
        for tray in news.heard:
            self._on_heard(*tray)
        for room_id in news.stuck:
            self._ask_to_bypass(room_id, False)
            self._ask_to_show(room_id)
            backlog = self._inbox.backlogs.get(room_id)
            while backlog and backlog.long_walks:
                self._shard.tasks.spawn(self._check_walk(backlog, backlog.long_walks.pop()))
        while self._timers and self._timers[0][0] <= clock.monotonic_s():
            heapq.heappop(self._timers)[2]()

    def _at(self, when: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (when, next(self._numbers), action))
        self._inbox.has_news.set()

    def _on_due(self, hole: Hole) -> None:
        if hole.due_at is not None:
            self._wake(hole, hole.due_at)
        elif not hole.is_pursued:
            hole.is_pursued = True
            self._put_to(hole.origin, hole, is_urgent=True)
            self._at(clock.monotonic_s() + PATIENCE_S, partial(self._ask_around, hole))

    def _on_heard(self, room_id: str, origin: str) -> None:
        """A server that was away may be back, or may have what others lacked."""
        backlog = self._inbox.backlogs.get(room_id)
        for hole in islice(backlog.holes.values(), HOLES_PER_ERRAND) if backlog else ():
            if hole.origin == origin and hole.due_at is not None:
                self._wake(hole, hole.due_at)
            elif clock.monotonic_s() > hole.since + PATIENCE_S:
                self._ask_other(hole, origin)

    def _wake(self, hole: Hole, due_at: float) -> None:
        if hole.due_at == due_at and self._inbox.is_open(hole):
            hole.due_at = None
            self._put_to(hole.origin, hole)

    def _ask_around(self, hole: Hole) -> None:
        origins = self._inbox.origins(hole.room_id) if self._inbox.is_open(hole) else ()
        if any(self._ask_other(hole, origin) for origin in origins):
            self._at(clock.monotonic_s() + PATIENCE_S, partial(self._ask_around, hole))

    def _ask_other(self, hole: Hole, server: str) -> bool:
        asked = hole.others_asked
        if server == hole.origin or server in asked or len(asked) >= MAX_OTHERS_ASKED:
            return False
        hole.others_asked += (server,)
        self._put_to(server, hole)
        return True

    def _rest(self, hole: Hole, is_own_fault: bool) -> None:
        hole.failures += not is_own_fault
        rest_s = FIRST_REST_S if is_own_fault else BETWEEN_FETCHES.delay_s(hole.failures)
        hole.due_at = clock.monotonic_s() + rest_s
        self._at(hole.due_at, partial(self._wake, hole, hole.due_at))

    def _note_refusal(self, hole: Hole, server: str) -> None:
        if server not in hole.refused_by:
            hole.refused_by += (server,)
        self._inbox.backlogs[hole.room_id].dead_ends.add(hole)
        self._at(ripe_at(hole), partial(self._ask_to_bypass, hole.room_id, True))

    # Asking.

    def _put_to(self, server: str, hole: Hole, is_urgent: bool = False) -> None:
        queue = self._queues.setdefault((hole.room_id, server), _Queue())
        (queue.holes.appendleft if is_urgent else queue.holes.append)(hole)
        if queue.runners < ERRANDS_PER_TRAY:
            queue.runners += 1
            self._shard.tasks.spawn(self._run_queue(hole.room_id, server, queue))

    async def _run_queue(self, room_id: str, server: str, queue: _Queue) -> None:
        try:
            while queue.holes:
                while room_id in self._sorting:  # A hole's event may be in the next tray.
                    await asyncio.sleep(SORTING_POLL_S)
                taken = [queue.holes.popleft() for _ in range(HOLES_PER_ERRAND) if queue.holes]
                if holes := list(filter(self._inbox.is_open, taken)):
                    await self._pursue(room_id, server, holes)
        finally:
            queue.runners -= 1
            if not queue.runners:
                del self._queues[room_id, server]

    async def _pursue(self, room_id: str, server: str, holes: list[Hole]) -> None:
        await self._attendant()
        errand, answer, asked_at = None, Answer.UNHEARD, clock.monotonic_s()
        try:
            errand = await self._plan(room_id, lambda room: plan_fetch(room, server, holes))
            if errand:
                asked_at = clock.monotonic_s()
                answer = await self._send(errand)
        finally:
            left = list(filter(self._inbox.is_open, holes)) if self._shard.is_open else []
            for hole in left:
                self._note_answer(hole, server, answer, asked_at)
        if errand and left and answer is not Answer.HELPED:
            await asyncio.sleep(FIRST_REST_S)

    def _note_answer(self, hole: Hole, server: str, answer: Answer, asked_at: float) -> None:
        is_heard = answer not in (Answer.UNHEARD, Answer.INTERRUPTED)
        if is_heard:
            hole.note_heard(asked_at)
            others = tuple(each for each in hole.denied_by if each != server)
            hole.denied_by = (*others, server) if answer is Answer.REFUSED else others
        if is_no_help := answer in (Answer.REFUSED, Answer.FAILED):
            self._note_refusal(hole, server)
        if is_no_help and server == hole.origin:
            self._set_deadline(hole, hole.since + stranding.AFTER_REFUSAL_S)
        elif answer not in (Answer.HELPED, Answer.INTERRUPTED):
            self._set_deadline(hole, hole.since + stranding.AFTER_SILENCE_S)
        if server != hole.origin:
            if answer is not Answer.REFUSED:  # Its own events wait until it says no.
                again_at = clock.monotonic_s() + BETWEEN_FETCHES.delay_s(max(1, hole.failures))
                self._at(again_at, partial(self._put_to, server, hole))
        elif answer is Answer.HELPED:
            self._put_to(server, hole)
        else:
            if not is_heard:
                hole.note_unheard(asked_at)
            self._rest(hole, is_own_fault=answer is Answer.INTERRUPTED)

    def _plan(
        self, room_id: str, choose: Callable[[Room], Errand | None]
    ) -> asyncio.Future[Errand | None]:
        """Unlike the result of `shard.run`, this does not wait for a commit."""
        planned: asyncio.Future[Errand | None] = asyncio.get_running_loop().create_future()

        def give(errand: Errand | None) -> None:
            if not planned.done():
                planned.set_result(errand)

        def work() -> None:
            give(choose(require_room(self._shard, room_id)))

        try:
            self._shard.start(Call(work, lambda *_: give(None)))
        except Unavailable:
            give(None)
        return planned

    async def _attendant(self) -> Connection:
        while self._front is None or not self._front.is_open:
            self._attended.clear()
            await self._attended.wait()
        return self._front

    async def _send(self, errand: Errand) -> Answer:
        front = await self._attendant()
        try:
            return _decode_answer(await front.call(ERRAND, pack(errand)))
        except (Unavailable, MatrixError):
            return Answer.INTERRUPTED

    # Going past dead ends.

    def _ask_to_bypass(self, room_id: str, is_for_all: bool) -> None:
        if room_id not in self._bypassing:
            self._shard.tasks.spawn(self._bypass(room_id))
        self._bypassing[room_id] = is_for_all or bool(self._bypassing.get(room_id))

    async def _bypass(self, room_id: str) -> None:
        try:
            while (is_for_all := self._bypassing[room_id]) is not None:
                self._bypassing[room_id], began_s = None, clock.monotonic_s()
                errand = await self._plan(
                    room_id, partial(plan_bypass, only_untried=not is_for_all)
                )
                planning_s = clock.monotonic_s() - began_s
                if errand and await self._send(errand) is Answer.HELPED:
                    self._bypassing[room_id] = True
                else:  # Planning reads all that is stuck, and gets a bounded share of the time.
                    await asyncio.sleep(min(FIRST_REST_S + 4 * planning_s, LONGEST_BYPASS_REST_S))
        finally:
            del self._bypassing[room_id]

    async def _ask_about_merges(self, room_id: str) -> None:
        has_news, failures = self._doubting[room_id], 0
        while any(DOUBTED.under(self._shard, room_id)) or UNANSWERED.get(self._shard, room_id):
            has_news.clear()
            errand = await self._plan(room_id, partial(plan_second_opinion, tries=failures))
            if errand is None or await self._send(errand) is not Answer.HELPED:
                failures += 1
                await _rest_until(has_news, failures)
        del self._doubting[room_id]

    # Showing what is stranded.

    def _set_deadline(self, hole: Hole, when: float) -> None:
        def on_overdue() -> None:
            if hole.overdue_at <= when and self._inbox.is_open(hole):
                self._inbox.backlogs[hole.room_id].note_overdue(hole)

        if when < hole.overdue_at:
            hole.overdue_at = when
            self._at(when, on_overdue)

    async def _check_walk(self, backlog: Backlog, walk: Walk) -> None:
        """The waiting goes on if each server with events behind it has what it has reached."""
        silent_at = clock.monotonic_s() + stranding.AFTER_SILENCE_S
        while errand := await self._plan(backlog.room_id, partial(plan_walk_check, walk=walk)):
            if (answer := await self._send(errand)) is Answer.HELPED:
                # One of them may give the rest faster.
                for hole in backlog.holes_of(walk)[:1]:
                    self._ask_other(hole, chance.choice(errand.others))
                return
            is_silent = answer is not Answer.INTERRUPTED and clock.monotonic_s() >= silent_at
            if answer is Answer.REFUSED or is_silent:
                backlog.stop_waiting_for(walk)
                return
            await asyncio.sleep(LONGEST_BYPASS_REST_S)

    def _ask_to_show(self, room_id: str) -> None:
        if room_id not in self._showing:
            self._shard.tasks.spawn(self._show(room_id))
        self._showing[room_id] = True

    async def _show(self, room_id: str) -> None:
        while self._showing[room_id]:
            self._showing[room_id], began_s = False, clock.monotonic_s()
            try:
                await self._shard.run(partial(stranding.show_stranded, self._shard, room_id))
            except Exception as error:
                logger.warning("What waits in %s cannot be shown just now: %r", room_id, error)
                self._showing[room_id] = room_id in self._inbox.backlogs
            if doubts := self._doubts(room_id):
                if room_id not in self._vouching:
                    self._vouching[room_id] = asyncio.Event()
                    self._shard.tasks.spawn(self._ask_moderators(room_id))
                if any(hole.is_vouched is None for hole in doubts):
                    self._vouching[room_id].set()
            spent_s = clock.monotonic_s() - began_s
            await asyncio.sleep(min(FIRST_REST_S + 4 * spent_s, LONGEST_BYPASS_REST_S))
        del self._showing[room_id]

    def _doubts(self, room_id: str) -> list[Hole]:
        backlog = self._inbox.backlogs.get(room_id)
        return backlog.unvouched() if backlog and backlog.hold.origins else []

    async def _ask_moderators(self, room_id: str) -> None:
        """An answer counts only for the holes that were known before it was asked for."""
        has_news, failures = self._vouching[room_id], 0
        while doubts := self._doubts(room_id):
            has_news.clear()
            errand = await self._plan(room_id, plan_vouching)
            answer = await self._send(errand) if errand else Answer.INTERRUPTED
            if answer is not Answer.INTERRUPTED and (backlog := self._inbox.backlogs.get(room_id)):
                for hole in doubts:
                    hole.is_vouched = answer is Answer.HELPED
                backlog.hold.note_answer(answer is Answer.HELPED)
            self._ask_to_show(room_id)
            failures = 0 if answer is Answer.HELPED else failures + 1
            await _rest_until(has_news, max(failures, 1))
        del self._vouching[room_id]

    # Trays whose events are not in the backlog.

    async def _sort(self, room_id: str) -> None:
        while self._sorting[room_id]:
            self._sorting[room_id] = False
            try:
                while not await self._shard.run(partial(sort_trays, self._shard, room_id)):
                    await asyncio.sleep(SORTING_POLL_S)
            except Exception as error:
                logger.warning("The inbox of %s cannot be read just now: %r", room_id, error)
                self._sorting[room_id] = True
                await asyncio.sleep(FIRST_REST_S)
        del self._sorting[room_id]

    async def _verify(self, room_id: str, origin: str) -> None:
        has_news, failures = self._verifying[room_id, origin], 0
        while self._awaits_keys(room_id, origin):
            has_news.clear()
            # A recheck may fetch a whole state, and after an upgrade every room has one due.
            is_heavy = origin == NO_ORIGIN and self._fetches_states(room_id)
            async with self._rechecking if is_heavy else nullcontext():
                answer = await self._send(Errand(room_id, origin))
            if answer is not Answer.HELPED:
                failures += 1
                await _rest_until(has_news, failures)
        del self._verifying[room_id, origin]

    def _fetches_states(self, room_id: str) -> bool:
        shard = self._shard
        return RECHECKS.get(shard, room_id) is not None or any(OLD_EDGES.under(shard, room_id))

    def _awaits_keys(self, room_id: str, origin: str) -> bool:
        if origin == NO_ORIGIN:
            return TALLIES.get(self._shard, room_id) is not None or self._fetches_states(room_id)
        return any(self._inbox.unverified(room_id, origin))


async def _rest_until(has_news: asyncio.Event, failures: int) -> None:
    await asyncio.sleep(FIRST_REST_S)
    with suppress(TimeoutError):
        rest_s = BETWEEN_KEY_SEARCHES.delay_s(failures) - FIRST_REST_S
        await asyncio.wait_for(has_news.wait(), rest_s)
