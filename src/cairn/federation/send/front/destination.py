"""What is waiting for one remote server, sent one transaction at a time and in order."""

import asyncio
import logging
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain, takewhile

from msgspec.structs import replace

from cairn.federation.send.front.backlogs import Backlog
from cairn.federation.send.front.parcels import Context, Parcel, in_order, mark_delivered, tracked
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.replay import Replay
from cairn.federation.send.front.transmitter import Transmitter, rest_after
from cairn.federation.send.front.window import LEAD_EVENTS, Window
from cairn.federation.send.shard.absences import caught_up, owed_to, postpone, seal_updates
from cairn.federation.send.shard.catch_up import owe_rows, who_is_out
from cairn.federation.send.shard.doubts import end_doubts, note_doubts
from cairn.federation.send.shard.key_updates import KeyBatch, close_batch
from cairn.federation.send.shard.refusals import set_aside
from cairn.federation.transactions import MAX_EDUS, MAX_PDUS, how_many_fit, pack_signals
from cairn.rooms.outbox.debts import Left, end_replay, list_unshown
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu, SentRow
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

MAX_QUEUED = 10_000
MAX_SIGNALS = 2000
"""Past this, more typing and presence are dropped. Receipts are not."""
WRITE_OFF_INTERVAL_S = 1.0
SHORT_REPLAYS, LONG_REPLAYS = 20, 4
"""The rooms that may have a page on its way at once. Live events queue behind those pages."""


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
        """Set from a write-off until the server has had all that it is owed."""
        self._owed_rooms: set[str] = set()
        """Their debts will bring the server whatever comes before their replays begin."""
        self._replays: dict[str, tuple[Replay, asyncio.Task[None]]] = {}
        self._windows: dict[str, tuple[Window, asyncio.Task[None]]] = {}
        self._questions = Questions(context.front, self.server)
        self._questions.awaited = transmitter.conduct.awaited
        self._questions.on_held = self._push_again
        self._turns = [asyncio.Semaphore(most) for most in (SHORT_REPLAYS, LONG_REPLAYS, 1)]
        self._absence_version = 0
        self._is_running = self._is_sending = self._is_checked = self._must_write_off = False
        self._has_begun = self._is_stopped = self._must_catch_up = False
        self._is_present = False
        """It is owed nothing or took the last transaction, so a delivery has our patience."""
        self._failed_at: float | None = None
        """When it was found to be away, if it has taken nothing since."""
        self._task: asyncio.Task[None] | None = None
        self._alarm: asyncio.Future[None] | None = None

    @property
    def is_busy(self) -> bool:
        return self.is_active or bool(self._windows)

    @property
    def is_catching_up(self) -> bool:
        """It has been written off, and for all that this sender knows it is back."""
        return self._failed_at is None and (self._retry_at is not None or bool(self._replays))

    @property
    def is_kept_waiting(self) -> bool:
        """It would be caught up sooner if we were quicker, so no cut may pass what it is owed."""
        return self.is_catching_up and not self._transmitter.conduct.is_the_slower()

    def review(self, since: float, until: float) -> None:
        """Note which of us has been waiting for the other."""
        is_behind = self.is_catching_up or any(p.arrived_at <= since for p in self.unsent())
        self._transmitter.conduct.review(since, until, is_behind, self._failed_at is not None)

    def add_pdu(self, parcel: Parcel, room_id: str, was_taken: bool = False) -> None:
        replay = self._replays.get(room_id)
        if room_id in self._owed_rooms or (replay and replay[0].takes(parcel)):
            return
        if room_id in self._windows or not self._questions.is_trusted:
            self._queue([parcel], room_id, was_taken)
        elif not was_taken:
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
        if not self.is_active or self._alarm or len(signals) >= MAX_SIGNALS:
            self._wake()

    def backlog(self, now: float) -> Backlog | None:
        """The events that the server is behind with. It is asked each second, so no long queue
        is walked: with windows, only the few events that they have let through are in `pdus`."""
        queues = [window.waiting() for window, _ in self._windows.values()]
        if not (firsts := [queue[0].arrived_at for queue in (self.pdus, *queues) if queue]):
            return None
        events = len(self.pdus) + sum(map(len, queues))
        if queues:
            rows = {id(parcel.row) for parcel in self.pdus}
            events -= sum(id(p.row) in rows for queue in queues for p in queue[:LEAD_EVENTS])
        return Backlog(self.server, events, int((now - min(firsts)) * 1000))

    def unsent(self) -> Iterator[Parcel]:
        """All but the events that it has acknowledged, and that only await their question."""
        held = [replay.held for replay, _ in self._replays.values()]
        held += [window.waiting() for window, _ in self._windows.values()]
        return chain(self.pdus, *held, self._edus, self._signals_sent, self._signals.values())

    def unconfirmed(self) -> Iterator[Parcel]:
        return chain.from_iterable(window.parcels for window, _ in self._windows.values())

    def parcels(self) -> Iterator[Parcel]:
        return chain(self.unsent(), self.unconfirmed())

    def hurry(self, shard: int) -> None:
        """Confirm the events that keep this shard from trimming its log."""
        for window, _ in self._windows.values():
            if window.parcels and window.parcels[-1].shard == shard:
                window.hurry()

    def note_absence(self, retry_at: float) -> None:
        self._retry_at, self._must_catch_up = retry_at, True
        self._wake()

    def write_off_soon(self, reason: str) -> None:
        """For a queue that is too long, or that keeps a shard from trimming its log.

        Nothing happens if the queue is our own fault. The shards then hold their sends instead.
        """
        waiting = len(self.pdus) + len(self._edus)
        if self._must_write_off or not self.is_busy:
            return
        is_late = any(window.is_late for window, _ in self._windows.values())
        conduct = self._transmitter.conduct
        if (is_late and conduct.is_the_slower()) or not conduct.is_excused(waiting):
            logger.warning("%s is written off: %s", self.server, reason)
            self._must_write_off = True
            if self._is_sending:
                self._transmitter.abandon()
            self._wake()

    def stop(self) -> None:
        """For good. Another sender takes over from the shards' cursors."""
        self._is_running = True  # So that a turn that it is waiting for starts nothing.
        self._is_stopped = True
        self._withdraw({*self._replays, *self._windows})
        if self._task is not None:
            self._task.cancel()
        if self._is_sending:
            self._transmitter.abandon()

    def _queue(self, parcels: list[Parcel], room_id: str, was_taken: bool = False) -> None:
        if room_id not in self._windows:
            hooks = self._enqueue, self._owe_unshown, partial(self._is_retrying, room_id)
            window = Window(self._context, self._questions, *hooks)
            self._windows[room_id] = window, self._context.tasks.spawn(self._watch(room_id))
        (window := self._windows[room_id][0]).add(parcels, was_taken)
        if len(window.parcels) > MAX_QUEUED:
            self.write_off_soon("too much is waiting for it")

    def _is_retrying(self, room_id: str) -> bool:
        return room_id in self._replays and self._replays[room_id][0].is_retry

    async def _watch(self, room_id: str) -> None:
        await (window := self._windows[room_id][0]).run()
        if room_id in self._windows and self._windows[room_id][0] is window:
            del self._windows[room_id]

    def _enqueue(self, parcels: list[Parcel]) -> None:
        if parcels:
            self.pdus += [replace(each, arrival=next(self._context.arrivals)) for each in parcels]
            self._wake()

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
                self._is_checked = False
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
        elif self._retry_at and self._retry_at > monotonic_s():
            await self._wait_out_absence(self._retry_at)
        elif self._must_catch_up:
            await self._catch_up()
        elif ended := [room_id for room_id, (_, task) in self._replays.items() if task.done()]:
            await self._settle(ended)
        elif self._replays and not (self.pdus or self._edus or self._signals):
            await self._sleep(None)
        else:
            await self._send_queued()
            is_owed_nothing = self._retry_at is None and not self._replays
            return self._is_checked and is_owed_nothing and not self._must_write_off
        return False

    async def _check_absence(self) -> None:
        """Only the pushed copy is read. A reply could be older than a push that overtook it."""
        sightings = self._context.sightings
        self._retry_at = await sightings.retry_time(self.server, has_changed=self._has_begun)
        self._must_catch_up = self._retry_at is not None
        if self._retry_at is None:
            self._owed_rooms.clear()  # Another sender has caught the server up.
            self._note_presence(True)
        self._is_checked = self._has_begun = True

    def _note_presence(self, is_present: bool) -> None:
        if is_present and self._failed_at is not None:
            self._transmitter.conduct.note_return(monotonic_s() - self._failed_at)
        self._is_present = is_present
        self._failed_at = None if is_present else self._failed_at or monotonic_s()

    async def _send_queued(self) -> None:
        edus = _fitting(self._edus, MAX_EDUS)
        updates = [p.row for p in edus if isinstance(p.row, DurableEdu) and p.row.subject]
        earlier = list(takewhile(lambda p: p.row is not updates[0], edus)) if updates else edus
        if updates and self.pdus and self.pdus[-1].arrival < edus[len(earlier)].arrival:
            edus = earlier  # The updates need a transaction of their own, and no event needs them.
        elif updates:
            batch, are_sealed = await self._context.call(seal_updates, self.server, updates)
            if (batch and not await self._send_batch(batch)) or not are_sealed:
                return
            others = [p for p in edus if not (isinstance(p.row, DurableEdu) and p.row.subject)]
            self._edus[: len(edus)] = edus = others
        most_pdus = MAX_PDUS
        if len(edus) < len(self._edus):
            # A room key must not be overtaken by the message that it decrypts.
            waiting = self._edus[len(edus)].arrival
            most_pdus = min(MAX_PDUS, bisect_left(self.pdus, waiting, key=lambda p: p.arrival))
        pdus = _fitting(self.pdus, most_pdus)
        has_signals = self._signals or self._signals_sent
        signals = self._take_signals(MAX_EDUS - len(edus)) if has_signals else ()
        if (edus or pdus or signals) and await self._deliver(edus, pdus, signals):
            del self.pdus[: len(pdus)], self._edus[: len(edus)]
            self._signals_sent = []
            mark_delivered(pdus)

    async def _send_batch(self, batch: KeyBatch) -> bool:
        if not await self._deliver(self._context.parcels(batch.updates), [], (), batch.sealed_ms):
            return False
        await self._context.call(close_batch, self.server, batch.sealed_ms)
        return True

    async def _deliver(
        self,
        edus: list[Parcel],
        pdus: list[Parcel],
        signals: Sequence[bytes] = (),
        sealed_ms: int = 0,
    ) -> bool:
        """If that fails, the server is written off. What it refuses is set aside."""
        texts = [*(each.json for each in edus), *signals], [each.json for each in pdus]
        patience_s = self._context.patience_s if self._is_present else 0
        self._is_sending, self._transmitter.is_catching_up = True, self._retry_at is not None
        try:
            is_taken = await self._transmitter.deliver(*texts, patience_s, sealed_ms)
        finally:
            self._is_sending = False
        if self._is_stopped:
            # The cancellation was lost in a race with a failure, which is then not the server's.
            raise asyncio.CancelledError
        if not (is_taken or self._must_write_off or self._transmitter.may_send):
            raise Unavailable("This front has lost touch with its cluster")
        self._note_presence(is_taken)
        if is_taken and self.is_catching_up:
            self._context.has_news.set()
        if is_taken and pdus:
            self._questions.note_answer(self._transmitter.names_events)
            await self._questions.identify(self._transmitter.ask_version)
        if is_taken and (refused := self._transmitter.refused):
            await self._set_aside([parcel.row for parcel in pdus + edus if parcel.json in refused])
        elif not (is_taken or self._must_write_off):
            if patience_s:
                logger.info("%s is written off: it does not answer", self.server)
            await self._write_off()
            self._is_checked = False
            await self._context.call(postpone, self.server)
        return is_taken

    def _take_signals(self, most: int) -> list[bytes]:
        waiting = [*self._signals_sent, *self._signals.values()]
        edus, taken = pack_signals([parcel.signal for parcel in waiting if parcel.signal], most)
        self._signals_sent = waiting[:taken]
        self._signals = {each.signal.subject: each for each in waiting[taken:] if each.signal}
        return edus

    async def _write_off(self) -> None:
        """All that the logs hold for the server. The replays of other rooms go on."""
        while rooms := {parcel.room_id for parcel in self.parcels() if parcel.number} - {""}:
            await self._write_off_rooms(rooms)
        while edus := _fitting(self._edus, MAX_QUEUED):
            await self._owe(edus)
            del self._edus[: len(edus)]
        self._signals, self._signals_sent = {}, []
        self._must_write_off = False

    async def _write_off_rooms(self, room_ids: set[str]) -> None:
        """A room that has had its first event meanwhile gets a debt too."""
        owed = set[str]()
        while new := [p for p in self._logged(room_ids) if p.room_id not in owed]:
            await self._owe(new)
            owed.update(parcel.room_id for parcel in new)
        self._owed_rooms |= owed
        self._withdraw(room_ids)

    def _logged(self, room_ids: set[str]) -> list[Parcel]:
        return [parcel for parcel in self.parcels() if parcel.number and parcel.room_id in room_ids]

    def _withdraw(self, room_ids: set[str]) -> None:
        for running in self._replays, self._windows:
            for room_id in running.keys() & room_ids:
                running.pop(room_id)[1].cancel()
        self.pdus = [parcel for parcel in self.pdus if parcel.room_id not in room_ids]

    async def _owe(self, parcels: list[Parcel]) -> None:
        self._is_checked = False
        await owe_rows(self._context.front, self.server, [p.row for p in parcels], False)

    async def _set_aside(self, rows: Sequence[SentRow]) -> None:
        await owe_rows(self._context.front, self.server, rows, True)

    async def _owe_unshown(self, pdus: list[Pdu]) -> None:
        await self._context.call(list_unshown, pdus[0].event.room_id, [p.number for p in pdus])
        await self._set_aside(pdus)

    async def _push_again(self, held: list[Pdu]) -> None:
        """They stay in doubt, unless both servers know that no push could show them any more."""
        call, event, numbers = self._context.call, held[0].event, [pdu.number for pdu in held]
        names = event.room_id, self.server
        if any(await call(who_is_out, *names)) and await self._questions.denies_sharing(event):
            await call(end_doubts, *names, numbers)
        else:
            copies, taken = tracked(self._context.parcels(held))
            self._enqueue(copies)
            await taken.wait()
            await call(note_doubts, *names, numbers)

    async def _wait_out_absence(self, retry_at: float) -> None:
        self._note_presence(False)
        if self._replays or any(self.parcels()):
            await self._write_off_rooms({*self._replays, *self._windows})
            await self._write_off()
            await asyncio.sleep(WRITE_OFF_INTERVAL_S)
        else:
            await self._sleep(retry_at - monotonic_s())

    async def _sleep(self, longest_s: float | None) -> None:
        self._alarm = asyncio.get_running_loop().create_future()
        try:
            await asyncio.wait([self._alarm], timeout=longest_s)
        finally:
            self._alarm = None

    async def _catch_up(self) -> None:
        """Send the next of the EDUs that the server is owed. After the last, replay its rooms."""
        # From here on a new event is queued, since the pages that are to be read may lack it.
        self._owed_rooms.clear()
        self._context.has_news.set()
        self._must_catch_up, call = False, self._context.call
        owed = await call(owed_to, self.server)
        if owed.batch or owed.edus:
            self._must_catch_up = True
            if owed.batch and not await self._send_batch(owed.batch):
                return
            edus = self._context.parcels(list(owed.edus.values()))
            if not edus or await self._deliver(edus, []):
                await call(caught_up, self.server, [], list(owed.edus))
        elif not owed.rooms:
            self._is_checked = False
        begun, self._absence_version = owed.rooms.keys() - self._replays.keys(), owed.version
        held: dict[str, list[Parcel]] = {room_id: [] for room_id in begun}
        for parcel in self._logged(begun):
            held[parcel.room_id].append(parcel)
        self._withdraw(begun)
        for room_id, logged in held.items():
            live = in_order(logged)
            replay = Replay(self._context, self._questions, self._turns, room_id, self._queue, live)
            task = self._context.tasks.spawn(replay.run(owed.rooms[room_id]))
            task.add_done_callback(lambda _: self._wake())
            self._replays[room_id] = replay, task

    async def _settle(self, room_ids: list[str]) -> None:
        """A debt that has been added to since its last page was read stays, and is replayed."""
        call, server = self._context.call, self.server
        calls = [call(end_replay, r, server, self._replays[r][0].versions) for r in room_ids]
        ended = dict(zip(room_ids, await asyncio.gather(*calls), strict=True))
        settled = [room_id for room_id in ended if ended[room_id] is not Left.REPLAY]
        if incomplete := [room_id for room_id in ended if ended[room_id] is Left.SET_ASIDE]:
            await call(set_aside, server, incomplete, [])  # Their next try may have fallen due.
        await call(caught_up, server, settled, [], self._absence_version)
        self._replays = {r: each for r, each in self._replays.items() if r not in ended}
        self._must_catch_up |= not self._replays or settled != room_ids


def _fitting(queue: list[Parcel], most: int) -> list[Parcel]:
    if not queue:
        return []
    return queue[: how_many_fit([parcel.json for parcel in queue[:most]], most)]
