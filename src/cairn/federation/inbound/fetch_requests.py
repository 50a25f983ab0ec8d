"""Sending a front for what the inbox lacks, and deciding when to ask again, and whom.

An errand is a call from the shard to the front that attends it, so it ends with either of them.
It leaves as soon as a hole is seen, without waiting for a commit: it only reads from a peer, and
what it brings is judged like anything else. Holes are pursued side by side, whatever waits behind
them. Were they taken in turn, a room that opened them faster would fall behind for good.
"""

import asyncio
import heapq
import logging
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count, islice

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Call, Shard
from cairn.federation.inbound.backlog import FIRST_STRIDE, Hole
from cairn.federation.inbound.edu_barriers import Escort, Escorted
from cairn.federation.inbound.gaps import Step, Survey, survey_of
from cairn.federation.inbound.inbox import HEARD_EVERY_S, UNVERIFIED, Inbox
from cairn.federation.inbound.left_out_store import NO_ORIGIN, has_left_out, rooms_with_left_out
from cairn.federation.inbound.releasing import arrival_in, copy_of, release_later, sort_trays
from cairn.net.rpc.connection import Connection, pack
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import Missing
from cairn.rooms.registry import require_room
from cairn.rooms.remote.servers import is_allowed
from cairn.rooms.room import Room
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

ERRAND = "errand"
ATTENDANCE_S = 5.0
HOLES_PER_ERRAND = 20
ERRANDS_PER_TRAY = 3
"""Stock servers queue a fourth request."""
FIRST_REST_S, LONGEST_REST_S = 1.0, 6 * 3600.0
PATIENCE_S = 1.0
"""After this, and again after each, a hole is put to another server that has events waiting."""
SORTING_POLL_S = 0.1
MAX_OTHERS_ASKED = 8
OTHER_SOURCES = 2
BYPASS_AFTER_S = 5.0
"""A hole that has been open for so long may be left behind, if the state is known further on."""


class Blocked(msgspec.Struct):
    """An event that waits for something which is not in the inbox."""

    event_id: str
    missing: Missing
    may_cross: bool
    """Whether a peer's word for the state may be taken, if the parents cannot be had."""
    stuck_s: float
    left_out_server: str = ""
    """Its sender's server, if our join had to leave out events from there."""


class Bypass(msgspec.Struct):
    """A descendant of a blocked event. Its sender may know the state there, if not at the hole."""

    origin: str
    blocked: Blocked


class Errand(msgspec.Struct):
    """With no survey, it is to verify the events whose keys could not be fetched before."""

    room_id: str
    origin: str
    survey: Survey | None = None
    blocked: list[Blocked] = []
    others: list[str] = []
    """Whom to ask if the origin is no help."""
    step: Step = Step(FIRST_STRIDE, False)
    bypasses: list[Bypass] = []
    """Nearest first, since those that one passes go on waiting."""


@dataclass(slots=True)
class _Queue:
    """The holes that are to be put to one server about one room."""

    holes: deque[Hole] = field(default_factory=deque)
    runners: int = 0


