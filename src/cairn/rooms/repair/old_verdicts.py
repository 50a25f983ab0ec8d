"""Judging again what format 5 showed or hid at gaps. Every step is harmless to repeat.

It showed stranded messages on fewer conditions, and judged only those that were still in the inbox.
It put the late ancestors of any compacted event behind the cut. It lifted few soft failures.
"""

from collections.abc import Callable, Iterator
from functools import partial, reduce
from operator import or_

from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.events import Event
from cairn.protocol.versions import EventIds
from cairn.rooms.gaps import cited_hashes, disputes, latecomers, soft_failures
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.intake import stranded
from cairn.rooms.intake.ingest import oldest_first
from cairn.rooms.intake.places import in_sight
from cairn.rooms.intake.settling import Writing
from cairn.rooms.model import ACCEPTED, END, SOFT_FAILED, START, Cursor, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.record import DISPLACED, KIND, MARK, PLACED, Record, decode_record
from cairn.rooms.store.schema import DISPUTED, NUMBER_BYTES, PINNED, PLACES, RECORDS
from cairn.rooms.store.timeline import MAX_PAGE, GapFiller
from cairn.rooms.write import links, moments, provisional, unjudged
from cairn.rooms.write.arrival import Arrival
from cairn.rooms.write.revising import announce
from cairn.rooms.write.storing import commit_withdrawal

ASK_ABOUT_BURIED = "ask what a checkpoint stands for"
"""A task. Its details are the room's cut."""


def judge_again(room: Room) -> None:
    if room.head.gaps:
        room.order.doubt_before(room.head.last + 1)
        room.save_head()
    if has_had_gap := room.head.gap_depth or room.head.gap_opened_ms:
        _mark_disputed(room)
    shown, hidden, uncovered, is_in_doubt = list[int](), list[int](), list[int](), False
    for record in _uncompacted(room):
        if record.is_stranded:
            shown.append(record.number)
        if room.head.gaps or has_had_gap:
            _compare_hashes(room, record.number)
        needs_links = room.head.gaps and record.flags & PLACED and record.reach != 1
        if needs_links and (entry := room.entry(record.number)):
            links.keep(room, record, entry.event, links.parents_of(room, record))
        hidden += [record.number] if record.verdict is SOFT_FAILED else []
        if child := _burying_child(room, record):
            # Whether some compacted event cited a refused one, only other servers still know.
            is_refused = not child.is_stranded and child.verdict is not ACCEPTED
            uncovered += [] if is_refused else [record.number]
            is_in_doubt |= is_refused
    unbury(room, [*filter(None, map(room.entry, uncovered))])
    if shown:
        _check_shown(room, shown)
    if hidden and has_had_gap:
        _check_hidden(room, hidden)
    if is_in_doubt:
        schedule_task(room.shard, Task(ASK_ABOUT_BURIED, room.room_id, room.head.cut.to_bytes(8)))
    room.head.has_old_verdicts = False
    room.save_head()


def _compare_hashes(room: Room, number: int) -> None:
    if room.version.event_ids is EventIds.CHOSEN and (entry := room.entry(number)):
        with room.writing():
            cited_hashes.compare(room, [entry.event])
            cited_hashes.date_ancestors(room, [number])


def _mark_disputed(room: Room) -> None:
    """Format 5 kept no mark of a false state that a late parent could not correct."""
    end = room.events.key(room.head.last)
    for key, row in RECORDS.under(room.shard, room.prefix, room.events.key(room.head.horizon + 1)):
        if key > end:
            break
        if row[0] & PLACED and not decode_record(number := int.from_bytes(key[-8:]), row).reach:
            with room.writing():
                record = room.events.record(number)
                if record and disputes.is_contradicted(room, record):
                    DISPUTED.put(room.shard, key, b"\1")
        room.shard.pause()


