"""What a shard has to tell remote servers: one row for each event, however many are to get it.

Each sender subscribes for its lanes, is pushed their rows once they are committed, and reports how
far it has got. A row is deleted once every lane has passed it.

An event's row holds neither its body nor who gets it. The body is in the room. The log also records
changes to each room's servers, so a new owner works backwards from the present set.
"""

import asyncio
import logging
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from weakref import WeakKeyDictionary, WeakValueDictionary

import msgspec
from msgspec import Raw
from msgspec.structs import replace

from cairn.cluster.budget.reservations import charge, held, is_overdrawn, most_for_one
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.budget_classes import EVERYONE, OUTBOUND
from cairn.cluster.shard.operations import operation, unhurried
from cairn.cluster.shard.shard import Batch, Host, Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.net.rpc.connection import Connection, pack
from cairn.protocol.errors import too_large
from cairn.protocol.events import Event
from cairn.rooms.outbox.debts import replay_start
from cairn.rooms.outbox.kept_waiting import KeptWaiting
from cairn.rooms.outbox.lanes import LANES, Recipients, lane_of, lanes_in
from cairn.rooms.outbox.outbound_rows import (
    Cursor,
    DurableEdu,
    Pdu,
    PduReference,
    Progress,
    RoomEdu,
    ServerChange,
    StoredRow,
)
from cairn.rooms.outbox.subscribers import Item, Subscriber
from cairn.rooms.registry import open_room
from cairn.rooms.servers import joined_servers
from cairn.runtime.batcher import gatherer
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass

logger = logging.getLogger(__name__)

TRIMMED_PER_STEP = 1000
READ_AHEAD_ROWS = 128
KEY_BYTES, ITEM_BYTES = 9, 250
"""What a row takes beside its value, on disk and in memory."""
REVIEW_INTERVAL_S = 2.0
LIGHT_SENDER_BYTES, LEAST_REQUEST_BYTES = 64 << 10, 512 << 10
"""What a member may add to a full log, and the largest request that any share takes."""
LONGEST_FULL_S = 10.0
"""By then a server that is to blame has been written off, so what is left is our own fault."""
COUNTED_EVERY_BYTES = 64 << 10
TRIM_POLLS, TRIM_POLL_S = 75, 0.2
"""A cut waits so long for a full log to shrink at all."""

ROWS: Records[StoredRow] = Records(
    141,
    "outbound log",
    StoredRow,  # type: ignore[arg-type]
    Retention(Keep.QUEUE, "Until every server has it or is written off.", (OUTBOUND,)),
)
CURSORS = Records(142, "outbound cursors", list[Cursor], Retention(Keep.FLOOR, "One row a shard."))
LOGS = MemoryClass("outbound logs", 192 * MIB)
ROOM_SERVERS = MemoryClass("servers of rooms", 32 * MIB)

_NOBODY = Recipients()
_logs_of: WeakKeyDictionary[Host, WeakValueDictionary[int, "OutboundLog"]] = WeakKeyDictionary()
_encode = msgspec.msgpack.Encoder().encode
_decode_pdu = msgspec.msgpack.Decoder(Pdu).decode


@dataclass(slots=True)
class _Commit:
    """What one commit lets the log push."""

    batch: Batch
    last: int
    unstored: list[Item] = field(default_factory=list)
    urgent_lanes: int = 0
    last_edu: int = 0


