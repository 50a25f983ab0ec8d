"""What a shard has to tell remote servers: one row for each event, however many are to get it.

Fronts pull the log for their own lanes, and report how far they have got. A row is deleted once
every lane has passed it. Who gets an event is not stored with it: the log also records changes to
each room's servers, and a new owner works backwards from the present set.
"""

import asyncio
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

import msgspec
from lru import LRU

from cairn.cluster.ownership.directory import View
from cairn.cluster.shard.operations import job, operation, unhurried
from cairn.cluster.shard.outbox import Courier
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.remote.lanes import LANES, Recipients, lane_of, lanes_in, share_lanes
from cairn.rooms.remote.servers import joined_servers
from cairn.runtime.errors import Unavailable

MAX_CACHED_ROOMS = 4096
MAX_MENTIONS = 10_000
MENTION_LIFE_S = 10.0
MAX_PULLED_ROWS = 1000
MAX_PULLED_BYTES = 2 << 20
MAX_PULLED_COPIES = 20_000
IDLE_POLL_S = 15.0
GATHER_S = 0.4
"""The least time between two answers to a front, so that a busy shard is read in batches."""


class Pdu(msgspec.Struct, array_like=True, tag=1, gc=False):
    event: Event
    version: str
    also: str = ""
    """A server that gets the event though it is not in the room, since it concerns its user."""
    skip: str = ""
    """A server that has the event already."""


class DurableEdu(msgspec.Struct, array_like=True, tag=2, gc=False):
    servers: list[str]
    json: bytes
    subject: str


class ServerChange(msgspec.Struct, array_like=True, tag=3, gc=False):
    room_id: str
    server: str
    is_joined: bool


Row = Pdu | DurableEdu | ServerChange


class Cursor(msgspec.Struct, array_like=True, gc=False):
    """A lane's servers need nothing up to `number`, but for those `behind`, at their own."""

    number: int = 0
    behind: dict[str, int] = {}


