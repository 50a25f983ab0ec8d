"""Events that were acknowledged but cannot be judged yet. They stay until they can be, or expire.

Each room has a tray for each origin, and `quotas` bounds what an origin may hold. What the events
lack is kept in the room's `Backlog`, which a new owner rebuilds from the trays. `releasing` judges
them, and `fetch_requests` has the rest fetched. A tray also has what waits `unsaved`.
"""

import asyncio
import heapq
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

import msgspec

from cairn.cluster.budget.reservations import (
    charge,
    held,
    most_for_one,
    release,
    unused,
)
from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.budget_classes import INBOX, BudgetClass
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import (
    Table,
    key_of,
    parts_of,
)
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.events import Event
from cairn.rooms.inbox import rows, unsaved
from cairn.rooms.inbox.backlog import Backlog, Hole, Waiter
from cairn.rooms.inbox.news import News
from cairn.rooms.inbox.quotas import class_for, has_space, is_quota_full, most_for_origin
from cairn.rooms.inbox.rows import EVENTS, LEADS_TO, TRAY_BYTES, UNVERIFIED, event_key
from cairn.rooms.inbox.shortages import Shortages
from cairn.rooms.inbox.unsaved import Unsaved
from cairn.rooms.model import Received, StateVersion, Verdict
from cairn.runtime import clock
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

SMALL_TRAY_BYTES = 128 << 10
"""A tray this small may add links to a backlog that others have filled."""
ROW_BYTES = 700
"""About what a row takes besides the JSON of its event."""
MAX_LINKS = 500_000
"""From a room's waiters to what they lack. Each takes about 600 bytes of memory."""
FREE_LEADS = 10
"""A waiter's row in `LEADS_TO` has room for these, however full its origin's share is."""
REFUSED = MemoryClass("refused events", 8 * MIB)
AT_HAND = MemoryClass("events in inboxes", 16 * MIB)
"""In a busy room most events wait here for a moment, behind some parent that is being fetched."""
HEARD_EVERY_S = 30.0
OVERDRAFT = 0.25
"""Of an origin's share."""
LEADS_OVERDRAFT = 0.05
"""More of it, for further leads. They come when a walk has found the share full."""

DEAD_END = "This server's share is full of events whose parents it does not give"
NO_ORIGIN = ""
"""Stands for a room's left-out events, where a tray's origin is expected."""


@dataclass(slots=True)
class _Tray:
    key: bytes
    size: int = 0
    heard_at: float | None = None
    grown_at: float = 0.0
    unsaved: dict[tuple[int, str], Unsaved] = field(default_factory=dict)
    """By depth and ID. They are not in `size`."""


def no_space() -> MatrixError:
    return retry_later("Too many of this server's events await their parents or keys", 5000)


