"""Reading a room's past for one user: pages of the timeline, single events and their context."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from operator import itemgetter

import msgspec
from msgspec.structs import replace

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.rooms import pins
from cairn.rooms.history.cursors import cursor_from, cursor_token
from cairn.rooms.history.handed import Handed, note_handed
from cairn.rooms.history.page_cache import LEAF_SLOTS, Print, print_of, shared_page
from cairn.rooms.history.state_pages import Selection
from cairn.rooms.history.trails import Trail, stretch_suffix
from cairn.rooms.model import (
    START,
    Checkpoint,
    Compacted,
    Cursor,
    Entry,
    Found,
    Gap,
    Page,
    Unknown,
)
from cairn.rooms.past.past_states import PastState
from cairn.rooms.registry import open_room
from cairn.rooms.store.record import KEPT
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.rendering import StateEvent, render_member, with_room_id
from cairn.rooms.views.sight import Sight, look_into, visibility_at

MAX_SCANNED = 10_000
MAX_PAGE_BYTES = 8 << 20
MAX_CONTEXT_STATE = 10_000
FROM_LEVEL = 8
"""From it, a front streams a context's state that is too large for one answer."""
MAX_PAGES_AHEAD, ENOUGH_BYTES_AHEAD = 8, 1 << 20

Absent = Compacted | Unknown


class Chunk(msgspec.Struct, array_like=True):
    start: str
    events: list[bytes] = []
    end: str | None = None
    members: list[bytes] = []
    gap: Gap | None = None
    """Never-seen history that the chunk stops at, or with `crosses_gap` starts at."""
    crosses_gap: bool = False
    cut: Checkpoint | None = None
    """Set if the request reaches compacted history."""
    reached: str = ""
    """Where the walk stopped, even if there is no `end` to give."""
    first_ts: int = 0
    last_ts: int = 0


class PageAhead(msgspec.Struct, array_like=True):
    chunk: Chunk
    low: int
    high: int
    """Its events have positions from the one to the other."""

    def memory_bytes(self) -> int:
        return sum(len(event) + 50 for event in (*self.chunk.events, *self.chunk.members)) + 500


class Context(msgspec.Struct, array_like=True):
    event: bytes
    before: Chunk
    after: Chunk
    state: list[bytes]
    streamed: Selection | None = None
    """Replaces `state`. The front reads it, and applies the filter."""


class Walk(msgspec.Struct, array_like=True):
    start: str | None
    stop: str | None
    backwards: bool
    limit: int
    wanted: EventFilter
    crosses_gap: bool = False
    """Go on past a gap at the very start, because it could not be filled."""


@operation("rooms.read_messages")
def read_messages(shard: Shard, room_id: str, viewer: Viewer, walk: Walk) -> Chunk:
    sight, _ = look_into(shard, room_id, viewer)
    chunk, _ = _read(sight, walk, is_delivered=True)
    return chunk


@operation("rooms.read_pages_ahead")
def read_pages_ahead(shard: Shard, room_id: str, viewer: Viewer, walk: Walk) -> list[PageAhead]:
    """The next few pages of a walk back, which the viewer may never ask for.

    It stops before one that history could yet be put into, or moved out of.
    """
    pages: list[PageAhead] = []
    size = 0
    while len(pages) < MAX_PAGES_AHEAD and size < ENOUGH_BYTES_AHEAD:
        sight, _ = look_into(shard, room_id, viewer)
        chunk, entries = _read(sight, walk, is_delivered=False)
        if chunk.gap is not None or any(sight.room.order.may_move(e, e.number) for e in entries):
            break
        positions = _positions(sight, entries) or [0]
        pages.append(PageAhead(chunk, min(positions), max(positions)))
        if chunk.end is None:
            break
        size, walk = size + pages[-1].memory_bytes(), replace(walk, start=chunk.end)
    return pages


def _positions(sight: Sight, entries: list[Print]) -> list[int]:
    """An event that came late has that of its place, and that of its arrival."""
    late = (
        each.number for each in entries if each.cursor[:-1] != each.number.to_bytes(NUMBER_BYTES)
    )
    records = filter(None, map(sight.room.events.record, late))
    return [each.position for each in entries] + [record.position for record in records]


def _read(sight: Sight, walk: Walk, is_delivered: bool) -> tuple[Chunk, list[Print]]:
    room, end = sight.room, _end_for(sight)
    if walk.start is None:
        start = end if walk.backwards else START
    else:
        start = min(cursor_from(room, walk.start, is_older_end=not walk.backwards), end)
    stop = None if walk.stop is None else cursor_from(room, walk.stop, is_older_end=walk.backwards)
    if walk.backwards:
        return _walk_back(sight, start, stop, walk, is_delivered)
    return _walk(sight, start, end if stop is None else min(stop, end), walk)


@operation("rooms.read_event")
def read_event(shard: Shard, room_id: str, viewer: Viewer, event_id: str) -> bytes | Absent:
    """What may not be seen is as unknown as what never was."""
    if (room := open_room(shard, room_id)) is None:
        return Unknown()
    sight = Sight(room, viewer)
    found = find_visible(sight, event_id)
    if not isinstance(found, Entry):
        return found
    return sight.render(found)


