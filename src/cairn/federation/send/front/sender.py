"""A front's share of outbound federation: it is pushed every shard's log for the lanes it holds.

Nothing here needs to survive. A front that gains lanes starts again from the shards' cursors, which
repeats at most the last few seconds. Receivers ignore repeats. It only asks about the events that
were acknowledged before that, and are yet to be confirmed.
"""

import asyncio
import heapq
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import count

import msgspec
from msgspec import Raw

from cairn.cluster.client import Moved
from cairn.cluster.front import Front, standing
from cairn.cluster.front_roles import Role
from cairn.federation.outside import remote, web
from cairn.federation.send.front.backlogs import Backlog
from cairn.federation.send.front.blame import OwnFaults
from cairn.federation.send.front.destination import Destination
from cairn.federation.send.front.key_order import KeyOrder
from cairn.federation.send.front.parcels import Context, Parcel
from cairn.federation.send.front.sender_count import SenderCount
from cairn.federation.send.front.sightings import Sightings
from cairn.federation.send.front.transmitter import Equipment, Transmitter, rest_after
from cairn.federation.signer import Signer
from cairn.federation.transactions import TransactionMaker
from cairn.federation.uplink import Uplink
from cairn.net.rpc.connection import Connection
from cairn.protocol.errors import MatrixError
from cairn.rooms.outbox.lanes import LANES, lane_of, share_lanes
from cairn.rooms.outbox.outbound_log import acknowledge, subscribe
from cairn.rooms.outbox.outbound_rows import FROM_LEVEL, Cursor, Pdu, Progress, Push, SentRow
from cairn.rooms.outbox.subscribers import OUTBOUND_PUSH, WINDOW_BYTES
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.load import load
from cairn.runtime.tasks import Tasks

ACKNOWLEDGE_INTERVAL_S = 2.0
MAX_BACKLOGS = 10
MAX_IDLE_DESTINATIONS = 20_000
SLICE_S, ALL_SLICES_S = 0.002, 0.01
"""For one shard's rows in a turn of the loop, and for all. New lanes have a backlog on each."""
OVERLOADED_SHARE = 0.8
"""On a front this busy, a queue may be no fault of its server's."""

_decode_push = msgspec.msgpack.Decoder(Push).decode
_decode_row = msgspec.msgpack.Decoder(SentRow).decode
_subscriptions = count(1)


@standing
class Sender:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._transmitters: dict[str, Transmitter] = {}
        """They outlast a change of lanes, as each connection took a handshake."""
        self._assignments: list[_Assignment] = []
        """At most two, with no lane in common."""
        self._lanes_may_change = asyncio.Event()
        self._fronts: list[str] = []
        self._nodes: list[str] = []
        self._count = SenderCount(front, self._lanes_may_change.set)
        self.faults = OwnFaults()
        signer, maker = front.service(Signer), TransactionMaker(front.server_name)
        self._equipment = Equipment(
            lambda: signer.key,
            maker,
            web(front),
            remote(front).discovery,
            self.faults,
            self.faults.is_in_touch,
        )
        uplink = front.service(Uplink)
        uplink.on_reached_elsewhere = front.service(Sightings).note
        front.cluster.is_shut_in = lambda: uplink.is_lost or self.faults.is_shut_in()
        front.cluster.on_view.append(self._on_view)
        front.cluster.dialer.handlers[OUTBOUND_PUSH] = self._on_push
        front.service(Sightings).on_absence = self._on_absence
        front.tasks.spawn(self._follow_lanes())

    def backlogs(self) -> list[Backlog]:
        """The few servers whose next event is oldest."""
        backlogs = (backlog for each in self._assignments for backlog in each.backlogs())
        return heapq.nlargest(MAX_BACKLOGS, backlogs, key=lambda each: each.lag_ms)

    def transmitter(self, server: str) -> Transmitter:
        if (found := self._transmitters.get(server)) is None:
            found = self._transmitters[server] = Transmitter(server, self._equipment)
        return found

    def forget(self, server: str) -> None:
        self._transmitters.pop(server).abandon()

    def review_count(self) -> None:
        """Only the first lane's sender does, so that two cannot pull against each other."""
        if any(each.mask & 1 for each in self._assignments):
            self._count.review(len(self._transmitters))

    def _on_view(self) -> None:
        self.faults.note_in_touch()
        view = self._front.cluster.view
        if view.fronts_for(Role.SENDING) != self._fronts or view.known_nodes() != self._nodes:
            self._lanes_may_change.set()

    def _on_push(self, connection: Connection, number: int, body: Raw) -> None:
        push = _decode_push(body)
        for assignment in self._assignments:
            assignment.receive(push)

    def _on_absence(self, server: str, retry_at: float) -> None:
        for assignment in self._assignments:
            assignment.note_absence(server, retry_at)

    async def _follow_lanes(self) -> None:
        front, mask = self._front, 0
        await self._count.first_answer()
        try:
            while True:
                self._lanes_may_change.clear()
                fronts = self._fronts = front.cluster.view.fronts_for(Role.SENDING)
                self._nodes = front.cluster.view.known_nodes()
                shares = share_lanes(fronts, self._count.among(len(fronts)), self._nodes)
                if (share := shares.get(front.name, 0)) != mask:
                    self._take_lanes(mask := share)
                await self._lanes_may_change.wait()
        finally:
            for assignment in self._assignments:
                assignment.end()

    def _take_lanes(self, mask: int) -> None:
        """New lanes get an assignment of their own, so the kept ones neither pause nor repeat."""
        front, earlier = self._front, self._assignments
        kept = [each for each in earlier if each.mask & mask]
        if mask & ~sum(each.mask for each in kept):
            busy = [each for each in kept if each.has_work()]
            kept = heapq.nlargest(1, busy, key=lambda each: (each.mask & mask).bit_count())
        for assignment in earlier:
            if assignment not in kept:
                assignment.end()
                assignment.unsubscribe()
            elif assignment.mask & ~mask:
                assignment.narrow(assignment.mask & mask)
        if gained := mask & ~sum(each.mask for each in kept):
            kept.append(_Assignment(self, front, gained))
        self._assignments = kept
        if not mask & 1:
            self._count.stop_reviewing()
        for server in [each for each in self._transmitters if not mask >> lane_of(each) & 1]:
            self.forget(server)