class Inbox:
    def __init__(self, shard: Shard) -> None:
        self.backlogs: dict[str, Backlog] = {}
        """There is one for just as long as the room has a tray."""
        self.refused: Cache[str, bool] = Cache(REFUSED)
        """Events that left the inbox without being stored, and whether that is final. If it is not,
        they are worth fetching again once a member builds on them."""
        self.passed_over: Cache[tuple[str, str], tuple[StateVersion, bool]] = Cache(REFUSED)
        """By room and ID, refused events that were not stored: the state after each, and whether
        all its ancestors were known."""
        self._dropped: Cache[tuple[str, str], Hole] = Cache(REFUSED, lambda *_: 300)
        self._shortages = Shortages()
        self.has_news = asyncio.Event()
        self._news = News()
        self._at_hand: Cache[tuple[str, str, int, str], tuple[Event, bytes, bytes]] = Cache(AT_HAND)
        """Each with its key and its row."""
        self._shard = shard
        self._trays: dict[str, dict[str, _Tray]] = {}
        for key, size in TRAY_BYTES.under(shard):
            room_id, origin = parts_of(key, str, str)
            self._tray(room_id, origin).size = size
            self.ask_to_sort(room_id)
            self.ask_to_verify(room_id, origin)

    def origins(self, room_id: str) -> list[str]:
        return list(self._trays.get(room_id, ()))

    def is_open(self, hole: Hole) -> bool:
        backlog = self.backlogs.get(hole.room_id)
        return backlog is not None and backlog.holes.get(hole.event_id) is hole

    def dropped_behind(self, room_id: str, event_id: str) -> Hole | None:
        """For a shown message that gave up its space. It is not taken back while that is open."""
        hole = self._dropped.get((room_id, event_id)) if self._dropped.used_bytes else None
        return hole if hole is not None and self.is_open(hole) else None

    def has_space(self, room_id: str, origin: str, size: int = 0, share: float = 1.0) -> bool:
        """Within that share of the origin's quota. It may suspend."""
        if self._has_too_many_links(room_id, origin, share):
            return False
        claim = self._claim(room_id, origin, size, share)
        return has_space(self._shard, *claim) or self._has_overdraft(room_id, origin, size, share)

    def is_full(self, room_id: str, origin: str, size: int, share: float) -> bool:
        """After `has_space` has failed: whether space is short, and not only a loan of it late."""
        if self._has_too_many_links(room_id, origin, share):
            return True
        return is_quota_full(self._shard, *self._claim(room_id, origin, size, share))

    def refusal(
        self, room_id: str, origin: str, size: int, event: Event | None = None
    ) -> str | None:
        """None if there is space. Otherwise a 429 for the request, or an error for the event if
        waiting will not help. Without `event`, its parents are unknown. Pauses.
        """
        is_dead_end = False
        if not (fits := self.has_space(room_id, origin, size)) and self._stuck_rooms(origin):
            if self.is_full(room_id, origin, size, 1.0):
                for stuck_id in self._stuck_rooms(origin):
                    self._drop_shown(stuck_id)
                fits = self.has_space(room_id, origin, size)
            if not fits and self.is_full(room_id, origin, size, 1.0):
                is_dead_end = room_id in self._dead_bytes(origin)
        if is_dead_end:
            needs = [*event.prev_events, *event.auth_events] if event else []
            hole = self._shortages.denied_ancestor(self.backlogs[room_id], origin, needs)
            if event and hole and self._is_filled_by_own_dead_ends(room_id, origin):
                self._shortages.note_turned_away(event.event_id, hole)
                return DEAD_END
            # Its parents may well be given. Half of the overdraft is left for other rooms.
            fits = hole is None and self._may_overdraw(room_id, origin, size, 0.5)
        if fits:
            return None
        raise no_space()

    def may_wait_unsaved(self, room_id: str, origin: str, size: int) -> bool:
        """After `refusal` has raised. Not if the origin has itself filled half of its share.

        Nor while the lender is away, as each further event would wait for it again.
        """
        claim = self._shard, class_for(self._shard, room_id, origin)
        is_light = held(*claim, origin) <= most_for_origin(*claim) / 2
        return is_light and self.is_full(room_id, origin, size, 1.0)

    def add_unsaved(self, origin: str, event: Event, lacks: list[str]) -> Unsaved | None:
        """None if the origin has too many such events."""
        room_id, place = event.room_id, (event.depth, event.event_id)
        if waiting := self._unsaved(room_id, origin).get(place):
            waiting.note_repeated()
            return waiting
        if (reservation := unsaved.reserve(origin, event)) is None:
            return None
        discard = partial(self.discard, room_id, origin, *place)
        waiting = Unsaved(event, reservation, self._shard.tasks, discard)
        self._tray(room_id, origin).unsaved[place] = waiting
        backlog = self.backlogs[room_id]
        backlog.note(backlog.add(event.event_id, origin, event.depth), lacks, origin)
        return waiting

    def is_saved(self, origin: str, event: Event) -> bool:
        key = event_key(event.room_id, origin, event.depth, event.event_id)
        return EVENTS.get(self._shard, key) is not None

    def make_space_for_ancestor(self, room_id: str, origin: str, size: int) -> bool:
        """The oldest events of a gap may overdraw a share that their descendants fill. Pauses."""
        budget_class = class_for(self._shard, room_id, origin)
        if budget_class is INBOX:
            size -= int(most_for_one(self._shard, INBOX) * OVERDRAFT)
        claim = budget_class, origin, size + ROW_BYTES

        def fits() -> bool:
            is_tangled = self._has_too_many_links(room_id, origin, 1 + OVERDRAFT)
            return not is_tangled and has_space(self._shard, *claim)

        if fits():
            return True
        for stuck_id in self._stuck_rooms(origin):
            self._drop_shown(stuck_id)
        return fits()

    def add(self, origin: str, event: Event, current: StateVersion = 0) -> Waiter:
        """The caller must go on to note what it lacks, or else to judge it."""
        self.store(origin, event, current)
        return self.backlogs[event.room_id].add(event.event_id, origin, event.depth)

    def store(self, origin: str, event: Event, current: StateVersion = 0) -> None:
        """Leaves it out of the backlog, so the caller must go on to have it sorted."""
        key = event_key(*(place := (event.room_id, origin, event.depth, event.event_id)))
        if EVENTS.get(self._shard, key) is None:
            contents = msgspec.msgpack.encode(event)
            row = self._put(EVENTS, key, event.room_id, origin, contents, current)
            self._resize(event.room_id, origin, len(event.json))
            self._release_unsaved(*place)
            self._at_hand.put(place, (event, key, row), 1200 + 3 * len(event.json))
            waiter = self.backlogs[event.room_id].waiters.get(event.event_id)
            if waiter and waiter.leads_to:
                self._store_descent(event.room_id, origin, event.depth, waiter)

    def note_descent(self, hole: Hole, event_id: str) -> None:
        """A walk back from the hole has reached this event. That is kept while the event waits."""
        backlog = self.backlogs.get(hole.room_id)
        if backlog is None or (waiter := backlog.waiters.get(event_id)) is None:
            return
        if hole.event_id not in waiter.leads_to and self._has_room_for_lead(hole.room_id, waiter):
            backlog.note_descent(waiter, hole.event_id)
            for origin, depth in waiter.copies:
                self._store_descent(hole.room_id, origin, depth, waiter)

    def recall_descent(self, room_id: str, origin: str, depth: int, waiter: Waiter) -> None:
        row = LEADS_TO.get(self._shard, event_key(room_id, origin, depth, waiter.event_id))
        for heir_id in rows.ids_in(row) if row else ():
            self.backlogs[room_id].note_descent(waiter, heir_id)

    def ask_to_sort(self, room_id: str) -> None:
        if room_id in self._trays:
            self._tell().unsorted.add(room_id)

    def get(self, room_id: str, origin: str, depth: int, event_id: str) -> Event | None:
        place = room_id, origin, depth, event_id
        if at_hand := self._at_hand.get(place):
            return at_hand[0]
        if waiting := self._unsaved(room_id, origin).get((depth, event_id)):
            return waiting.event
        row = EVENTS.get(self._shard, event_key(*place))
        return None if row is None else rows.event_in(row)

    def state_at_receipt(self, room_id: str, waiter: Waiter, body: Event | None) -> StateVersion:
        """What was current when it began to wait, or 0 if that is unknown.

        Where senders choose IDs, copies can differ. Only those with that `body` count then.
        """
        for origin, depth in list(waiter.copies):
            if body is not None:
                copy = self.get(room_id, origin, depth, waiter.event_id)
                if copy is None or copy.json != body.json:
                    continue
            at_hand = self._at_hand.get(place := (room_id, origin, depth, waiter.event_id))
            row = at_hand[2] if at_hand else EVENTS.get(self._shard, event_key(*place))
            if row and (state := rows.state_in(row)):
                return state
        return 0

    def events(self, room_id: str, origin: str) -> Iterator[Event]:
        """By depth. One may have been removed since its page was read."""
        saved = (
            rows.event_in(row) for _, row in EVENTS.under(self._shard, key_of(room_id, origin))
        )
        others = [each.event for _, each in sorted(self._unsaved(room_id, origin).items())]
        return heapq.merge(saved, others, key=attrgetter("depth"))

    def delete(self, room_id: str, origin: str, depth: int, event_id: str) -> None:
        if self._release_unsaved(room_id, origin, depth, event_id):
            return
        if at_hand := self._at_hand.pop((room_id, origin, depth, event_id)):
            event, key, row = at_hand
        elif stored := EVENTS.get(self._shard, key := event_key(room_id, origin, depth, event_id)):
            event, row = rows.event_in(stored), stored
        else:
            return
        self._remove(EVENTS, key, row, origin)
        self._forget_descent(key, origin)
        self._resize(room_id, origin, -len(event.json))

    def discard(self, room_id: str, origin: str, depth: int, event_id: str) -> None:
        """One copy leaves with no verdict."""
        if (backlog := self.backlogs.get(room_id)) is not None:
            backlog.drop(event_id, origin, depth)
        self.delete(room_id, origin, depth, event_id)

    def settle(self, room_id: str, event_id: str) -> list[Waiter]:
        """An event has its verdict, and leaves if it was here. Gives the waiters now ready."""
        if (backlog := self.backlogs.get(room_id)) is None:
            return []
        if (waiter := backlog.waiters.get(event_id)) is not None:
            for origin, depth in waiter.copies:
                self.delete(room_id, origin, depth, event_id)
            backlog.remove(waiter)
        return backlog.fill(event_id)

    def note_verdict(self, event_id: str, outcome: Received) -> None:
        if not outcome.number:
            is_state = outcome.verdict is Verdict.SOFT_FAILED and outcome.state_after is None
            self.refused[event_id] = not is_state

    def add_unverified(self, room_id: str, origin: str, event_id: str, json: bytes) -> None:
        if UNVERIFIED.get(self._shard, key := key_of(room_id, origin, event_id)) is None:
            self._put(UNVERIFIED, key, room_id, origin, msgspec.msgpack.encode(json))
            self._resize(room_id, origin, len(json))
        self.ask_to_verify(room_id, origin)

    def unverified(self, room_id: str, origin: str, after: str = "") -> Iterator[tuple[str, bytes]]:
        stem = key_of(room_id, origin)
        for key, row in UNVERIFIED.under(self._shard, stem, stem + key_of(after + "\0")):
            yield parts_of(key[len(stem) :], str)[0], rows.json_in(row)

    def ask_to_verify(self, room_id: str, origin: str) -> None:
        self._tell().unverified.add((room_id, origin))

    def ask_about_merges(self, room_id: str) -> None:
        self._tell().doubted.add(room_id)

    def remove_unverified(self, room_id: str, origin: str, event_id: str) -> None:
        if row := UNVERIFIED.get(self._shard, key := key_of(room_id, origin, event_id)):
            self._remove(UNVERIFIED, key, row, origin)
            self._resize(room_id, origin, -len(rows.json_in(row)))

    def rooms_of(self, origin: str) -> list[str]:
        return [room_id for room_id, trays in self._trays.items() if origin in trays]

    def stamped(self, table: Table, key: bytes, room_id: str, origin: str) -> bytes | None:
        """A row from format 3 is given its stamp now."""
        row = table.get(self._shard, key)
        if row is None or rows.class_of(row):
            return row
        return self._put(table, key, room_id, origin, row)

    def note_heard(self, room_id: str, origin: str) -> None:
        tray, now = self._tray(room_id, origin), clock.monotonic_s()
        if tray.heard_at is None or now > tray.heard_at + HEARD_EVERY_S:
            tray.heard_at = now
            self._tell().heard.add((room_id, origin))

    def take_news(self) -> News:
        self.has_news.clear()
        news, self._news = self._news, News()
        return news

    def _unsaved(self, room_id: str, origin: str) -> dict[tuple[int, str], Unsaved]:
        tray = self._trays.get(room_id, {}).get(origin)
        return tray.unsaved if tray else {}

    def _release_unsaved(self, room_id: str, origin: str, depth: int, event_id: str) -> bool:
        if waiting := self._unsaved(room_id, origin).pop((depth, event_id), None):
            waiting.release()
            self._close_if_empty(room_id, origin)
        return waiting is not None

    def _has_room_for_lead(self, room_id: str, waiter: Waiter) -> bool:
        def is_within_overdraft(origin: str) -> bool:
            claim = self._shard, class_for(self._shard, room_id, origin)
            most = most_for_one(*claim) * (1 + OVERDRAFT + LEADS_OVERDRAFT)
            return held(*claim, origin) < most and -unused(*claim) < most - most_for_one(*claim)

        is_free = len(waiter.leads_to) < FREE_LEADS
        return is_free or all(is_within_overdraft(origin) for origin, _ in waiter.copies)

    def _store_descent(self, room_id: str, origin: str, depth: int, waiter: Waiter) -> None:
        if (depth, waiter.event_id) in self._unsaved(room_id, origin):
            return
        self._forget_descent(key := event_key(room_id, origin, depth, waiter.event_id), origin)
        self._put(LEADS_TO, key, room_id, origin, msgspec.msgpack.encode(waiter.leads_to))

    def _forget_descent(self, key: bytes, origin: str) -> None:
        if row := LEADS_TO.get(self._shard, key):
            self._remove(LEADS_TO, key, row, origin)

    def _stuck_rooms(self, origin: str) -> list[str]:
        return [room_id for room_id in self.rooms_of(origin) if self.backlogs[room_id].overdue()]

    def _drop_shown(self, room_id: str) -> None:
        """The room has their bodies. One stays behind each hole, so that it is still pursued."""
        if (backlog := self.backlogs.get(room_id)) is None:
            return
        for waiter, hole in reversed(list(backlog.shown.items())):
            if self.is_open(hole) and backlog.children[hole.event_id][0] is not waiter:
                self._dropped[room_id, waiter.event_id] = hole
                for origin, depth in list(waiter.copies):
                    self.discard(room_id, origin, depth, waiter.event_id)
            self._shard.pause()

    def _dead_bytes(self, origin: str) -> dict[str, int]:
        """By room, what it has here that cannot be shown, and waits for something it has denied."""
        return {
            room_id: tray.size
            for room_id in self._stuck_rooms(origin)
            if (tray := self._trays[room_id][origin]).grown_at < self.backlogs[room_id].offered_at
            and self.backlogs[room_id].is_dead_end_for(origin)
            and not self.backlogs[room_id].hold.may_yet_show(origin)
        }

    def _is_filled_by_own_dead_ends(self, room_id: str, origin: str) -> bool:
        """Half is enough, since loans to other shards keep an origin from ever having it all."""
        waiting = sum(trays[origin].size for trays in self._trays.values() if origin in trays)
        dead_share = sum(self._dead_bytes(origin).values()) / max(1, waiting)
        claim = self._shard, class_for(self._shard, room_id, origin)
        return dead_share * held(*claim, origin) > most_for_origin(*claim) / 2

    def _has_overdraft(self, room_id: str, origin: str, size: int, share: float) -> bool:
        """So that its other rooms can still wait for a parent, while dead ends fill its share."""
        is_other_room = room_id not in self._dead_bytes(origin)
        return is_other_room and self._may_overdraw(room_id, origin, size, share)

    def _may_overdraw(self, room_id: str, origin: str, size: int, share: float) -> bool:
        dead = self._dead_bytes(origin)
        if not dead or class_for(self._shard, room_id, origin) is not INBOX:
            return False
        if self._has_too_many_links(room_id, origin, share):
            return False
        allowed = min(sum(dead.values()), int(most_for_one(self._shard, INBOX) * OVERDRAFT * share))
        return has_space(self._shard, INBOX, origin, size + ROW_BYTES - allowed)

    def _has_too_many_links(self, room_id: str, origin: str, share: float) -> bool:
        tray = self._trays.get(room_id, {}).get(origin)
        is_large = tray is not None and tray.size >= SMALL_TRAY_BYTES
        return is_large and self.backlogs[room_id].links >= MAX_LINKS * share

    def _claim(
        self, room_id: str, origin: str, size: int, share: float
    ) -> tuple[BudgetClass, str, int]:
        budget_class = class_for(self._shard, room_id, origin)
        spare = int(held(self._shard, budget_class, origin) * (1 / share - 1))
        return budget_class, origin, size + spare + ROW_BYTES

    def _tell(self) -> News:
        self.has_news.set()
        return self._news

    def _tray(self, room_id: str, origin: str) -> _Tray:
        if (trays := self._trays.get(room_id)) is None:
            trays = self._trays[room_id] = {}
            self.backlogs[room_id] = Backlog(
                room_id,
                lambda hole: self._tell().due.setdefault(hole),
                lambda: self._tell().stuck.add(room_id),
            )
        return trays.get(origin) or trays.setdefault(origin, _Tray(key_of(room_id, origin)))

    def _put(
        self,
        table: Table,
        key: bytes,
        room_id: str,
        origin: str,
        contents: bytes,
        current: StateVersion = 0,
    ) -> bytes:
        budget_class = class_for(self._shard, room_id, origin)
        row = rows.stamped(budget_class, stamp_ms(self._shard), current, contents)
        charge(self._shard, budget_class, origin, len(key) + len(row))
        table.put(self._shard, key, row)
        return row

    def _remove(self, table: Table, key: bytes, row: bytes, origin: str) -> None:
        table.delete(self._shard, key)
        if (budget_class := rows.class_of(row)) is not None:
            release(self._shard, budget_class, origin, len(key) + len(row))

    def _resize(self, room_id: str, origin: str, change: int) -> None:
        tray = self._tray(room_id, origin)
        tray.size += change
        if change > 0:
            tray.grown_at = clock.monotonic_s()
        if tray.size:
            TRAY_BYTES.table.put(self._shard, tray.key, msgspec.msgpack.encode(tray.size))
            return
        TRAY_BYTES.table.delete(self._shard, tray.key)
        self._close_if_empty(room_id, origin)

    def _close_if_empty(self, room_id: str, origin: str) -> None:
        if (tray := self._trays[room_id][origin]).size or tray.unsaved:
            return
        del self._trays[room_id][origin]
        if not self._trays[room_id]:
            del self._trays[room_id], self.backlogs[room_id]