class OutboundLog:
    def __init__(self, shard: Shard) -> None:
        self.last_edu = 0
        """The number of the last committed `DurableEdu` that may be undelivered."""
        self._shard = shard
        self._rooms: Cache[str, Recipients] = Cache(ROOM_SERVERS, lambda _, each: each.weight())
        self._cursors = CURSORS.get(shard) or [Cursor() for _ in range(LANES)]
        self._items: list[Item] = []
        self._events: dict[str, deque[tuple[int, int, Item]]] = {}
        """For each room, so that a cut need not read others': row number, event number, row."""
        self._is_reading = False
        self._first = self._horizon() + 1
        self._stored_bytes = self._memory_bytes = 0
        self._subscribers: dict[str, Subscriber] = {}
        self._commit: _Commit | None = None
        self._unstored: list[Item] = []
        self._is_push_due = False
        self._reviewed_at = monotonic_s()
        self._full_since: tuple[float, int] | None = None
        """When it was found full, and its last row then. Until it has room or that row has gone."""
        self._added = Counter[str]()
        """By member: the bytes of their to-device messages since the log was last found to fit."""
        self._memory = LOGS.try_reserve(self, 0)
        shard.tasks.spawn(asyncio.Event().wait()).add_done_callback(self._release_memory)
        self._load()
        self._committed = self.head
        self._neighbours = _logs_of.setdefault(shard.host, WeakValueDictionary())
        self._neighbours[shard.index] = self

    @property
    def head(self) -> int:
        return self._first + len(self._items) - 1

    def recipients(self, room_id: str) -> Recipients:
        found = self._rooms.get(room_id)
        if found is None:
            servers = joined_servers(self._shard, room_id)
            found = Recipients(server for server in servers if server != self._shard.server_name)
            self._rooms[room_id] = found
        return found

    # Writing.

    def require_room(self, room_id: str | None = None) -> None:
        """Hold a member's send while the log stays full, unless its room has no other server.

        It pauses, so call it before any write.
        """
        if self._items and monotonic_s() - self._reviewed_at >= REVIEW_INTERVAL_S:
            self._make_room()  # No sender may be left to ask for that.
            self._shard.pause()
        is_stuck = self._full_since and monotonic_s() - self._full_since[0] >= LONGEST_FULL_S
        if is_stuck and (room_id is None or self.recipients(room_id).mask):
            raise Unavailable("Too much is waiting to be sent to other servers")

    def admit_messages(self, sender: str, size: int) -> None:
        """Hold a heavy sender at once, as all that the log takes is kept for an absent server.

        It pauses, so call it before any write. A call that fails so is repeated.
        """
        if size > max(most_for_one(self._shard, OUTBOUND), LEAST_REQUEST_BYTES):
            raise too_large("These messages are larger than this server's share of disk for them")
        if self._added[sender] + size > LIGHT_SENDER_BYTES and not self._make_room():
            raise Unavailable("Too much of yours is waiting to be sent to other servers")
        self._added[sender] += size

    def add_pdu(self, pdu: Pdu) -> bool:
        """False if no server is to get it."""
        room_id = pdu.event.room_id
        recipients = _addressed(pdu, self.recipients(room_id))
        if recipients.mask:
            item = Item(room_id, recipients, _encoded(pdu), is_reference=True)
            self._write(item, PduReference(room_id, pdu.number, pdu.also, pdu.skip))
            self._index(self.head, pdu.number, item)
        return bool(recipients.mask)

    def add_edu(self, edu: DurableEdu) -> None:
        if edu.subject:
            edu.place = self._shard.index, unused_from(self._shard), self.head + 1
        self._write(item := _edu_item(edu), edu)
        commit = self._next_commit()
        commit.last_edu = self.head
        # The message that a room key decrypts waits at the sender until the key has come.
        commit.urgent_lanes |= item.recipients.mask

    def add_room_edu(self, edu: RoomEdu, is_stored: bool) -> None:
        item = Item(edu.room_id, self.recipients(edu.room_id), pack(edu))
        if is_stored:
            self._write(item, edu)
        elif self._subscribers:
            self._next_commit().unstored.append(item)

    def add_signal_for(self, server: str, edu: RoomEdu) -> None:
        if self._subscribers:
            self._next_commit().unstored.append(Item("", Recipients([server]), pack(edu)))

    def server_changed(self, change: ServerChange) -> None:
        """Call this in the step that changes the room's servers."""
        if (known := self._rooms.get(change.room_id)) is not None:
            self._rooms[change.room_id] = known.changed(change.server, change.is_joined)
        if self._items:
            self._write(Item("", _NOBODY, None), change)

    # For senders.

    def subscribe(
        self, front: str, connection: Connection, subscription: int, mask: int, after: int
    ) -> None:
        """Replaces the front's earlier subscription, or with no lanes ends it."""
        earlier = self._subscribers.get(front)
        if earlier and earlier.connection is connection and earlier.subscription >= subscription:
            return
        self._subscribers.pop(front, None)
        if mask:
            index, cursors = self._shard.index, self._cursors
            subscriber = Subscriber(connection, index, subscription, mask, after, cursors)
            self._subscribers[front] = subscriber
            self._push_to(subscriber)
        if self._items:
            self._make_room()

    def acknowledge(self, front: str, progress: Progress) -> int:
        """Returns a row number. To make room, servers behind it are written off, if to blame."""
        subscriber = self._subscribers.get(front)
        if subscriber is None or subscriber.subscription != progress.subscription:
            return 0
        subscriber.acknowledge(progress)
        self._push_to(subscriber)
        if progress.kept_waiting is not None:
            self._shard.local(KeptWaiting).note(subscriber.mask, progress.kept_waiting)
        return 0 if self._make_room() else (self._first + self.head + 1) // 2

    def last_edus(self) -> dict[int, int]:
        """Of each shard that is open on this worker. A reply needs the worker's lease, and under
        that lease no other worker has committed to any of them."""
        logs = self._neighbours.items()
        return {index: log.last_edu for index, log in logs if log._shard.is_open}

    def is_owed(self, room_id: str, server: str) -> bool:
        """Whether the server is not yet known to have taken some event of the room's."""
        taken = self._cursors[lane_of(server)].taken_by(server)
        return self._first_after(taken, room_id, server) is not None

    def is_unsent(self, room_id: str, server: str) -> bool:
        """The same, with its debts. Events that were set aside do not count, as it may never take
        them."""
        return replay_start(self._shard, room_id, server) > 0 or self.is_owed(room_id, server)

    def first_unconfirmed(self, room_id: str, server: str) -> int | None:
        """The number, in its room, of the first event that the server is not known to show."""
        cursor = self._cursors[lane_of(server)]
        return self._first_after(cursor.behind.get(server, cursor.number), room_id, server)

    def _first_after(self, reached: int, room_id: str, server: str) -> int | None:
        events = self._events.get(room_id, ())
        return next((n for row, n, i in events if row > reached and server in i.recipients), None)

    # For compaction.

    def oldest_event(self, room_id: str) -> int | None:
        """The number, in its room, of the first event in the log that a server may still lack.

        A delivered event stays in the log while a server of any other room is behind.
        """
        if events := self._events.get(room_id):
            passed = min(cursor.number for cursor in self._cursors)
            behind = [each for cursor in self._cursors for each in cursor.behind.items()]
            shared, taken = _NOBODY, passed
            for number, event_number, item in events:
                if item.recipients is not shared:
                    shared = item.recipients
                    taken = min([passed, *(at for server, at in behind if server in shared)])
                if number > taken:
                    return event_number
        return None

    def events_overdue(self, room_id: str) -> Iterator[tuple[Event, set[str]]]:
        """A room's events that servers are reported to be behind with, and those servers."""
        events = list(self._events.get(room_id, ()))
        behind = [each for c in self._cursors for each in c.behind.items()] if events else []
        shared, owed = _NOBODY, []
        for number, _, item in events:
            if item.recipients is not shared:
                shared = item.recipients
                owed = [each for each in behind if each[0] in shared]
            if late := {server for server, reached in owed if reached < number}:
                self._read_event(number, item)
                if item.encoded:
                    yield _decode_pdu(item.encoded).event, late

    def copy_bodies(self, room_id: str, cut: int) -> None:
        """Store the events whose bodies the room is about to drop, as the share has room."""
        uncounted = COUNTED_EVERY_BYTES
        for number, event_number, item in list(self._events.get(room_id, ())):
            if event_number <= cut and item.is_reference and number >= self._first:
                if uncounted >= COUNTED_EVERY_BYTES:
                    self._await_room(number)
                    uncounted = 0
                self._read_event(number, item)
                uncounted += len(item.encoded or b"")
            if event_number <= cut and item.is_reference and item.encoded and number >= self._first:
                item.is_reference = False
                self._store(number, item, bytes(item.encoded))
                self._shard.pause()

    def _await_room(self, number: int) -> None:
        """Until the log fits or that row has gone. Senders write off the servers that fill it."""
        shard, polls, first = self._shard, 0, self._first
        while not self._make_room() and self._subscribers and number >= self._first:
            polls, first = polls + 1 if first == self._first else 0, self._first
            shard.pause()  # A wait straight after a write would hold the shard.
            shard.wait(shard.tasks.spawn(asyncio.sleep(TRIM_POLL_S)))
            if polls >= TRIM_POLLS:
                raise Unavailable("Too much is waiting to be sent to other servers")

    def _write(self, item: Item, row: StoredRow) -> None:
        self._items.append(item)
        self._memory_bytes += ITEM_BYTES + len(item.encoded or b"")
        number = self._next_commit().last = self.head
        self._store(number, item, _encode(row))

    def _store(self, number: int, item: Item, value: bytes) -> None:
        ROWS.table.put(self._shard, number.to_bytes(8), value)
        self._stored_bytes += KEY_BYTES + len(value) - item.stored_bytes
        item.stored_bytes = KEY_BYTES + len(value)

    def _index(self, number: int, event_number: int, item: Item) -> None:
        if (events := self._events.get(item.room_id)) is None:
            events = self._events[item.room_id] = deque()
        events.append((number, event_number, item))

    def _next_commit(self) -> _Commit:
        shard, commit = self._shard, self._commit
        if commit is None or commit.batch is not shard.batch:
            commit = self._commit = _Commit(shard.batch, self.head)
            shard.after_commit(partial(self._on_commit, commit))
        return commit

    def _on_commit(self, commit: _Commit) -> None:
        """Rows would wait on their links for the beat anyway, so all its commits share a push."""
        self._committed = commit.last
        self._unstored += commit.unstored
        self.last_edu = commit.last_edu or self.last_edu
        if commit.urgent_lanes:
            self._push()
            for subscriber in self._subscribers.values():
                if subscriber.mask & commit.urgent_lanes:
                    subscriber.connection.hurry()
        elif not self._is_push_due:
            self._is_push_due = True
            gatherer(asyncio.get_running_loop()).schedule(self._push)

    def _push(self) -> None:
        unstored, self._unstored, self._is_push_due = self._unstored, [], False
        for subscriber in self._subscribers.values() if self._shard.is_open else ():
            self._push_to(subscriber, unstored)

    def _move_cursors(self) -> None:
        """While views differ two senders may have one lane. The later one speaks for it."""
        self._subscribers = {f: s for f, s in self._subscribers.items() if s.connection.is_open}
        taken, cursors = 0, self._cursors.copy()
        for subscriber in reversed(self._subscribers.values()):
            reported, mask = subscriber.cursor(), subscriber.mask & ~taken
            taken |= mask
            if subscriber.applied == (mask, reported):
                continue
            subscriber.applied = mask, reported
            level, unsent = Cursor(reported.number), reported.unsent
            lanes = subscriber.lanes if mask == subscriber.mask else lanes_in(mask)
            moved = dict.fromkeys(lanes, level)
            for server, reached in reported.behind.items():
                if moved.get(lane := lane_of(server)) is level:
                    moved[lane] = Cursor(reported.number, {}, None if unsent is None else {})
                if lane in moved:
                    # Numbering resumes from the cursors, so none may point at rows that are gone.
                    moved[lane].behind[server] = max(reached, self._first - 1)
            for server, reached in (unsent or {}).items():
                if (own := moved.get(lane_of(server), level).unsent) is not None:
                    own[server] = reached
            for lane, cursor in moved.items():
                if cursor.number >= cursors[lane].number:
                    cursors[lane] = cursor
        if cursors != self._cursors:
            self._cursors = cursors
            CURSORS.put(self._shard, value=cursors)

    def _trim(self) -> None:
        horizon = self._horizon()
        while self._first <= horizon:
            items = self._items[: min(horizon - self._first + 1, TRIMMED_PER_STEP)]
            for number, item in enumerate(items, self._first):
                ROWS.table.delete(self._shard, number.to_bytes(8))
                self._stored_bytes -= item.stored_bytes
                self._memory_bytes -= ITEM_BYTES + len(item.encoded or b"")
                if (events := self._events.get(item.room_id)) and events[0][0] == number:
                    events.popleft()
                    if not events:
                        del self._events[item.room_id]
            del self._items[: len(items)]
            self._first += len(items)
            self._shard.pause()

    def _make_room(self) -> bool:
        """Trim the log, and count the rest. False if that is over its share of disk or memory."""
        shard, self._reviewed_at = self._shard, monotonic_s()
        self._move_cursors()
        self._trim()
        charge(shard, OUTBOUND, EVERYONE, self._stored_bytes - held(shard, OUTBOUND, EVERYONE))
        # Where parked EDUs fill the class, trimming a small log would free next to nothing.
        is_small = 4 * self._stored_bytes <= held(shard, OUTBOUND)
        self._memory = self._memory or LOGS.try_reserve(self, 0)
        fits_memory = self._memory is not None and self._memory.resize(self._memory_bytes)
        fits = fits_memory and (is_small or not is_overdrawn(shard, OUTBOUND, EVERYONE))
        if fits or not self._items:
            self._full_since = None
            self._added.clear()
        elif self._full_since is None or self._full_since[1] < self._first:
            self._full_since = monotonic_s(), self.head
        return fits

    def _release_memory(self, _: object) -> None:
        if self._memory is not None:
            self._memory.release()

    def _horizon(self) -> int:
        numbers = [cursor.number for cursor in self._cursors]
        return min(numbers + [min(c.behind.values()) for c in self._cursors if c.behind])

    def _load(self) -> None:
        stored = [(key, ROWS.decode(raw), len(raw)) for key, raw in ROWS.table.under(self._shard)]
        if stored:
            self._first = int.from_bytes(stored[0][0])
        rooms: dict[str, Recipients] = {}
        self._items = [self._loaded(row, rooms) for _, row, _ in reversed(stored)][::-1]
        for (key, row, size), item in zip(stored, self._items, strict=True):
            item.stored_bytes = KEY_BYTES + size
            self._stored_bytes += item.stored_bytes
            self._memory_bytes += ITEM_BYTES + len(item.encoded or b"")
            if isinstance(row, Pdu | PduReference):
                self._index(int.from_bytes(key), row.number, item)
            if isinstance(row, DurableEdu):
                self.last_edu = int.from_bytes(key)
            if isinstance(row, PduReference):
                item.unread = row
        # The operation that is running may be halfway through changing a room's servers.
        self._rooms.clear()

    def _loaded(self, row: StoredRow, rooms: dict[str, Recipients]) -> Item:
        """Rows come newest first. `rooms` has each room's servers as they were just after it."""
        if isinstance(row, DurableEdu):
            return _edu_item(row)
        room_id = row.event.room_id if isinstance(row, Pdu) else row.room_id
        in_room = rooms[room_id] = rooms.get(room_id) or self.recipients(room_id)
        if isinstance(row, ServerChange):
            rooms[room_id] = in_room.changed(row.server, not row.is_joined)
            return Item("", _NOBODY, None)
        if isinstance(row, RoomEdu):
            return Item(room_id, in_room, pack(row))
        if isinstance(row, Pdu):
            return Item(room_id, _addressed(row, in_room), _encoded(row))
        return Item(room_id, _addressed(row, in_room), None, is_reference=True)

    def _push_to(self, subscriber: Subscriber, unstored: Iterable[Item] = ()) -> None:
        subscriber.push(self._items, self._first, self._committed, self.last_edu, unstored)
        if subscriber.scanned < self._committed and not self._is_reading and self._awaited(1):
            self._is_reading = True
            self._shard.tasks.spawn(self._read_for_subscribers())

    def _awaited(self, rows: int) -> list[tuple[int, Item]]:
        """Among each subscriber's next rows, those that it waits for."""
        return [
            (number, item)
            for each in self._subscribers.values()
            for start in [max(each.scanned + 1 - self._first, 0)]
            for number, item in enumerate(self._items[start : start + rows], self._first + start)
            if each.waits_for(number, item)
        ]

    async def _read_for_subscribers(self) -> None:
        """A few rows at a time, and only those that a server lacks, so that pushes start soon."""

        def read() -> None:
            while self._awaited(1):
                for number, item in self._awaited(READ_AHEAD_ROWS):
                    self._read_event(number, item)
                for subscriber in self._subscribers.values():
                    self._push_to(subscriber)
            self._is_reading = False

        try:
            await self._shard.run(read)
        except Exception:
            await asyncio.sleep(REVIEW_INTERVAL_S)
            self._shard.tasks.spawn(self._read_for_subscribers())
            raise

    def _read_event(self, number: int, item: Item) -> None:
        """If an earlier owner logged it. It may suspend, which `_load` must not."""
        if (row := item.unread) is None:
            return
        room = open_room(self._shard, row.room_id)
        entry = room.entry(row.number) if room else None
        if item.unread and number >= self._first:
            item.unread = None
            if room and entry:
                version = room.version.identifier
                item.encoded = _encoded(Pdu(entry.event, version, row.also, row.skip, row.number))
                self._memory_bytes += len(item.encoded)
            else:
                logger.error("Event %d of %s is gone, and is not sent", row.number, row.room_id)
        self._shard.pause()