class Place(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """How far a front has read."""

    number: int = 0
    epoch: int = 0
    mention: int = 0


class Pulled(msgspec.Struct, array_like=True, gc=False):
    place: Place
    rows: list[tuple[int, Pdu | DurableEdu, list[str]]]
    mentions: list[tuple[bytes, list[str]]]


ROWS: Records[Row] = Records(
    141,
    "outbound log",
    Row,  # type: ignore[arg-type]
    Retention(Keep.QUEUE, "Until every server has it or is written off: a few minutes at most."),
)
CURSORS = Records(142, "outbound cursors", list[Cursor], Retention(Keep.FLOOR, "One row a shard."))

_NOBODY = Recipients()


@dataclass(slots=True, eq=False)
class _Poll:
    mask: int
    ready: asyncio.Future[None]
    not_before: float
    timer: asyncio.TimerHandle

    def wake(self) -> None:
        self.timer.cancel()
        if not self.ready.done():
            self.ready.set_result(None)


class OutboundLog:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._rooms: LRU[str, Recipients] = LRU(MAX_CACHED_ROOMS)
        self._cursors = CURSORS.get(shard) or [Cursor() for _ in range(LANES)]
        self._cursors_changed = False
        self._rows: list[tuple[Row, Recipients]] = []
        self._events: dict[str, deque[tuple[int, Event, Recipients]]] = {}
        """The rows that are events, by room, so that a cut need not read other rooms'."""
        self._first = self._horizon() + 1
        self._mentions: deque[tuple[float, Recipients, bytes]] = deque(maxlen=MAX_MENTIONS)
        self._mention_count = 0
        self._polls: set[_Poll] = set()
        self._idle_mask = 0
        self._answered_at: LRU[str, float] = LRU(LANES)
        self._load()

    @property
    def head(self) -> int:
        return self._first + len(self._rows) - 1

    def recipients(self, room_id: str) -> Recipients:
        found = self._rooms.get(room_id)
        if found is None:
            servers = joined_servers(self._shard, room_id)
            found = Recipients(server for server in servers if server != self._shard.server_name)
            self._rooms[room_id] = found
        return found

    def append(self, row: Pdu | DurableEdu) -> None:
        in_room = self.recipients(row.event.room_id) if isinstance(row, Pdu) else _NOBODY
        recipients = _addressed(row, in_room)
        if recipients.mask:
            self._write(row, recipients)
            self._wake(recipients.mask, is_urgent=isinstance(row, DurableEdu))

    def events_overdue(self, room_id: str) -> Iterator[tuple[Event, set[str]]]:
        """A room's events that servers are reported to be behind with, and those servers."""
        events = list(self._events.get(room_id, ()))
        behind = [each for c in self._cursors for each in c.behind.items()] if events else []
        shared, owed = _NOBODY, []
        for number, event, recipients in events:
            if recipients is not shared:
                shared, owed = recipients, [each for each in behind if each[0] in recipients]
            if late := {server for server, reached in owed if reached < number}:
                yield event, late

    def server_changed(self, change: ServerChange) -> None:
        """Call this in the step that changes the room's servers."""
        if (known := self._rooms.get(change.room_id)) is not None:
            self._rooms[change.room_id] = known.changed(change.server, change.is_joined)
        if self._rows:
            self._write(change, _NOBODY)

    def mention(self, recipients: Recipients, edu: bytes) -> None:
        self._mentions.append((time.monotonic(), recipients, edu))
        self._mention_count += 1
        self._wake(recipients.mask, is_urgent=False)

    def pull(self, front: str, mask: int, place: Place) -> Pulled:
        """What follows `place` for these lanes, waiting a while if there is nothing."""
        pulled = self._read(mask, place)
        is_waiting = bool(pulled.rows or pulled.mentions)
        is_urgent = any(isinstance(row, DurableEdu) for _, row, _ in pulled.rows)
        not_before = self._answered_at.get(front, 0.0) + GATHER_S
        is_due = is_waiting and time.monotonic() > not_before
        if not (is_due or is_urgent or pulled.place.number < self.head):
            self._park(mask, not_before, is_waiting)
            pulled = self._read(mask, place)
        self._answered_at[front] = time.monotonic()
        return pulled

    def acknowledge(self, mask: int, number: int, behind: dict[str, int]) -> None:
        level = Cursor(number)
        cursors = dict.fromkeys(lanes_in(mask), level)
        for server, reached in behind.items():
            if cursors[lane := lane_of(server)] is level:
                cursors[lane] = Cursor(number)
            # Another front may have got further. Numbering resumes from the cursors, so they
            # must never point at rows that are gone.
            cursors[lane].behind[server] = max(reached, self._first - 1)
        for lane, cursor in cursors.items():
            if number >= self._cursors[lane].number:
                self._cursors[lane] = cursor
        self._cursors_changed = True

    def trim(self) -> None:
        """Save the cursors and drop what they have passed. Losing this costs only repeats."""
        while self._mentions and self._mentions[0][0] < time.monotonic() - MENTION_LIFE_S:
            self._mentions.popleft()
        if self._cursors_changed:
            self._cursors_changed = False
            CURSORS.put(self._shard, value=self._cursors)
        horizon = self._horizon() if self._rows else 0
        while self._first <= horizon:
            count = min(horizon - self._first + 1, MAX_PULLED_ROWS)
            for number in range(self._first, self._first + count):
                ROWS.delete(self._shard, number)
            for row, _ in self._rows[:count]:
                if isinstance(row, Pdu):
                    (events := self._events[row.event.room_id]).popleft()
                    if not events:
                        del self._events[row.event.room_id]
            del self._rows[:count]
            self._first += count
            self._shard.pause()

    def _horizon(self) -> int:
        numbers = [cursor.number for cursor in self._cursors]
        return min(numbers + [min(c.behind.values()) for c in self._cursors if c.behind])

    def _load(self) -> None:
        stored = list(ROWS.under(self._shard))
        if stored:
            self._first = int.from_bytes(stored[0][0])
        rooms: dict[str, Recipients] = {}
        for _, row in reversed(stored):
            if isinstance(row, DurableEdu):
                self._rows.append((row, _addressed(row, _NOBODY)))
                continue
            room_id = row.event.room_id if isinstance(row, Pdu) else row.room_id
            in_room = rooms.get(room_id) or self.recipients(room_id)
            if isinstance(row, ServerChange):
                rooms[room_id] = in_room.changed(row.server, not row.is_joined)
            self._rows.append((row, _addressed(row, in_room) if isinstance(row, Pdu) else _NOBODY))
        self._rows.reverse()
        for number, (row, recipients) in enumerate(self._rows, self._first):
            self._index(number, row, recipients)
        # The operation that is running may be halfway through changing a room's servers.
        self._rooms.clear()

    def _write(self, row: Row, recipients: Recipients) -> None:
        self._rows.append((row, recipients))
        self._index(self.head, row, recipients)
        ROWS.put(self._shard, self.head, value=row)
        if self.head % MAX_PULLED_ROWS == 0:
            self._wake(-1, is_urgent=False)  # Idle lanes must move on too, or nothing is trimmed.

    def _index(self, number: int, row: Row, recipients: Recipients) -> None:
        if isinstance(row, Pdu):
            events = self._events.setdefault(row.event.room_id, deque())
            events.append((number, row.event, recipients))

    def _read(self, mask: int, place: Place) -> Pulled:
        lanes = lanes_in(mask)
        rows, size, copies = [], 0, 0
        number = max(place.number, self._first - 1)
        # Only a front that has just taken its lanes reads what they may have had already.
        is_replay = number < self.head and any(self._cursors[n].number > number for n in lanes)
        start = number + 1 - self._first
        for row, recipients in self._rows[start : start + MAX_PULLED_ROWS]:
            number += 1
            if recipients.mask & mask and not isinstance(row, ServerChange):
                servers = recipients.within(lanes)
                if is_replay and not (servers := self._still_owed(servers, number)):
                    continue
                if isinstance(row, DurableEdu):
                    row = DurableEdu([], row.json, row.subject)
                rows.append((number, row, servers))
                size += len(row.event.json if isinstance(row, Pdu) else row.json)
                copies += len(servers)
                if size > MAX_PULLED_BYTES or copies > MAX_PULLED_COPIES:
                    break
        after = Place(number, self._shard.epoch, self._mention_count)
        return Pulled(after, rows, self._read_mentions(mask, place))

    def _still_owed(self, servers: list[str], number: int) -> list[str]:
        cursors = [self._cursors[lane_of(server)] for server in servers]
        return [
            s for s, c in zip(servers, cursors, strict=True) if number > c.behind.get(s, c.number)
        ]

    def _read_mentions(self, mask: int, place: Place) -> list[tuple[bytes, list[str]]]:
        seen = place.mention if place.epoch == self._shard.epoch else 0
        lanes, mentions, copies = lanes_in(mask), [], 0
        for _, recipients, edu in islice(reversed(self._mentions), self._mention_count - seen):
            if recipients.mask & mask:
                mentions.append((edu, recipients.within(lanes)))
                if (copies := copies + len(mentions[-1][1])) > MAX_PULLED_COPIES:
                    break
        return mentions[::-1]

    def _park(self, mask: int, not_before: float, is_waiting: bool) -> None:
        loop = asyncio.get_running_loop()
        wait_s = not_before - time.monotonic() if is_waiting else IDLE_POLL_S
        timer = loop.call_later(wait_s, lambda: poll.wake())
        poll: _Poll = _Poll(mask, loop.create_future(), 0.0 if is_waiting else not_before, timer)
        self._polls.add(poll)
        self._idle_mask |= mask
        try:
            # As the shard's task it ends when the shard moves, and the front asks the new owner.
            self._shard.wait(self._shard.tasks.spawn(asyncio.wait([poll.ready])))
        finally:
            self._polls.remove(poll)

    def _wake(self, mask: int, is_urgent: bool) -> None:
        if not (is_urgent or mask & self._idle_mask):
            return
        # Built anew, as polls from before a change of lanes overlap the present ones.
        self._idle_mask = 0
        for poll in self._polls:
            if not poll.mask & mask:
                self._idle_mask |= poll.mask if poll.not_before else 0
            elif is_urgent:
                poll.wake()
            elif poll.not_before:
                poll.timer.cancel()
                wait_s, poll.not_before = poll.not_before - time.monotonic(), 0.0
                poll.timer = asyncio.get_running_loop().call_later(max(wait_s, 0), poll.wake)


def _addressed(row: Pdu | DurableEdu, in_room: Recipients) -> Recipients:
    if isinstance(row, DurableEdu):
        return Recipients(row.servers)
    if row.also:
        in_room = in_room.changed(row.also, True)
    return in_room.changed(row.skip, False) if row.skip else in_room


class _Roll:
    """The fronts' lanes, worked out once for each view of the cluster."""

    def __init__(self, shard: Shard) -> None:
        self._cluster = shard.local(Courier).cluster
        self._view: View | None = None
        self._shares: dict[str, int] = {}

    def lanes_of(self, front: str) -> int:
        if self._view is not self._cluster.view:
            self._view = self._cluster.view
            self._shares = share_lanes(tuple(self._view.fronts()))
        return self._shares.get(front, 0)


def _fenced(shard: Shard, front: str, lanes: bytes) -> int:
    """A front's lanes, if the cluster agrees that they are its own."""
    mask = int.from_bytes(lanes)
    if shard.local(_Roll).lanes_of(front) != mask:
        raise Unavailable(f"The lanes of {front} have changed")
    return mask


@unhurried
@operation
def pull(shard: Shard, index: int, front: str, lanes: bytes, place: Place) -> Pulled:
    pulled = shard.local(OutboundLog).pull(front, _fenced(shard, front, lanes), place)
    _fenced(shard, front, lanes)  # They may have changed during the wait.
    return pulled


@unhurried
@operation
def acknowledge(
    shard: Shard, index: int, front: str, lanes: bytes, number: int, behind: dict[str, int]
) -> None:
    shard.local(OutboundLog).acknowledge(_fenced(shard, front, lanes), number, behind)


@job(2.0)
def trim_outbound_log(shard: Shard) -> None:
    shard.local(OutboundLog).trim()