@dataclass(slots=True)
class _Stream:
    """What has come from one shard."""

    index: int
    subscription: int = 0
    is_subscribed: bool = False
    """The shard has confirmed the subscription. Until then it would ignore progress."""
    lost: asyncio.Future[None] | None = None
    """Done once the shard has closed or the link has broken, which ends any subscription."""
    pushes: asyncio.Queue[Push | None] = field(default_factory=asyncio.Queue)
    """Bounded by the shard's window. None says that the subscription has ended."""
    servers: dict[str, list[str]] = field(default_factory=dict)
    """For each room."""
    received_bytes: int = 0
    read: int = 0
    """The last row that has been given to its destinations, or is held for its keys."""
    read_earlier: int = 0
    taken: dict[str, int] = field(default_factory=dict)
    """By server, the last row that an earlier sender got acknowledged, if not all is confirmed."""
    taken_through: int = 0
    progress: Cursor = field(default_factory=Cursor)
    acknowledged: Progress = field(default_factory=lambda: Progress(0, 0, Cursor()))
    is_acknowledging: bool = False


class _Assignment:
    """The time during which a front holds one set of lanes."""

    def __init__(self, sender: Sender, front: Front, mask: int) -> None:
        self._sender = sender
        self._front = front
        self.name = f"{front.name} {next(_subscriptions)}"
        self.mask = mask
        self._is_narrowed = False
        self._context = context = Context(front, self._wait_for_all_keys)
        self._key_order = KeyOrder(front, context.tasks, self._release)
        self._destinations: dict[str, Destination] = {}
        self._streams = [_Stream(index) for index in range(front.cluster.shard_count)]
        self._has_news = context.has_news
        self._reviewed_at = monotonic_s()
        self._kept_waiting: list[str] | None = None
        """The servers whose catching up is held up by us. None until that has been reviewed."""
        self._readers = Tasks()
        self._distributing = 0
        """How many shards' pushes are being handed out."""
        self._start_reading()
        context.tasks.repeat(self._report_progress, 0)
        for server, retry_at in context.sightings.retry_at.items():
            self.note_absence(server, retry_at)

    def end(self) -> None:
        self.mask = 0
        self._readers.cancel()
        self._context.tasks.cancel()
        for destination in self._destinations.values():
            destination.stop()

    def unsubscribe(self) -> None:
        for stream in self._streams:
            self._front.tasks.spawn(self._unsubscribe(stream))

    def has_work(self) -> bool:
        """Whether starting again would repeat or interrupt anything."""
        return any(each.is_busy for each in self._destinations.values()) or any(
            not stream.acknowledged.cursor.is_level_with(stream.read) for stream in self._streams
        )

    def narrow(self, mask: int) -> None:
        """Go on with some of the lanes, repeating nothing."""
        self.mask, self._is_narrowed = mask, True
        self._start_reading()
        for server in [each for each in self._destinations if not mask >> lane_of(each) & 1]:
            self._destinations.pop(server).stop()

    def receive(self, push: Push) -> None:
        if push.subscription == (stream := self._streams[push.shard]).subscription:
            stream.pushes.put_nowait(push)

    def backlogs(self) -> list[Backlog]:
        now = monotonic_s()
        busy = (each.backlog(now) for each in self._destinations.values() if each.is_busy)
        return [backlog for backlog in busy if backlog]

    def note_absence(self, server: str, retry_at: float) -> None:
        if self.mask >> lane_of(server) & 1:
            (self._destinations.get(server) or self._add(server)).note_absence(retry_at)

    def _add(self, server: str) -> Destination:
        added = Destination(self._context, self._sender.transmitter(server))
        self._destinations[server] = added
        return added

    def _start_reading(self) -> None:
        self._context.pacer.fit_to(self.mask.bit_count() / LANES)
        self._readers.cancel()
        for stream in self._streams:
            # No later acknowledgement may speak for earlier lanes.
            stream.subscription, stream.is_subscribed = 0, False
            self._readers.spawn(self._keep_reading(stream))

    async def _keep_reading(self, stream: _Stream) -> None:
        """Whatever goes wrong, it subscribes again, after the last row that it passed on."""
        failures = 0
        while True:
            try:
                await self._read(stream)
                failures = 0
            except Moved:
                return
            except Exception as error:
                what = f"Sending shard {stream.index}'s events"
                await rest_after(error, what, failures := failures + 1)

    async def _read(self, stream: _Stream) -> None:
        """Until the shard moves, or the link to it breaks."""
        front, lanes = self._front, self.mask.to_bytes(LANES // 8)
        stream.is_subscribed = False
        lost = stream.lost = await self._context.sightings.follow(stream.index)
        pushes = stream.pushes = asyncio.Queue()
        lost.add_done_callback(lambda _: pushes.put_nowait(None))
        stream.subscription, stream.received_bytes, stream.servers = next(_subscriptions), 0, {}
        await front.cluster.call(
            subscribe, stream.index, self.name, stream.subscription, lanes, stream.read
        )
        stream.is_subscribed = True
        self._sender.faults.note_backlog()
        self._has_news.set()
        while push := await pushes.get():
            self._distributing += 1
            try:
                await self._distribute(stream, push)
            finally:
                self._distributing -= 1
            stream.received_bytes = push.sent_bytes
            self._acknowledge_if_due(stream)

    async def _unsubscribe(self, stream: _Stream) -> None:
        """A subscription that was left behind would keep the shard from trimming its log."""
        ending = stream.index, self.name, next(_subscriptions), b"", 0
        while stream.lost is not None:
            try:
                await self._front.cluster.call(subscribe, *ending)
                return
            except Unavailable as error:
                if isinstance(error, Moved) or stream.lost.done():
                    return
            await asyncio.sleep(ACKNOWLEDGE_INTERVAL_S)

    async def _distribute(self, stream: _Stream, push: Push) -> None:
        if push.forgets_rooms:
            stream.servers.clear()
        if push.taken:
            stream.taken, stream.taken_through = push.taken, max(push.taken.values())
        now = slice_start = monotonic_s()
        for number, room_id, servers, encoded in push.rows:
            if servers is not None:
                stream.servers[room_id] = servers
            parcel = self._context.parcel(stream.index, number, now, _decode_row(encoded))
            if not self._key_order.hold(parcel, room_id, stream.servers[room_id]):
                self._hand_out(parcel, room_id, stream.servers[room_id])
            if number:
                stream.read = number
                self._has_news.set()
            if monotonic_s() - slice_start > min(SLICE_S, ALL_SLICES_S / self._distributing):
                await asyncio.sleep(0)
                slice_start = monotonic_s()
        self._key_order.note_read(stream.index, push.scanned)

    def _release(self, parcel: Parcel, room_id: str, servers: list[str]) -> None:
        """Lanes may have been given up while it was held."""
        if self._is_narrowed:
            servers = [server for server in servers if self.mask >> lane_of(server) & 1]
        parcel.arrival = next(self._context.arrivals)
        self._hand_out(parcel, room_id, servers)

    async def _wait_for_all_keys(self) -> None:
        await self._key_order.wait_for_keys(range(len(self._streams)))

    def _hand_out(self, parcel: Parcel, room_id: str, servers: list[str]) -> None:
        known, add = self._destinations.get, self._add
        if 0 < parcel.number <= (stream := self._streams[parcel.shard]).taken_through:
            takers = {server for server in servers if stream.taken.get(server, 0) >= parcel.number}
            servers = [server for server in servers if server not in takers]
            for server in takers if isinstance(parcel.row, Pdu) else ():
                (known(server) or add(server)).add_pdu(parcel, room_id, was_taken=True)
        if parcel.signal is not None:
            subject = parcel.signal.subject
            for server in servers:
                (known(server) or add(server)).add_signal(parcel, subject)
        elif isinstance(parcel.row, Pdu):
            for server in servers:
                (known(server) or add(server)).add_pdu(parcel, room_id)
        else:
            for server in servers:
                (known(server) or add(server)).add_edu(parcel)

    async def _report_progress(self) -> None:
        """It sleeps while every shard knows that all is delivered."""
        if not self._has_news.is_set():
            await self._has_news.wait()
            self._reviewed_at = monotonic_s()
        self._sender.review_count()
        await self._sender.faults.lateness.sleep(ACKNOWLEDGE_INTERVAL_S)
        if load.busy_share() > OVERLOADED_SHARE:
            self._sender.faults.note_backlog()
        # Reporting the last round's reading leaves out servers that only await their turn.
        cursors = [Cursor(stream.read_earlier) for stream in self._streams]
        busy = [each for each in self._destinations.values() if each.is_busy]
        for destination in busy:
            _note_debts(destination.server, destination.unsent(), cursors)
        for cursor in cursors if self._front.cluster.view.level >= FROM_LEVEL else ():
            cursor.unsent = dict(cursor.behind)
        for destination in busy:
            _note_debts(destination.server, destination.unconfirmed(), cursors)
        self._has_news.clear()
        self._review(busy)
        first_held = self._key_order.first_held()
        for stream, cursor in zip(self._streams, cursors, strict=True):
            handed_out = first_held.get(stream.index, stream.read + 1) - 1
            stream.progress, stream.read_earlier = cursor, handed_out
            # Only a reply says that the log is full, and other lanes' rows may have filled it.
            is_reported = self._acknowledge_if_due(stream, wants_reply=bool(cursor.behind))
            if is_reported or not cursor.is_level_with(stream.read):
                self._has_news.set()
        if len(self._destinations) > MAX_IDLE_DESTINATIONS:
            for server in [name for name, each in self._destinations.items() if not each.is_busy]:
                del self._destinations[server]
                self._sender.forget(server)

    def _review(self, busy: list[Destination]) -> None:
        since, self._reviewed_at = self._reviewed_at, monotonic_s()
        for destination in busy:
            destination.review(since, self._reviewed_at)
        self._kept_waiting = [each.server for each in busy if each.is_kept_waiting]
        if any(each.is_catching_up for each in busy):
            self._has_news.set()

    def _acknowledge_if_due(self, stream: _Stream, wants_reply: bool = False) -> bool:
        known = stream.acknowledged
        if known.subscription == stream.subscription:
            is_window_closing = stream.received_bytes - known.received_bytes >= WINDOW_BYTES // 2
            is_due = wants_reply or is_window_closing or stream.progress != known.cursor
            is_due |= self._kept_waiting != known.kept_waiting
        else:
            is_due = bool(stream.read or stream.received_bytes) or self._kept_waiting is not None
        if is_due and stream.is_subscribed and not stream.is_acknowledging:
            stream.is_acknowledging = True
            progress = Progress(
                stream.subscription, stream.received_bytes, stream.progress, self._kept_waiting
            )
            self._context.tasks.spawn(self._acknowledge(stream, progress))
        return is_due

    async def _acknowledge(self, stream: _Stream, progress: Progress) -> None:
        try:
            needed = await self._front.cluster.call(acknowledge, stream.index, self.name, progress)
        except Moved:
            return
        except (Unavailable, MatrixError):
            self._has_news.set()
            stream.is_acknowledging = False
            return
        stream.acknowledged, stream.is_acknowledging = progress, False
        if progress.cursor.number < needed:  # Most of the log had yet to be handed out.
            self._sender.faults.note_backlog()
        unsent = progress.cursor.all_unsent()
        for server, reached in progress.cursor.behind.items():
            if reached < needed and (destination := self._destinations.get(server)):
                destination.hurry(stream.index)
                if unsent.get(server, needed) < needed:
                    destination.write_off_soon("the outbound log is full")
        self._acknowledge_if_due(stream)


def _note_debts(server: str, parcels: Iterable[Parcel], cursors: list[Cursor]) -> None:
    for parcel in parcels:
        cursor = cursors[parcel.shard]
        if 0 < parcel.number <= cursor.number and parcel.number <= cursor.behind.get(
            server, cursor.number
        ):
            cursor.behind[server] = parcel.number - 1
