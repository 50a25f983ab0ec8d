"""What is waiting for one remote server, sent one transaction at a time and in order."""

import asyncio
import logging
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Iterator
from itertools import chain
from typing import TypeVar

from msgspec import Struct

from cairn.cluster.front import Front
from cairn.federation.outbound.absences import postpone
from cairn.federation.outbound.catch_up import (
    LONGEST_REPLAY_S,
    ReplayTime,
    SendingQueued,
    catch_up,
    set_aside_rows,
    write_off_rows,
)
from cairn.federation.outbound.pacing import Pacer
from cairn.federation.outbound.read_back import SAFE_BURST, PacedBacklog
from cairn.federation.outbound.sightings import Sightings
from cairn.federation.outbound.transmitter import Transmitter, rest_after
from cairn.federation.settings import FederationSettings
from cairn.federation.transactions import (
    MAX_EDUS,
    MAX_PDUS,
    Signal,
    how_many_edus_fit,
    how_many_fit,
    pack_signals,
    starts_alone,
)
from cairn.rooms.remote.outbound_rows import DurableEdu, Pdu, SentRow
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

T = TypeVar("T")

MAX_QUEUED = 10_000
MAX_SIGNALS = 2000
"""Past this, more typing and presence are dropped. Receipts are not."""
WRITE_OFF_INTERVAL_S = 1.0
LONGEST_LAG_S = 2.0
"""Once an update of keys has waited so long, what others have sent takes every other turn."""


class Parcel(Struct, gc=False):
    """A row of a shard's outbound log, signed once for all the servers that are to get it."""

    shard: int
    number: int
    arrival: int
    """Its place among all that this sender has handed out."""
    arrived_at: float
    row: SentRow
    json: bytes
    signal: Signal | None = None


class Context:
    """What the destinations of a sender share."""

    def __init__(self, front: Front, wait_for_keys: Callable[[], Awaitable[None]]) -> None:
        settings = front.settings.of(FederationSettings)
        self.front = front
        self.wait_for_keys = wait_for_keys
        """Until every EDU that is committed by now has been queued."""
        self.sightings = front.service(Sightings)
        self.patience_s = settings.patience
        self.pacer = Pacer(settings.longest_hold)
        self.tasks = Tasks()


