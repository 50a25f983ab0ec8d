"""Events that were acknowledged but cannot be judged yet. They stay until they can be.

Each room has a tray for each origin, so one server's stuck events hold up nobody else's. A front
claims a tray, fetches what its events lack, and has it drained. A claim is only a hint held in
memory: two fronts at one tray waste requests and do no harm.
"""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass

import msgspec
from lru import LRU

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.cluster.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import retry_later
from cairn.protocol.events import Event

GRACE_S = 0.05
"""A missing parent is usually on its way from another server."""
SECOND_IN_LINE_S = 1.0
"""The grace for an event whose parent is in the inbox too, and so is being seen to."""
TRUSTED_S = 3.0
"""For this long, an event in one tray is not fetched for another. After that it may be stuck."""
MAX_WAITING_CHILDREN = 20
FIRST_REST_S, LONGEST_REST_S = 1.0, 6 * 3600.0
CLAIM_S = 10.0
IDLE_POLL_S = 5.0
MAX_AWAITED = 20_000
SMALL_TRAY_BYTES, SMALLEST_QUOTA, LARGEST_QUOTA = 128 << 10, 4 << 20, 256 << 20
QUOTAS_PER_SHARD = 4


class Held(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The key of an event in the inbox. Depth puts parents first, unless its sender lied."""

    room_id: str
    origin: str
    depth: int
    event_id: str


def held_as(origin: str, event: Event) -> Held:
    return Held(event.room_id, origin, event.depth, event.event_id)


_UNTIL_JUDGED = Retention(Keep.QUEUE, "Until judged. Senders wait while their tray is full.")
EVENTS = Records(150, "inbox", Event, _UNTIL_JUDGED)
UNVERIFIED = Records(151, "inbox, awaiting keys", bytes, _UNTIL_JUDGED)
TRAY_BYTES = Records(152, "inbox trays", int, _UNTIL_JUDGED)


@dataclass(slots=True)
class _Tray:
    size: int = 0
    due_at: float = 0.0
    claimed_until: float = 0.0
    rest_s: float = 0.0
    has_news: bool = False
    stuck_since: float | None = None
    is_in_line: bool = False
    """The last drain left only events whose parents are being seen to."""


class Inbox:
    def __init__(self, shard: Shard) -> None:
        self.awaited: LRU[str, list[Held]] = LRU(MAX_AWAITED)
        """Who waits for a parent. What this forgets is found by the next drain."""
        self._held_at: LRU[str, float] = LRU(MAX_AWAITED)
        self._shard = shard
        self._trays: dict[tuple[str, str], _Tray] = {
            parts_of(key, str, str): _Tray(size) for key, size in TRAY_BYTES.under(shard)
        }
        self._size = sum(tray.size for tray in self._trays.values())
        self._news: asyncio.Future[None] | None = None

    def has_space(self, room_id: str, origin: str, share: float = 1.0) -> bool:
        tray = self._trays.get((room_id, origin))
        if tray is None or tray.size < SMALL_TRAY_BYTES:
            return True
        quota = min(max(self._shard.host.budget_bytes // 100, SMALLEST_QUOTA), LARGEST_QUOTA)
        return tray.size < quota * share and self._size < quota * QUOTAS_PER_SHARD

    def require_space(self, room_id: str, origin: str) -> None:
        if not self.has_space(room_id, origin):
            raise retry_later("Too many of this server's events await their parents", 5000)

    def add(self, origin: str, event: Event) -> bool:
        """False if the tray has it already."""
        if self.get(held_as(origin, event)) is not None:
            return False
        EVENTS.put(self._shard, event.room_id, origin, event.depth, event.event_id, value=event)
        self._resize(event.room_id, origin, len(event.json))
        self._held_at.setdefault(event.event_id, time.monotonic())
        return True

    def is_seen_to(self, event_id: str) -> bool:
        """Whether the event has lately come into some tray, so that nobody need fetch it."""
        held_at = self._held_at.get(event_id)
        return held_at is not None and time.monotonic() < held_at + TRUSTED_S

    def note_waiting(self, held: Held, parents: list[str]) -> bool:
        """Remember what an event lacks. Whether all of that is being seen to."""
        for parent in parents:
            if held not in (children := self.awaited.get(parent) or []):
                self.awaited[parent] = [held, *children][:MAX_WAITING_CHILDREN]
        return bool(parents) and all(map(self.is_seen_to, parents))

    def note_drained(self, room_id: str, origin: str, is_in_line: bool) -> None:
        if tray := self._trays.get((room_id, origin)):
            tray.is_in_line = is_in_line

    def get(self, held: Held) -> Event | None:
        return EVENTS.get(self._shard, held.room_id, held.origin, held.depth, held.event_id)

    def remove(self, held: Held) -> None:
        if (event := self.get(held)) is not None:
            EVENTS.delete(self._shard, held.room_id, held.origin, held.depth, held.event_id)
            self._resize(held.room_id, held.origin, -len(event.json))
            self.note_judged(held.event_id)

    def note_judged(self, event_id: str) -> None:
        self._held_at.pop(event_id, None)

    def events(self, room_id: str, origin: str) -> Iterator[tuple[Held, Event]]:
        for _, event in EVENTS.under(self._shard, room_id, origin):
            yield held_as(origin, event), event

    def add_unverified(self, room_id: str, origin: str, event_id: str, json: bytes) -> None:
        if UNVERIFIED.get(self._shard, room_id, origin, event_id) is None:
            UNVERIFIED.put(self._shard, room_id, origin, event_id, value=json)
            self._resize(room_id, origin, len(json))

    def remove_unverified(self, room_id: str, origin: str, event_id: str) -> None:
        if (json := UNVERIFIED.get(self._shard, room_id, origin, event_id)) is not None:
            UNVERIFIED.delete(self._shard, room_id, origin, event_id)
            self._resize(room_id, origin, -len(json))

    def call_for_work(
        self, room_id: str, origin: str | None = None, grace_s: float = GRACE_S
    ) -> None:
        """Have a front look at a tray soon, or at all of a room's trays."""
        keys = [(room_id, origin)] if origin else [k for k in self._trays if k[0] == room_id]
        for tray in filter(None, map(self._trays.get, keys)):
            delay_s = FIRST_REST_S if tray.rest_s and origin else grace_s
            tray.due_at, tray.has_news = min(tray.due_at, time.monotonic() + delay_s), True
        self._announce()

    def claim(self, most: int) -> list[tuple[str, str, float]]:
        """Trays that are due, and for how long each has been stuck. Waits a while for one."""
        now = time.monotonic()
        due_times = [max(tray.due_at, tray.claimed_until) for tray in self._trays.values()]
        wait_s = min([IDLE_POLL_S, *(at - now for at in due_times)])
        if wait_s > 0:
            if self._news is None:
                self._news = asyncio.get_running_loop().create_future()
            # As the shard's task it ends when the shard moves, and the front asks the new owner.
            self._shard.wait(self._shard.tasks.spawn(asyncio.wait([self._news], timeout=wait_s)))
            # Waiting out the grace here makes one call of a burst, and none of most.
            self._shard.wait(asyncio.sleep(GRACE_S))
            now = time.monotonic()
        due = [k for k, t in self._trays.items() if max(t.due_at, t.claimed_until) <= now][:most]
        for key in due:
            self._trays[key].claimed_until, self._trays[key].has_news = now + CLAIM_S, False
        return [(*key, now - (self._trays[key].stuck_since or now)) for key in due]

    def renew(self, room_id: str, origin: str) -> None:
        if tray := self._trays.get((room_id, origin)):
            tray.claimed_until = time.monotonic() + CLAIM_S

    def release(self, room_id: str, origin: str, is_stuck: bool) -> None:
        if tray := self._trays.get((room_id, origin)):
            is_in_line, tray.is_in_line = tray.is_in_line, False
            is_stuck = is_stuck and not is_in_line
            longer_s = min(max(tray.rest_s * 2, FIRST_REST_S), LONGEST_REST_S)
            tray.rest_s = longer_s if is_stuck else 0.0
            tray.stuck_since = (tray.stuck_since or time.monotonic()) if is_stuck else None
            rest_s = min(tray.rest_s, FIRST_REST_S) if tray.has_news else tray.rest_s
            if is_in_line:
                rest_s = GRACE_S if tray.has_news else SECOND_IN_LINE_S
            tray.claimed_until, tray.due_at = 0.0, time.monotonic() + rest_s
            self._announce()

    def _announce(self) -> None:
        if self._news is not None:
            self._news.set_result(None)
            self._news = None

    def _resize(self, room_id: str, origin: str, change: int) -> None:
        tray = self._trays.get((room_id, origin))
        if tray is None:
            tray = self._trays[room_id, origin] = _Tray(due_at=time.monotonic() + SECOND_IN_LINE_S)
        tray.size += change
        self._size += change
        if tray.size:
            TRAY_BYTES.put(self._shard, room_id, origin, value=tray.size)
        else:
            TRAY_BYTES.delete(self._shard, room_id, origin)
            del self._trays[room_id, origin]


@operation
def claim_trays(shard: Shard, index: int, most: int) -> list[tuple[str, str, float]]:
    return shard.local(Inbox).claim(most)


@operation
def renew_claim(shard: Shard, room_id: str, origin: str) -> None:
    shard.local(Inbox).renew(room_id, origin)


@operation
def release_tray(shard: Shard, room_id: str, origin: str, is_stuck: bool) -> None:
    shard.local(Inbox).release(room_id, origin, is_stuck)