def _uncompacted(room: Room) -> Iterator[Record]:
    """The events after the cut, and the older outliers that have been given places since."""
    shard, key, cut = room.shard, room.events.key, room.head.cut
    older = {int.from_bytes(row_key[-8:]) for row_key, _ in PINNED.under(shard, room.prefix)}
    for row_key, cursor in PLACES.under(shard, room.prefix):
        if row_key > key(cut):
            break
        if cursor >= room.cut or len(cursor) == NUMBER_BYTES:
            older.add(int.from_bytes(row_key[-8:]))
        shard.pause()
    yield from filter(None, (room.events.record(n) for n in sorted(older) if n <= cut))
    end = key(room.head.last)
    for row_key, row in RECORDS.under(shard, room.prefix, key(cut + 1)):
        if row_key > end:
            break
        if row[0] & KIND != MARK:
            yield decode_record(int.from_bytes(row_key[-8:]), row)
        shard.pause()


def buried(room: Room) -> list[Entry]:
    """Pauses."""
    numbers = [record.number for record in _uncompacted(room) if _burying_child(room, record)]
    return [*filter(None, map(room.entry, numbers))]


def _burying_child(room: Room, record: Record) -> Record | None:
    """The one that it followed behind the cut, if the checkpoint may not stand for that child."""
    cursor = room.events.cursor(record) if record.flags & DISPLACED else None
    if cursor is None or len(cursor) != NUMBER_BYTES or room.entry(record.number) is None:
        return None
    slot = int.from_bytes(cursor)
    child = room.events.record(slot) if slot > room.head.horizon else None
    if child is None or child.flags & KIND == MARK:
        return None
    # A stranded message that was judged behind the cut is displaced to its own slot.
    was_stranded = child.flags & DISPLACED and room.events.cursor(child) == cursor + LIVE
    return child if child.is_stranded or was_stranded or child.verdict is not ACCEPTED else None


def unbury(room: Room, entries: list[Entry]) -> None:
    """Newest first, as each goes ahead of all that the cut has left."""
    events = {entry.event.event_id: entry for entry in entries}
    for event in reversed(oldest_first([each.event for each in events.values()], by_parents=True)):
        with room.writing():
            place = room.order.cursor_of(number := events[event.event_id].number)
            if room.order.is_behind_cut(place) and room.entry(number):
                room.shard.atomically(_put_in_front, room, event, number, in_sight(room, place))
        room.shard.pause()


def _put_in_front(room: Room, event: Event, number: int, ceiling: Cursor) -> None:
    order, record = room.order, room.events.kept_record(number)
    order.place(record, cursor := GapFiller(order, room.events).reserve(START, ceiling))
    room.events.save(record)
    if missing := stranded.parents_without_place(room, event):
        order.open_gap(number, event.depth, cursor, missing)
    provisional.fix_word(room, number)
    announce(room, record)


def _check_shown(room: Room, numbers: list[int]) -> None:
    """One that may not be shown yet is withdrawn, and comes back if its verdict allows."""
    inbox = room.shard.local(Inbox)
    finders, parents = dict[str, Callable[[], Event | None]](), dict[str, tuple[str, ...]]()
    for origin in inbox.origins(room.room_id):
        for event in inbox.events(room.room_id, origin):
            place = room.room_id, origin, event.depth, event.event_id
            finders[event.event_id] = partial(inbox.get, *place)
            parents[event.event_id] = event.prev_events
            room.shard.pause()
    for entry in filter(None, map(room.entry, numbers)):
        finders[entry.event.event_id] = partial(room.event, entry.number)
        parents[entry.event.event_id] = entry.event.prev_events
        room.shard.pause()
    waiting = stranded.Waiting(room, lambda each: finders[each]() if each in finders else None)
    obstacles = _obstacles(waiting, parents)
    for entry in filter(None, map(room.entry, numbers)):
        with room.writing():
            if (record := room.events.kept_record(entry.number)).is_stranded:
                arrival = Arrival(event := entry.event, b"", record)
                may_stay = waiting.permits(arrival, obstacles[event.event_id])
                if record.verdict is ACCEPTED and not may_stay:
                    room.shard.atomically(commit_withdrawal, room, entry.number)
                unjudged.note_due(room, event, entry.number)
        room.shard.pause()