class Destination:
    """A parcel stays queued until the server has it or a shard holds a note of the debt."""

    def __init__(self, context: Context, transmitter: Transmitter) -> None:
        self.server = transmitter.server
        self.pdus: list[Parcel] = []
        self.is_active = False
        """It is waiting for its turn, sending, or waiting for an absent server."""
        self._context = context
        self._transmitter = transmitter
        self._edus: list[Parcel] = []
        self._signals: dict[tuple[str, ...], Parcel] = {}
        """The newest on each subject."""
        self._signals_sent: list[Parcel] = []
        self._signals_since = 0.0
        self._retry_at: float | None = None
        """Set while the server is written off."""
        self._owed_rooms: set[str] = set()
        self._replay = ReplayTime(LONGEST_REPLAY_S)
        self._backlog: PacedBacklog | None = None
        self._is_running = self._is_sending = self._is_checked = self._must_write_off = False
        self._has_begun = self._is_stopped = self._have_others_passed = False
        self._task: asyncio.Task[None] | None = None
        self._alarm: asyncio.Future[None] | None = None

    def add_pdu(self, parcel: Parcel, room_id: str) -> None:
        if room_id not in self._owed_rooms:
            self.pdus.append(parcel)
            if not self.is_active or self._alarm or len(self.pdus) >= MAX_PDUS:
                self._wake()

    def add_edu(self, parcel: Parcel) -> None:
        self._edus.append(parcel)
        self._wake()

    def add_signal(self, parcel: Parcel, subject: tuple[str, ...]) -> None:
        signals = self._signals
        if self._retry_at and self._retry_at > monotonic_s():
            return
        if not signals:
            self._signals_since = parcel.arrived_at
        if len(signals) < MAX_SIGNALS or parcel.number or subject in signals:
            signals[subject] = parcel
        if not self.is_active or len(signals) >= MAX_SIGNALS:
            self._wake()

    def parcels(self) -> Iterator[Parcel]:
        return chain(self.pdus, self._edus, self._signals_sent, self._signals.values())

    def note_absence(self, retry_at: float) -> None:
        self._retry_at = retry_at
        self._wake()

    def write_off_soon(self, reason: str) -> None:
        """For a queue that is too long, or that keeps a shard from trimming its log.

        Nothing happens if the queue is our own fault. The shards then hold their sends instead.
        """
        waiting = len(self.pdus) + len(self._edus)
        if self._must_write_off or not self.is_active:
            return
        if not self._transmitter.conduct.is_excused(waiting):
            logger.warning("%s is written off: %s", self.server, reason)
            self._must_write_off = True
            if self._is_sending:
                self._transmitter.abandon()
            self._wake()

    def stop(self) -> None:
        """For good. Another sender takes over from the shards' cursors."""
        self._is_running = True  # So that a turn that it is waiting for starts nothing.
        self._is_stopped = True
        if self._task is not None:
            self._task.cancel()
        if self._is_sending:
            self._transmitter.abandon()

    def _wake(self) -> None:
        if self._alarm is not None:
            if not self._alarm.done():
                self._alarm.set_result(None)
        elif self._is_running:
            if len(self.pdus) + len(self._edus) + len(self._signals) > MAX_QUEUED:
                self.write_off_soon("too much is waiting for it")
        elif self._gains_nothing_by_waiting():
            self._start()
        elif not self.is_active:
            self.is_active = True
            self._context.pacer.request(self._waiting_since(), self._start)

    def _gains_nothing_by_waiting(self) -> bool:
        is_full = len(self.pdus) >= MAX_PDUS or len(self._edus) >= MAX_EDUS
        return is_full or len(self._signals) >= MAX_SIGNALS or self._must_write_off

    def _waiting_since(self) -> float:
        since = self._signals_since if self._signals else monotonic_s()
        for queue in (self.pdus, self._edus):
            if queue and queue[0].arrived_at < since:
                since = queue[0].arrived_at
        return since

    def _start(self) -> bool:
        if self._is_running:
            return False
        self.is_active = self._is_running = True
        self._task = self._context.tasks.spawn(self._run())
        return not (self._retry_at or self._transmitter.is_connected)

    async def _run(self) -> None:
        """Whatever goes wrong, it ends only with the queue in someone's care."""
        failures = 0
        while True:
            try:
                if await self._step():
                    break
            except Exception as error:
                await rest_after(error, f"Sending to {self.server}", failures := failures + 1)
        self.is_active = self._is_running = False
        if self.pdus or self._edus or self._signals:
            self._wake()

    async def _step(self) -> bool:
        """True once the server is present, and has had its turn."""
        if not self._is_checked:
            await self._check_absence()
        elif self._must_write_off:
            await self._write_off()
        elif self._retry_at is None:
            await self._send_queued()
            return self._is_checked and self._retry_at is None and not self._must_write_off
        elif self._retry_at <= monotonic_s():
            await self._catch_up()
        else:
            await self._wait_out_absence(self._retry_at)
        return False

    async def _check_absence(self) -> None:
        """Only the pushed copy is read. A reply could be older than a push that overtook it."""
        sightings = self._context.sightings
        self._retry_at = await sightings.retry_time(self.server, has_changed=self._has_begun)
        if self._retry_at is None:
            self._owed_rooms.clear()  # Another sender has caught the server up.
            self._replay = ReplayTime(LONGEST_REPLAY_S)
        self._is_checked = self._has_begun = True

    async def _send_queued(self) -> None:
        if not self._have_others_passed and (others := self._passing_late_updates()):
            await self._send_out_of_turn(*others)
            return
        self._have_others_passed = False
        edus = [parcel.json for parcel in self._edus[:MAX_EDUS]]
        durable_count, most_pdus, is_alone = how_many_edus_fit(edus), MAX_PDUS, starts_alone(edus)
        if is_alone and self._has_older_than(self._edus[0]):
            durable_count, is_alone = 0, False
        del edus[durable_count:]
        if durable_count < len(self._edus):
            # A room key must not be overtaken by the message that it decrypts.
            waiting = self._edus[durable_count].arrival
            most_pdus = min(MAX_PDUS, bisect_left(self.pdus, waiting, key=lambda p: p.arrival))
        pdus = [] if is_alone else _fitting(self.pdus, most_pdus)
        if not is_alone and (self._signals or self._signals_sent):
            edus += self._take_signals(MAX_EDUS - durable_count)
        if not (edus or pdus):
            return
        if await self._sending(self._transmitter.deliver(edus, pdus, self._context.patience_s)):
            if self._transmitter.refused:
                await self._set_refused_aside(self.pdus[: len(pdus)] + self._edus[:durable_count])
            sent = self.pdus[: len(pdus)]
            del self.pdus[: len(pdus)], self._edus[:durable_count]
            if not is_alone:
                self._signals_sent = []
            await self._pace(sent)
        else:
            await self._note_failure()

    async def _pace(self, sent: list[Parcel]) -> None:
        """After every delivery from the queue."""
        if self._backlog is None and len(sent) + len(self.pdus) > SAFE_BURST:
            front = self._context.front
            self._backlog = PacedBacklog(front, self._transmitter, lambda: len(self.pdus))
        if self._backlog and not self._must_write_off:
            rows = [parcel.row for parcel in sent if isinstance(parcel.row, Pdu)]
            await self._sending(self._backlog.wait_for(rows))

    def _passing_late_updates(self) -> tuple[list[Parcel], list[Parcel]] | None:
        """Events and EDUs that need not wait for the updates of keys that have piled up."""
        if not self._edus or self._edus[0].arrived_at > monotonic_s() - LONGEST_LAG_S:
            return None
        if not starts_alone([self._edus[0].json]):
            return None
        pdus, edus = passing(self.pdus, self._edus)
        return (pdus, edus) if pdus or edus else None

    async def _send_out_of_turn(self, pdus: list[Parcel], edus: list[Parcel]) -> None:
        texts = [each.json for each in edus], [each.json for each in pdus]
        if await self._sending(self._transmitter.deliver(*texts, self._context.patience_s)):
            if self._transmitter.refused:
                await self._set_refused_aside(pdus + edus)
            sent = set(map(id, pdus + edus))
            self.pdus = [parcel for parcel in self.pdus if id(parcel) not in sent]
            self._edus = [parcel for parcel in self._edus if id(parcel) not in sent]
            self._have_others_passed = True
            await self._pace(pdus)
        else:
            await self._note_failure()

    async def _set_refused_aside(self, sent: list[Parcel]) -> None:
        rows = [parcel.row for parcel in sent if parcel.json in self._transmitter.refused]
        await set_aside_rows(self._context.front, self.server, rows)

    async def _note_failure(self) -> None:
        if not self._must_write_off:
            logger.info("%s is written off: it does not answer", self.server)
            await self._write_off()
            await self._postpone()

    def _has_older_than(self, edu: Parcel) -> bool:
        others = chain(self.pdus[:1], self._signals_sent, self._signals.values())
        return any(parcel.arrival < edu.arrival for parcel in others)

    async def _sending(self, delivery: Awaitable[T]) -> T:
        self._is_sending = True
        try:
            outcome = await delivery
        finally:
            self._is_sending = False
        if self._is_stopped:
            # The cancellation was lost in a race with a failure, which is then not the server's.
            raise asyncio.CancelledError
        return outcome

    def _take_signals(self, most: int) -> list[bytes]:
        waiting = [*self._signals_sent, *self._signals.values()]
        edus, taken = pack_signals([parcel.signal for parcel in waiting if parcel.signal], most)
        self._signals_sent = waiting[:taken]
        self._signals = {each.signal.subject: each for each in waiting[taken:] if each.signal}
        return edus

    async def _write_off(self) -> None:
        while self.pdus or self._edus:
            pdus = [p.row for p in self.pdus[:MAX_QUEUED] if isinstance(p.row, Pdu)]
            edu_count = len(_fitting(self._edus, MAX_QUEUED))
            edus = [p.row for p in self._edus[:edu_count] if isinstance(p.row, DurableEdu)]
            await write_off_rows(self._context.front, self.server, pdus, edus)
            self._is_checked = False
            self._owed_rooms.update(pdu.event.room_id for pdu in pdus)
            del self.pdus[: len(pdus)], self._edus[: len(edus)]
        self._signals, self._signals_sent = {}, []
        self._must_write_off = False

    async def _postpone(self) -> None:
        await self._context.front.cluster.call(postpone, self.server)
        self._is_checked = False

    async def _wait_out_absence(self, retry_at: float) -> None:
        if next(self.parcels(), None):
            await self._write_off()
            await asyncio.sleep(WRITE_OFF_INTERVAL_S)
            return
        loop = asyncio.get_running_loop()
        self._alarm = loop.create_future()
        timer = loop.call_later(retry_at - monotonic_s(), self._wake)
        try:
            await self._alarm
        finally:
            timer.cancel()
            self._alarm = None

    async def _catch_up(self) -> None:
        # From here on a new event is queued, since the tips that are about to be read may lack it.
        self._owed_rooms.clear()
        front, replay, left_s = self._context.front, self._replay, self._replay.left_s
        has_answered = await self._sending(
            catch_up(front, self._transmitter, self._queued_edus, replay)
        )
        self._is_checked, self._backlog = False, None
        # New events can fill the queue behind a replay that is going well.
        if not (has_answered or (self._must_write_off and replay.left_s < left_s)):
            await self._postpone()

    async def _queued_edus(self) -> SendingQueued:
        await self._context.wait_for_keys()
        rows = [parcel.row for parcel in self._edus if isinstance(parcel.row, DurableEdu)]

        def forget() -> None:
            del self._edus[: len(rows)]

        return rows, forget