@operation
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
        self._to_revisit: set[str] = set()
        for room_id in rooms_with_left_out(shard):
            self._inbox.ask_to_verify(room_id, NO_ORIGIN)
        shard.tasks.repeat(self._look, 0)

    def attend(self, front: Connection) -> None:
        self._front = front
        self._attended.set()

    # When to ask.

    async def _look(self) -> None:
        with suppress(TimeoutError):
            wait_s = self._timers[0][0] - time.monotonic() if self._timers else None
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
        for hole in filter(self._is_open, news.due):
            self._on_due(hole)
        for tray in news.heard:
            self._on_heard(*tray)
        while self._timers and self._timers[0][0] <= time.monotonic():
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
            self._at(time.monotonic() + PATIENCE_S, partial(self._ask_around, hole))

    def _on_heard(self, room_id: str, origin: str) -> None:
        """A server that was away may be back, or may have what others lacked."""
        backlog = self._inbox.backlogs.get(room_id)
        for hole in islice(backlog.holes.values(), HOLES_PER_ERRAND) if backlog else ():
            if hole.origin == origin and hole.due_at is not None:
                self._wake(hole, hole.due_at)
            elif time.monotonic() > hole.since + PATIENCE_S:
                self._ask_other(hole, origin)
        if backlog and room_id not in self._to_revisit:
            self._to_revisit.add(room_id)
            self._at(time.monotonic() + HEARD_EVERY_S, partial(self._revisit, room_id))

    def _revisit(self, room_id: str) -> None:
        """Any event that has come since may be a way past, though no more is heard."""
        self._to_revisit.remove(room_id)
        backlog = self._inbox.backlogs.get(room_id)
        for hole in islice(backlog.holes.values(), HOLES_PER_ERRAND) if backlog else ():
            if hole.due_at is not None:
                self._wake(hole, hole.due_at)

    def _wake(self, hole: Hole, due_at: float) -> None:
        if hole.due_at == due_at and self._is_open(hole):
            hole.due_at = None
            self._put_to(hole.origin, hole)

    def _ask_around(self, hole: Hole) -> None:
        origins = self._inbox.origins(hole.room_id) if self._is_open(hole) else ()
        if any(self._ask_other(hole, origin) for origin in origins):
            self._at(time.monotonic() + PATIENCE_S, partial(self._ask_around, hole))

    def _ask_other(self, hole: Hole, server: str) -> bool:
        asked = hole.others_asked
        if server == hole.origin or server in asked or len(asked) >= MAX_OTHERS_ASKED:
            return False
        hole.others_asked += (server,)
        self._put_to(server, hole)
        return True

    def _rest(self, hole: Hole) -> None:
        hole.rest_s = _longer(hole.rest_s)
        hole.due_at = time.monotonic() + hole.rest_s
        self._at(hole.due_at, partial(self._wake, hole, hole.due_at))

    def _is_open(self, hole: Hole) -> bool:
        backlog = self._inbox.backlogs.get(hole.room_id)
        return backlog is not None and backlog.holes.get(hole.event_id) is hole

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
                if holes := list(filter(self._is_open, taken)):
                    await self._pursue(room_id, server, holes)
        finally:
            queue.runners -= 1
            if not queue.runners:
                del self._queues[room_id, server]

    async def _pursue(self, room_id: str, server: str, holes: list[Hole]) -> None:
        errand, has_helped = None, False
        try:
            errand = await self._plan(room_id, server, holes)
            has_helped = errand is not None and await self._send(errand)
        finally:
            left = list(filter(self._is_open, holes)) if self._shard.is_open else []
            for hole in left:
                if hole.origin == server and has_helped:
                    self._put_to(server, hole)
                elif hole.origin == server:
                    self._rest(hole)
        if errand and left and not has_helped:
            await asyncio.sleep(FIRST_REST_S)

    def _plan(self, room_id: str, server: str, holes: list[Hole]) -> asyncio.Future[Errand | None]:
        """Unlike the result of `shard.run`, this does not wait for a commit."""
        planned: asyncio.Future[Errand | None] = asyncio.get_running_loop().create_future()

        def give(errand: Errand | None) -> None:
            if not planned.done():
                planned.set_result(errand)

        def work() -> None:
            give(self._errand_for(require_room(self._shard, room_id), server, holes))

        try:
            self._shard.start(Call(work, lambda *_: give(None)))
        except Unavailable:
            give(None)
        return planned

    def _errand_for(self, room: Room, server: str, holes: list[Hole]) -> Errand | None:
        blocked = {b.event_id: b for hole in holes if (b := self._blocked_by(room, server, hole))}
        if not blocked or not is_allowed(room, server):
            return None
        survey, own = survey_of(room), [hole for hole in holes if hole.origin == server]
        others = [other for other in survey.sources if other != server] if own else []
        if others:  # Each try starts further down the list.
            start = int(own[0].rest_s).bit_length() * OTHER_SOURCES % len(others)
            others = (others[start:] + others[:start])[:OTHER_SOURCES]
        step = Step(max(hole.stride for hole in holes), any(hole.is_stock for hole in own))
        stuck = [b for b in blocked.values() if b.may_cross and b.stuck_s >= BYPASS_AFTER_S]
        bypasses = self._bypasses(room, stuck) if stuck else []
        return Errand(room.room_id, server, survey, list(blocked.values()), others, step, bypasses)

    def _bypasses(self, room: Room, stuck: list[Blocked]) -> list[Bypass]:
        """The nearest descendant, and those 1, 4, 16... from the end.

        Each success leaves fewer waiting, so the tries close in on the first whose state is known.
        """
        backlog, heirs = self._inbox.backlogs.get(room.room_id), []
        for heir in backlog.heirs(b.event_id for b in stuck) if backlog else ():
            heirs.append(heir)
            self._shard.pause()
        spread = [heirs[-(1 << power)] for power in range(0, len(heirs).bit_length(), 2)]
        stuck_s, bypasses = min(b.stuck_s for b in stuck), []
        for heir in dict.fromkeys(heirs[:1] + spread[::-1]):
            if (copy := copy_of(room, heir)) is not None:
                missing = room.missing_for([copy[1]])
                if self._shard.local(Escorted).event_ids.keys().isdisjoint(missing.parents):
                    bypasses.append(Bypass(copy[0], Blocked(heir.event_id, missing, True, stuck_s)))
        return bypasses

    def _blocked_by(self, room: Room, server: str, hole: Hole) -> Blocked | None:
        """One child of a hole. If that proves not to need it, the hole is closed."""
        aside = self._shard.local(Escorted).event_ids
        if not self._is_open(hole) or hole.event_id in aside:
            return None
        backlog = self._inbox.backlogs[room.room_id]
        children = backlog.children[hole.event_id]
        child = next(filter(backlog.is_first, children), children[0])
        hole.is_behind = not backlog.is_first(child)
        missing, given = Missing([], []), arrival_in(room).parent_states
        if (copy := copy_of(room, child)) is not None:
            missing = room.missing_for([copy[1]])
        parents = [p for p in missing.parents if p not in given and p not in backlog.waiters]
        if hole.event_id not in parents and hole.event_id not in missing.auth_events:
            if self._is_open(hole):
                release_later(self._shard, room.room_id, backlog.fill(hole.event_id))
            return None
        may_cross = (
            hole.origin == server and not hole.is_behind and aside.keys().isdisjoint(parents)
        )
        parents = [parent for parent in parents if parent not in aside]
        stuck_s = time.monotonic() - hole.since
        blocked = Blocked(child.event_id, Missing(parents, missing.auth_events), may_cross, stuck_s)
        if copy and has_left_out(self._shard, room.room_id, server_of(copy[1].sender)):
            blocked.left_out_server = server_of(copy[1].sender)
        return blocked

    async def _send(self, errand: Errand) -> bool:
        """Whether it was of any help."""
        while self._front is None or not self._front.is_open:
            self._attended.clear()
            await self._attended.wait()
        try:
            return msgspec.msgpack.decode(await self._front.call(ERRAND, pack(errand)), type=bool)
        except (Unavailable, MatrixError):
            return False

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
        has_news, rest_s = self._verifying[room_id, origin], 0.0
        while self._awaits_keys(room_id, origin):
            has_news.clear()
            if not await self._send(Errand(room_id, origin)):
                rest_s = _longer(rest_s)
                await asyncio.sleep(FIRST_REST_S)
                with suppress(TimeoutError):
                    await asyncio.wait_for(has_news.wait(), rest_s - FIRST_REST_S)
        del self._verifying[room_id, origin]

    def _awaits_keys(self, room_id: str, origin: str) -> bool:
        if origin == NO_ORIGIN:
            return has_left_out(self._shard, room_id)
        return any(UNVERIFIED.under(self._shard, room_id, origin))


def _longer(rest_s: float) -> float:
    return min(max(rest_s * 2, FIRST_REST_S), LONGEST_REST_S)
