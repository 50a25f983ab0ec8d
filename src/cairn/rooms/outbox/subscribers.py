"""Pushing a shard's outbound log to one sender."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence

from msgspec import Raw, Struct

from cairn.net.rpc.connection import Connection, pack
from cairn.rooms.outbox.lanes import Recipients, lane_of, lanes_in
from cairn.rooms.outbox.outbound_rows import Cursor, PduReference, Progress, Push

OUTBOUND_PUSH = "outbound"
WINDOW_BYTES = 2 << 20
"""The most that may be on its way to a sender. The rest waits in the log."""
MAX_KNOWN_ROOMS = 2048
NAME_BYTES = 24


class Item(Struct, gc=False):
    """A row of the log, in memory."""

    room_id: str
    recipients: Recipients
    encoded: Raw | None
    """A `SentRow`. None if nothing is to be sent, or if the event is yet to be read."""
    stored_bytes: int = 0
    is_reference: bool = False
    unread: PduReference | None = None
    """An earlier owner's row, until its event is needed."""


class Subscriber:
    def __init__(
        self,
        connection: Connection,
        shard: int,
        subscription: int,
        mask: int,
        after: int,
        cursors: Sequence[Cursor],
    ) -> None:
        self.connection = connection
        self.subscription = subscription
        self.mask = mask
        self.scanned = after
        """The last row that has been pushed or passed over."""
        self.applied: tuple[int, Cursor] | None = None
        """The lanes that it last spoke for, and the cursor that they were given."""
        self._shard = shard
        self.lanes = lanes_in(mask)
        self._cursors = list(cursors)
        self._replay_until = max(cursors[lane].number for lane in self.lanes)
        """Up to here an earlier sender has served some of the servers."""
        self._taken = {
            server: taken
            for lane in self.lanes
            for server, shown in cursors[lane].behind.items()
            if (taken := cursors[lane].taken_by(server)) > max(shown, after)
        }
        self._last_pushed = after
        self._acknowledged = Cursor()
        self._sent_bytes = self._received_bytes = self._told = 0
        self._known: dict[str, tuple[Recipients, int]] = {}
        """For each room, the servers that the sender was last told: all, or so many of the owed."""
        self._replayed: dict[str, tuple[Recipients, list[int], list[str]]] = {}
        """For each room in a replay, the rows that its servers have reached, and they, in order."""

    def push(
        self, items: list[Item], first: int, last: int, last_edu: int, unstored: Iterable[Item] = ()
    ) -> None:
        """Send what the window allows of the rows up to `last`. `first` numbers `items[0]`.

        It stops at a row that it `waits_for`.
        The sender may be waiting to have read `last_edu`, so it hears of that even with no rows.
        """
        mask, limit = self.mask, self._received_bytes + WINDOW_BYTES
        forgets_rooms = len(self._known) > MAX_KNOWN_ROOMS
        if forgets_rooms:
            known, self._known = self._known, {}
        rows, number = [], max(self.scanned, first - 1)
        while number < last and self._sent_bytes < limit:
            item = items[number + 1 - first]
            if item.unread and self.waits_for(number + 1, item):
                break
            number += 1
            if item.recipients.mask & mask and (row := self._row(number, item)):
                rows.append(row)
                self._last_pushed = number
        self.scanned = number
        if self._replayed and number >= self._replay_until:
            self._replayed = {}
        for item in unstored if self._sent_bytes < limit else ():
            if item.recipients.mask & mask and (row := self._row(0, item)):
                rows.append(row)
        if rows or self._told < min(number, last_edu):
            self._told, sent, taken, self._taken = number, self._sent_bytes, self._taken, {}
            push = Push(self._shard, self.subscription, sent, forgets_rooms, rows, number, taken)
            self.connection.notify(OUTBOUND_PUSH, pack(push))
        elif forgets_rooms:
            self._known = known

    def waits_for(self, number: int, item: Item) -> bool:
        """Whether the row would be pushed, if its event had been read."""
        return (
            item.unread is not None
            and self._sent_bytes < self._received_bytes + WINDOW_BYTES
            and bool(item.recipients.mask & self.mask)
            and (number > self._replay_until or self._count_owed(number, item) > 0)
        )

    def acknowledge(self, progress: Progress) -> None:
        self._received_bytes = max(self._received_bytes, progress.received_bytes)
        self._acknowledged = progress.cursor

    def cursor(self) -> Cursor:
        """A sender that has acknowledged all it was sent has also passed what was for others."""
        if self._acknowledged.number < self._last_pushed:
            return self._acknowledged
        return Cursor(self.scanned, self._acknowledged.behind, self._acknowledged.unsent)

    def _row(self, number: int, item: Item) -> tuple[int, str, list[str] | None, Raw] | None:
        if item.encoded is None:
            return None
        servers, owed = None, 0
        if 0 < number <= self._replay_until and not (owed := self._count_owed(number, item)):
            return None
        if self._known.get(item.room_id) != (item.recipients, owed):
            self._known[item.room_id] = item.recipients, owed
            if owed:
                servers = self._replayed[item.room_id][2][:owed]
            else:
                servers = item.recipients.within(self.lanes)
        self._sent_bytes += len(item.encoded) + (NAME_BYTES * len(servers) if servers else 0)
        return number, item.room_id, servers, item.encoded

    def _count_owed(self, number: int, item: Item) -> int:
        """Of the row's servers. A large room's are looked up once, not for each of its rows."""
        found = self._replayed.get(item.room_id)
        if found is None or found[0] is not item.recipients:
            pairs = sorted((self._reached(s), s) for s in item.recipients.within(self.lanes))
            found = item.recipients, [at for at, _ in pairs], [server for _, server in pairs]
            self._replayed[item.room_id] = found
        return bisect_left(found[1], number)

    def _reached(self, server: str) -> int:
        cursor = self._cursors[lane_of(server)]
        return cursor.behind.get(server, cursor.number)