def passing(pdus: list[Parcel], edus: list[Parcel]) -> tuple[list[Parcel], list[Parcel]]:
    """One transaction without updates of keys, which keeps each room's and each member's order."""
    waits_from: dict[str, int] = {}
    free_edus: list[Parcel] = []
    for parcel in edus:
        if not (sender := parcel.row.sender if isinstance(parcel.row, DurableEdu) else ""):
            return [], []  # From before format 4, and so perhaps anyone's room key.
        if sender not in waits_from:
            if len(free_edus) == MAX_EDUS or starts_alone([parcel.json]):
                waits_from[sender] = parcel.arrival
            else:
                free_edus.append(parcel)
    if (count := len(_fitting(free_edus, MAX_EDUS))) < len(free_edus):
        return [], free_edus[:count]
    waiting_rooms: set[str] = set()
    free_pdus: list[Parcel] = []
    for parcel in pdus:
        if isinstance(row := parcel.row, Pdu) and row.event.room_id not in waiting_rooms:
            if waits_from.get(row.event.sender, parcel.arrival) < parcel.arrival:
                waiting_rooms.add(row.event.room_id)
            else:
                free_pdus.append(parcel)
    return free_pdus[: len(_fitting(free_pdus, MAX_PDUS))], free_edus


def _fitting(queue: list[Parcel], most: int) -> list[bytes]:
    if not queue:
        return []
    parts = [parcel.json for parcel in queue[:most]]
    return parts[: how_many_fit(parts, most)]
