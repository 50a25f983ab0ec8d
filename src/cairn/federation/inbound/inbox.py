"""Events that were acknowledged but cannot be judged yet. They stay until they can be.

Each room has a tray for each origin, with a quota of its own. What the events lack is kept in the
room's `Backlog`, which a new owner rebuilds from the trays. `releasing` judges them, and `errands`
has the rest fetched.
"""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, key_of_texts, parts_of
from cairn.federation.inbound.backlog import Backlog, Hole, Waiter
from cairn.protocol.errors import retry_later
from cairn.protocol.events import Event
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

SMALL_TRAY_BYTES, SMALLEST_QUOTA, LARGEST_QUOTA = 128 << 10, 4 << 20, 256 << 20
QUOTAS_PER_SHARD = 4
MAX_LINKS = 500_000
"""From a room's waiters to what they lack. Each takes about 600 bytes of memory."""
REFUSED = MemoryClass("refused events", 8 * MIB)
AT_HAND = MemoryClass("events in inboxes", 16 * MIB)
"""In a busy room most events wait here for a moment, behind some parent that is being fetched."""
HEARD_EVERY_S = 30.0

_UNTIL_JUDGED = Retention(Keep.QUEUE, "Until judged. Senders wait while their tray is full.")
EVENTS = Records(150, "inbox", Event, _UNTIL_JUDGED)
UNVERIFIED = Records(151, "inbox, awaiting keys", bytes, _UNTIL_JUDGED)
TRAY_BYTES = Records(152, "inbox trays", int, _UNTIL_JUDGED)


@dataclass(slots=True)
class _Tray:
    key: bytes
    size: int = 0
    heard_at: float | None = None


@dataclass(slots=True)
class News:
    """What has happened since `errands` last looked. Pairs are a room and an origin."""

    due: dict[Hole, None] = field(default_factory=dict)
    heard: set[tuple[str, str]] = field(default_factory=set)
    """The origin is alive, and has events waiting."""
    unverified: set[tuple[str, str]] = field(default_factory=set)
    unsorted: set[str] = field(default_factory=set)
    """Rooms whose trays may have events that their backlogs lack."""


def _key(room_id: str, origin: str, depth: int, event_id: str) -> bytes:
    return key_of_texts(room_id, origin) + depth.to_bytes(8) + key_of_texts(event_id)