def _obstacles(waiting: stranded.Waiting, parents: dict[str, tuple[str, ...]]) -> dict[str, int]:
    """Those that each unjudged event is, or follows."""
    found, pending = dict[str, int](), [(event_id, False) for event_id in parents]
    while pending:
        event_id, is_ready = pending.pop()
        if is_ready:
            with Writing(waiting.room):
                own = waiting.note(event) if (event := waiting.find(event_id)) else None
            found[event_id] = reduce(or_, (found.get(p, 0) for p in parents[event_id]), own or 0)
        elif event_id in parents and event_id not in found:
            found[event_id] = 0  # Chosen IDs allow cycles.
            pending += [(event_id, True), *((parent, False) for parent in parents[event_id])]
        waiting.room.shard.pause()
    return found


def _check_hidden(room: Room, numbers: list[int]) -> None:
    """By the state before its first descendant came, and without the stale extremities."""
    hidden, failures = set(numbers), []
    low = min(map(room.order.cursor_of, hidden))
    for record, since in _from_descendants(room, low, partial(_counted_from, room), min):
        if record.number in hidden:
            with room.writing():
                failures += _note_failure(room, record.number, since)
    known = {at: moments.MOMENTS.get(room.shard, room.room_id, at) for at, _ in failures}
    bits = {at: 1 << index for index, at in enumerate(known)}
    tip_of = dict[int, int]()
    for at, moment in known.items():
        for tip in moment.tips if moment else ():
            tip_of[tip] = tip_of.get(tip, 0) | bits[at]
    low = min(map(room.order.cursor_of, tip_of), default=END)
    stops_at = partial(disputes.is_unfounded, room)
    walk = _from_descendants(room, low, lambda each: tip_of.get(each.number, 0), or_, stops_at)
    stale_at = {record.number: found for record, found in walk if record.number in tip_of}
    for at in known:
        with room.writing():
            if moment := moments.MOMENTS.get(room.shard, room.room_id, at):
                tips = [tip for tip in moment.tips if not stale_at.get(tip, 0) & bits[at]]
                moment.tips, moment.had_stale = tips, moment.had_stale or tips != moment.tips
                moments.MOMENTS.put(room.shard, room.room_id, at, value=moment)
        room.shard.pause()
    with room.writing():
        soft_failures.retry(room, sorted(failures), soft_failures.Closing())


def _note_failure(room: Room, number: int, since: int) -> list[tuple[int, int]]:
    """`since` is where the room went on from a descendant, or 0. It may be pardoned at once."""
    record, at = room.events.kept_record(number), _first_slot(room, number) - 1
    if record.verdict is not SOFT_FAILED or (entry := room.entry(number)) is None:
        return []
    if since and latecomers.came_after(room, number, since):
        then = room.events.current_at(at := since - 1)
        if then is not None and latecomers.is_excused(room, entry.event, record, then):
            room.shard.atomically(latecomers.show, room, number)
            return []
    soft_failures.note_past(room, at, number)
    return [(at, number)]


def _first_slot(room: Room, number: int) -> int:
    return int.from_bytes(latecomers.first_place(room, number)[:NUMBER_BYTES])


def _counted_from(room: Room, record: Record) -> int:
    """The slot at which it became an extremity, or 0."""
    place = latecomers.first_place(room, record.number)
    was_tip = record.verdict is ACCEPTED and place[NUMBER_BYTES:] == LIVE
    return int.from_bytes(place[:NUMBER_BYTES]) if was_tip else 0


def _from_descendants(
    room: Room,
    low: Cursor,
    value_of: Callable[[Record], int],
    merge: Callable[[int, int], int],
    stops_at: Callable[[int], bool] = lambda _: False,
) -> Iterator[tuple[Record, int]]:
    """The judged events from `low` on, and their parents, each with its descendants' values.

    Zero is no value. Pauses.
    """
    inherited, high = dict[int, int](), END
    while rows := room.order.rows(max(low, room.cut), high, MAX_PAGE, backwards=True):
        for record in filter(None, (room.events.record(number) for _, number in rows if number)):
            room.shard.pause()
            if record.flags & PLACED:
                yield record, (above := inherited.pop(record.number, 0))
                values = list(filter(None, (above, value_of(record))))
                goes_on = values and not stops_at(record.number)
                for parent in links.parents_of(room, record) if goes_on else ():
                    held = inherited.get(parent.number, values[0])
                    inherited[parent.number] = reduce(merge, values, held)
        high = rows[-1][0]
    for number, above in inherited.items():
        yield room.events.kept_record(number), above