def _encoded(pdu: Pdu) -> Raw:
    """Without the event's parsed content, which would double its size."""
    return pack(replace(pdu, event=replace(pdu.event, _content=None)))


def _edu_item(edu: DurableEdu) -> Item:
    return Item("", Recipients(edu.servers), pack(replace(edu, servers=[])))


def _addressed(row: Pdu | PduReference, in_room: Recipients) -> Recipients:
    if row.also and row.also not in in_room:
        in_room = in_room.changed(row.also, True)
    return in_room.changed(row.skip, False) if row.skip else in_room


@operation("federation.subscribe")
def subscribe(
    shard: Shard, index: int, front: str, subscription: int, lanes: bytes, after: int
) -> None:
    """Push the caller these lanes' rows that follow `after`, until the shard closes."""
    if shard.call.caller is None:
        raise RuntimeError("Only a front can subscribe")
    mask = int.from_bytes(lanes)
    shard.local(OutboundLog).subscribe(front, shard.call.caller, subscription, mask, after)


@operation("federation.last_edus")
def last_edus(shard: Shard, index: int) -> dict[int, int]:
    return shard.local(OutboundLog).last_edus()


@unhurried
@operation("federation.acknowledge")
def acknowledge(shard: Shard, index: int, front: str, progress: Progress) -> int:
    return shard.local(OutboundLog).acknowledge(front, progress)