@operation("rooms.read_context")
def read_context(
    shard: Shard, room_id: str, viewer: Viewer, event_id: str, limit: int, wanted: EventFilter
) -> tuple[Context | None, Absent | None]:
    sight, readable = look_into(shard, room_id, viewer)
    events_only = replace(wanted, lazy_load_members=False)
    back = Walk(None, None, True, limit // 2, events_only)
    forth = Walk(None, None, False, limit - back.limit, events_only)
    while True:
        moves, entry = sight.room.head.moves, find_visible(sight, event_id)
        if not isinstance(entry, Entry):
            return None, entry
        if entry.cursor is None:
            nothing = Chunk(cursor_token(START), reached=cursor_token(START))
            return Context(sight.render(entry), nothing, nothing, []), None
        before, earlier = _walk(sight, entry.cursor, None, back)
        after, later = _walk(sight, entry.after, _end_for(sight), forth)
        if moves == sight.room.head.moves:
            break
    if after.cut is not None:  # The event lies behind the cut, which has just one notice.
        before.cut = None
    if before.end is not None:
        before.end += stretch_suffix(moves, cursor_from(sight.room, after.reached))
    last: Print | Entry = later[-1] if later else entry
    # A former member sees their own later invites, but not the room as it was by then.
    has_left, state = readable.version != sight.room.current, readable
    if last.state_after is not None and not (
        has_left and last.position > sight.standing.left_position
    ):
        state = PastState.at_event(sight.room, last.state_after, last.number)
    senders = {entry.event.sender, *(each.sender for each in (*earlier, *later))}
    listed, is_whole = _state(sight, state, wanted, senders)
    if is_whole or level_of(shard) < FROM_LEVEL:
        return Context(sight.render(entry), before, after, listed), None
    selection = Selection(state=state, members=[*senders] if wanted.lazy_load_members else None)
    return Context(sight.render(entry), before, after, [], selection), None


def find_visible(sight: Sight, event_id: str) -> Entry | Absent:
    found = sight.room.lookup(event_id)
    if isinstance(found, Found) and not pins.is_for_members(sight.room, found.entry.number):
        record = sight.room.events.kept_record(found.entry.number)
        found = found if record.flags & KEPT else sight.room.compacted(event_id, record)
    if isinstance(found, Found):
        if sight.sees(found.entry):
            return found.entry
        if found.entry.state_before is not None:
            return Unknown()
        found = sight.room.unknown()  # An outlier may be a copy of a message that has expired.
    if isinstance(found, Compacted):
        return sight.absent(found) if sight.could_have_seen(found) else Unknown()
    return sight.absent(found) if sight.readable_state() is not None else Unknown()


def _end_for(sight: Sight) -> Cursor:
    if sight.is_joined or visibility_at(sight.room) == "world_readable":
        return sight.room.end
    return sight.room.cursor_at(sight.standing.position)


def _walk_back(
    sight: Sight, start: Cursor, stop: Cursor | None, walk: Walk, is_delivered: bool
) -> tuple[Chunk, list[Print]]:
    head, trail = sight.room.head, Trail.of(sight.room, sight.viewer, walk.start, start)
    while True:
        moves = head.moves
        chunk, entries = _walk(sight, start, stop, walk, trail)
        if moves == head.moves:
            break
    if (
        is_delivered and entries and stop is not None and trail.stretches
    ):  # It fills a limited sync.
        stretch = Handed(entries[-1].cursor, start, moves)
        movable = {e.number: e.cursor for e in entries if sight.room.order.may_move(e, e.number)}
        note_handed(sight.room, sight.viewer, walk.wanted, stretch, movable)
    if chunk.end is not None:
        chunk.end += trail.suffix(sight.room, sight.viewer, moves, chunk.end != chunk.start)
    return chunk, entries


def _walk(
    sight: Sight, start: Cursor, stop: Cursor | None, walk: Walk, trail: Trail | None = None
) -> tuple[Chunk, list[Print]]:
    """Never go from one side of a gap to the other within a chunk."""
    room, chunk = sight.room, Chunk(cursor_token(start))
    shown: list[Print] = []
    if (
        walk.backwards
        and start > (stop or START)
        and (gaps := room.order.gaps(start, start + b"\0"))
    ):
        chunk.gap, chunk.crosses_gap = gaps[0], walk.crosses_gap
        if not walk.crosses_gap:
            return _finish(chunk, shown, start), shown
    at, scanned, size, senders = start, 0, 0, set[str]()
    oldest = stop if walk.backwards else start if walk.start else None
    while scanned < MAX_SCANNED and size < MAX_PAGE_BYTES:
        batch = min(max(walk.limit - len(shown), scanned, 1), LEAF_SLOTS)
        items, page = _page(sight, at, batch, stop, walk)
        gap = _first_gap(page.gaps, start, walk.backwards)
        chunk.cut = chunk.cut or (None if walk.backwards else sight.checkpoint(page.cut))
        for item in items:
            cursor = item.cursor or START
            if gap and (cursor < gap.cursor) == walk.backwards:
                break
            if len(shown) == walk.limit or size >= MAX_PAGE_BYTES:
                return _finish(chunk, shown, at), shown
            at = cursor if walk.backwards else cursor + b"\0"
            if oldest is not None and room.order.is_before(cursor, oldest):
                continue
            if isinstance(item, Print):
                shown.append(item)
            elif (trail and trail.has_shown(room, item, sight.viewer)) or not _is_wanted(
                sight, item, walk
            ):
                continue
            else:
                shown.append(print_of(item, sight.render(item)))
            size += len(shown[-1].json)
            if walk.wanted.lazy_load_members and (sender := shown[-1].sender) not in senders:
                senders.add(sender)
                size += _add_sender(sight, chunk, shown[-1])
        if gap:
            chunk.gap = chunk.gap or gap
            return _finish(chunk, shown, gap.cursor), shown
        if page.next is None:
            chunk.cut = chunk.cut or sight.checkpoint(page.cut)
            _finish(chunk, shown, at)
            # Clients page on until there is no end, and the cut must be marked only once.
            if not shown or (walk.backwards and (page.cut or walk.stop)):
                chunk.end = None
            return chunk, shown
        at, scanned = page.next, scanned + batch
        if len(shown) == walk.limit:
            break
        room.shard.pause()
    return _finish(chunk, shown, at), shown


def _page(
    sight: Sight, at: Cursor, batch: int, stop: Cursor | None, walk: Walk
) -> tuple[Sequence[Print | Entry], Page]:
    if walk.wanted.allows_all and (shared := shared_page(sight, at, batch, walk.backwards, stop)):
        return shared[0], Page([], shared[1], [])
    page = sight.room.timeline(at, batch, backwards=walk.backwards, stop=stop)
    return page.entries, page


def _is_wanted(sight: Sight, entry: Entry, walk: Walk) -> bool:
    return walk.wanted.allows_room(sight.room.room_id) and sight.wants(entry, walk.wanted)


def _first_gap(gaps: list[Gap], start: Cursor, backwards: bool) -> Gap | None:
    if backwards:
        return gaps[-1] if gaps else None
    return next((gap for gap in gaps if gap.cursor > start), None)


def _finish(chunk: Chunk, shown: list[Print], end: Cursor) -> Chunk:
    chunk.events = [each.json for each in shown]
    chunk.end = chunk.reached = cursor_token(end)
    if shown:
        chunk.first_ts = shown[0].origin_server_ts
        chunk.last_ts = shown[-1].origin_server_ts
    return chunk


def _add_sender(sight: Sight, chunk: Chunk, event: Print) -> int:
    """Their member event as it was then. Returns its size."""
    room = sight.room
    version = room.current if event.state_after is None else event.state_after
    state = PastState.at_event(room, version, event.number)
    if not (number := state.number(room, (names.MEMBER, event.sender))):
        return 0
    member = render_member(room, event.sender, number)
    chunk.members.append(with_room_id(member.json, room.room_id))
    return len(member.json)


def _within_page(sight: Sight, state: Iterable[StateEvent]) -> tuple[list[bytes], bool]:
    """With whether all of it fits."""
    events: list[bytes] = []
    size = 0
    for event in state:
        if (size := size + len(event.json)) > MAX_PAGE_BYTES:
            return events, False
        events.append(with_room_id(event.json, sight.room.room_id))
        sight.room.shard.pause()
    return events, True


def _state(
    sight: Sight, state: PastState, wanted: EventFilter, senders: set[str]
) -> tuple[list[bytes], bool]:
    """As much as one answer can hold, and whether that is all."""
    room = sight.room
    is_lazy = wanted.lazy_load_members or sum(room.head.member_counts.values()) > MAX_CONTEXT_STATE
    items = dict(islice(room.state_items(state.version, without_members=True), MAX_CONTEXT_STATE))
    is_whole = len(items) < MAX_CONTEXT_STATE and is_lazy == wanted.lazy_load_members
    if not is_whole and level_of(room.shard) >= FROM_LEVEL:
        return [], False
    keys = [(names.MEMBER, sender) for sender in senders]
    needed = {key: number for key in keys if (number := state.number(room, key))}
    for key, number in () if is_lazy else room.state_items(state.version, type=names.MEMBER):
        items[key] = number
        room.shard.pause()
    for key, (_, number) in state.amendments(room).items():
        if not (is_lazy and key[0] == names.MEMBER):
            items[key] = number
    # The senders come first, and the rest as they are stored.
    rest = sorted((item for item in items.items() if item[0] not in needed), key=itemgetter(1))
    listed, fits = _within_page(sight, _wanted_state(sight, [*needed.items(), *rest], wanted))
    return listed, is_whole and fits


def _wanted_state(
    sight: Sight, items: list[tuple[names.StateKey, int]], wanted: EventFilter
) -> Iterator[StateEvent]:
    for key, number in items:
        event = sight.render_state(key, number)
        if wanted.allows(key[0], event.sender):
            yield event
        sight.room.shard.pause()
