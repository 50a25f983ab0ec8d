"""Finding the event nearest to a time.

There is no index of `origin_server_ts`. Events arrive in nearly that order, so the search starts
where the room's own clock showed that time, and goes each way until it is well past it.
"""

from collections.abc import Callable

import msgspec

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.rooms.client.news import Viewer
from cairn.rooms.client.sight import look_into
from cairn.rooms.model import Checkpoint, Cursor, Entry, Gap
from cairn.rooms.room import Room

OVERSHOOT = 100
"""How many events on the far side of the time end a search."""
MAX_PAGES = 200


class Nearest(msgspec.Struct, array_like=True):
    event_id: str | None = None
    origin_server_ts: int = 0
    gap: Gap | None = None
    """A gap that could hold a nearer event."""
    cut: Checkpoint | None = None
    """Set if compacted history could have held a nearer event."""


@operation
def find_by_date(shard: Shard, room_id: str, user_id: str, ts: int, backwards: bool) -> Nearest:
    sight, _ = look_into(shard, room_id, Viewer(user_id))
    return nearest_event(sight.room, ts, backwards, sight.sees)


def nearest_event(room: Room, ts: int, backwards: bool, sees: Callable[[Entry], bool]) -> Nearest:
    """Of events with one timestamp, the last if looking backwards and else the first."""
    start, nearest = room.cursor_at_time(min(ts, 2**41)), Nearest()
    gaps: list[Gap] = []
    entries = _search(room, start, ts, True, gaps, nearest)[::-1]
    entries += _search(room, start, ts, False, gaps, nearest)
    earlier = [entry for entry in entries if entry.event.origin_server_ts <= ts]
    later = [entry for entry in entries if entry.event.origin_server_ts >= ts]
    ranked = sorted(earlier if backwards else later, key=_order, reverse=backwards)
    if best := next(filter(sees, ranked), None):
        nearest.event_id, nearest.origin_server_ts = best.event.event_id, _order(best)[0]
    low = max(earlier, key=_order).after if earlier else b""
    high = min(later, key=_order).after if later else room.end
    nearest.gap = next((gap for gap in gaps if low <= gap.cursor < high), None)
    if earlier:
        nearest.cut = None
    return nearest


def _search(
    room: Room, start: Cursor, ts: int, backwards: bool, gaps: list[Gap], nearest: Nearest
) -> list[Entry]:
    found: list[Entry] = []
    passed = 0
    for _ in range(MAX_PAGES):
        page = room.timeline(start, OVERSHOOT, backwards=backwards)
        found += page.entries
        gaps += page.gaps
        nearest.cut = nearest.cut or page.cut
        passed += sum((entry.event.origin_server_ts < ts) == backwards for entry in page.entries)
        if page.next is None or passed >= OVERSHOOT:
            break
        start = page.next
        room.shard.pause()
    return found


def _order(entry: Entry) -> tuple[int, Cursor]:
    return entry.event.origin_server_ts, entry.after
