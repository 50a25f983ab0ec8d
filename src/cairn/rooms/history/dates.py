"""Finding the event nearest to a time.

There is no index of `origin_server_ts`. Events arrive in nearly that order, so the search starts
where the room's own clock showed that time, and goes each way until it is well past it. Where
events arrived late, it steps over whole `spans` of them.
"""

from collections.abc import Callable

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.gaps.last_heard import compacted_until_ms
from cairn.rooms.history.spans import SPAN_SLOTS, Span, span_at
from cairn.rooms.model import START, Checkpoint, Cursor, Entry, Gap, Page
from cairn.rooms.room import Room
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import look_into

OVERSHOOT = 100
"""How many events on the far side of the time end a search."""
MAX_PAGES, MAX_STEPS = 200, 8192


class Nearest(msgspec.Struct, array_like=True):
    event_id: str | None = None
    origin_server_ts: int = 0
    gap: Gap | None = None
    """A gap that could hold a nearer event."""
    cut: Checkpoint | None = None
    """Set if compacted history could have held a nearer event."""


@operation("rooms.find_by_date")
def find_by_date(shard: Shard, room_id: str, user_id: str, ts: int, backwards: bool) -> Nearest:
    sight, _ = look_into(shard, room_id, Viewer(user_id))
    nearest = nearest_event(sight.room, ts, backwards, sight.sees)
    nearest.cut = sight.checkpoint(nearest.cut)
    return nearest


def nearest_event(room: Room, ts: int, backwards: bool, sees: Callable[[Entry], bool]) -> Nearest:
    """Of events with one timestamp, the last if looking backwards and else the first."""
    search, nearest = _Search(room, ts), Nearest()
    start = room.cursor_at_time(min(ts, 2**41))
    search.walk(start, backwards=True)
    search.walk(start, backwards=False)
    if best := search.closest(backwards, sees):
        nearest.event_id, nearest.origin_server_ts = best.event.event_id, _order(best)[0]
    earlier, later = (search.closest(side, lambda _: True) for side in (True, False))
    gaps = room.order.gaps(
        max(earlier.after if earlier else START, room.cut), later.after if later else room.end, 1
    )
    nearest.gap = next(iter(gaps), None)
    if last := room.checkpoint:
        until_ms = compacted_until_ms(room, last)
        if backwards:
            is_reached = earlier is None or _order(earlier)[0] < min(ts, until_ms)
        else:
            is_reached = earlier is None or ts <= until_ms
        nearest.cut = last if is_reached else None
    return nearest


class _Search:
    def __init__(self, room: Room, ts: int) -> None:
        self._room = room
        self._ts = ts
        self._entries: list[Entry] = []
        self._unread: list[Span] = []
        """Each lies wholly to one side of the time."""
        self._pages_left = MAX_PAGES

    def walk(self, start: Cursor, backwards: bool) -> None:
        room, ts, passed = self._room, self._ts, 0
        self._pages_left = MAX_PAGES
        for _ in range(MAX_STEPS):
            span = span_at(room, start, backwards)
            if span and span.start >= room.cut and not span.least_ts <= ts <= span.greatest_ts:
                self._unread.append(span)
                passed += span.size * ((span.least_ts < ts) == backwards)
                start = span.start if backwards else span.end
            else:
                page = self._read(start, OVERSHOOT, backwards)
                passed += sum((_order(entry)[0] < ts) == backwards for entry in page.entries)
                if page.next is None or not self._pages_left:
                    return
                start = page.next
            if passed >= OVERSHOOT:
                return
            room.shard.pause()

    def closest(self, backwards: bool, sees: Callable[[Entry], bool]) -> Entry | None:
        """Reads a span only if it could hold something closer than is known."""
        sign, ts = -1 if backwards else 1, self._ts

        def distance(span: Span) -> int:
            return sign * ((span.greatest_ts if backwards else span.least_ts) - ts)

        def best_of(entries: list[Entry]) -> Entry | None:
            on_side = [entry for entry in entries if sign * (_order(entry)[0] - ts) >= 0]
            return next(filter(sees, sorted(on_side, key=_order, reverse=backwards)), None)

        best = best_of(self._entries)
        spans = sorted((span for span in self._unread if distance(span) > 0), key=distance)
        for span in spans[:MAX_PAGES]:
            if best is not None and distance(span) > sign * (_order(best)[0] - ts):
                break
            self._unread.remove(span)
            entries = self._read(span.start, SPAN_SLOTS, False, span.end).entries
            best = best_of([best, *entries] if best else entries)
            self._room.shard.pause()
        return best

    def _read(self, start: Cursor, limit: int, backwards: bool, stop: Cursor | None = None) -> Page:
        page = self._room.timeline(start, limit, backwards=backwards, stop=stop)
        self._entries += page.entries
        self._pages_left -= 1
        return page


def _order(entry: Entry) -> tuple[int, Cursor]:
    return entry.event.origin_server_ts, entry.after