class Inbox:
    def __init__(self, shard: Shard) -> None:
        self.backlogs: dict[str, Backlog] = {}
        """There is one for just as long as the room has a tray."""
        self.refused: Cache[str, bool] = Cache(REFUSED)
        """Events that left the inbox without being stored. Fetching them again is no use."""
        self.has_news = asyncio.Event()
        self._news = News()
        self._at_hand: Cache[tuple[str, str, int, str], tuple[Event, bytes]] = Cache(AT_HAND)
        """Each with its key."""
        self._shard = shard
        self._trays: dict[str, dict[str, _Tray]] = {}
        self._size = 0
        for key, size in TRAY_BYTES.under(shard):
            room_id, origin = parts_of(key, str, str)
            self._tray(room_id, origin).size = size
            self._size += size
            self.ask_to_sort(room_id)
            self.ask_to_verify(room_id, origin)

    def origins(self, room_id: str) -> list[str]:
        return list(self._trays.get(room_id, ()))

    def has_space(self, room_id: str, origin: str, share: float = 1.0) -> bool:
        tray = self._trays.get(room_id, {}).get(origin)
        if tray is None or tray.size < SMALL_TRAY_BYTES:
            return True
        quota = min(max(self._shard.host.budget_bytes // 100, SMALLEST_QUOTA), LARGEST_QUOTA)
        return (
            tray.size < quota * share
            and self._size < quota * QUOTAS_PER_SHARD
            and self.backlogs[room_id].links < MAX_LINKS * share
        )

    def require_space(self, room_id: str, origin: str) -> None:
        if not self.has_space(room_id, origin):
            raise retry_later("Too many of this server's events await their parents", 5000)

    def add(self, origin: str, event: Event) -> Waiter:
        """The caller must go on to note what it lacks, or else to judge it."""
        self.store(origin, event)
        return self.backlogs[event.room_id].add(event.event_id, origin, event.depth)

    def store(self, origin: str, event: Event) -> None:
        """Leaves it out of the backlog, so the caller must go on to have it sorted."""
        key = _key(*(place := (event.room_id, origin, event.depth, event.event_id)))
        if EVENTS.table.get(self._shard, key) is None:
            EVENTS.table.put(self._shard, key, msgspec.msgpack.encode(event))
            self._resize(event.room_id, origin, len(event.json))
            self._at_hand.put(place, (event, key), 1200 + 2 * len(event.json))

    def ask_to_sort(self, room_id: str) -> None:
        if room_id in self._trays:
            self._tell().unsorted.add(room_id)

    def get(self, room_id: str, origin: str, depth: int, event_id: str) -> Event | None:
        place = room_id, origin, depth, event_id
        return held[0] if (held := self._at_hand.get(place)) else EVENTS.get(self._shard, *place)

    def events(self, room_id: str, origin: str) -> Iterator[Event]:
        """By depth. One may have been removed since its page was read."""
        return (event for _, event in EVENTS.under(self._shard, room_id, origin))

    def delete(self, room_id: str, origin: str, depth: int, event_id: str) -> None:
        place = room_id, origin, depth, event_id
        held = self._at_hand.pop(place)
        if (event := held[0] if held else self.get(*place)) is not None:
            EVENTS.table.delete(self._shard, held[1] if held else _key(*place))
            self._resize(room_id, origin, -len(event.json))

    def settle(self, room_id: str, event_id: str) -> list[Waiter]:
        """An event has its verdict, and leaves if it was here. Gives the waiters now ready."""
        if (backlog := self.backlogs.get(room_id)) is None:
            return []
        if (waiter := backlog.waiters.get(event_id)) is not None:
            for origin, depth in waiter.copies:
                self.delete(room_id, origin, depth, event_id)
            backlog.remove(waiter)
        return backlog.fill(event_id)

    def add_unverified(self, room_id: str, origin: str, event_id: str, json: bytes) -> None:
        if UNVERIFIED.get(self._shard, room_id, origin, event_id) is None:
            UNVERIFIED.put(self._shard, room_id, origin, event_id, value=json)
            self._resize(room_id, origin, len(json))
        self.ask_to_verify(room_id, origin)

    def ask_to_verify(self, room_id: str, origin: str) -> None:
        self._tell().unverified.add((room_id, origin))

    def remove_unverified(self, room_id: str, origin: str, event_id: str) -> None:
        if (json := UNVERIFIED.get(self._shard, room_id, origin, event_id)) is not None:
            UNVERIFIED.delete(self._shard, room_id, origin, event_id)
            self._resize(room_id, origin, -len(json))

    def note_heard(self, room_id: str, origin: str) -> None:
        tray, now = self._tray(room_id, origin), time.monotonic()
        if tray.heard_at is None or now > tray.heard_at + HEARD_EVERY_S:
            tray.heard_at = now
            self._tell().heard.add((room_id, origin))

    def take_news(self) -> News:
        self.has_news.clear()
        news, self._news = self._news, News()
        return news

    def _tell(self) -> News:
        self.has_news.set()
        return self._news

    def _tray(self, room_id: str, origin: str) -> _Tray:
        if (trays := self._trays.get(room_id)) is None:
            trays = self._trays[room_id] = {}
            self.backlogs[room_id] = Backlog(room_id, lambda h: self._tell().due.setdefault(h))
        return trays.get(origin) or trays.setdefault(origin, _Tray(key_of(room_id, origin)))

    def _resize(self, room_id: str, origin: str, change: int) -> None:
        tray = self._tray(room_id, origin)
        tray.size += change
        self._size += change
        if tray.size:
            TRAY_BYTES.table.put(self._shard, tray.key, msgspec.msgpack.encode(tray.size))
            return
        TRAY_BYTES.table.delete(self._shard, tray.key)
        del self._trays[room_id][origin]
        if not self._trays[room_id]:
            del self._trays[room_id], self.backlogs[room_id]
