"""Checking the gaps that were filled before format 5, as `gaps.closing` now does at the time.

That removes the stale extremities which they left, and corrects the states that a peer made up.
It reaches as far back as the cut. An extremity behind that is merged, before it can reset later
state. Every step is harmless to repeat.
"""

from collections.abc import Iterator

from cairn.protocol.identifiers import server_of
from cairn.rooms import upkeep
from cairn.rooms.gaps import disputes
from cairn.rooms.model import ACCEPTED, END, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.record import DISPLACED, PLACED
from cairn.rooms.store.schema import NUMBER_BYTES, PREFIX_BYTES, TIMELINE
from cairn.rooms.store.timeline import MAX_PAGE
from cairn.rooms.write import extremities, provisional
from cairn.storage.engine import prefix_end


def check_all(room: Room) -> None:
    for slot in _filled_slots(room):
        for number in _numbers_in(room, slot):
            with room.writing():
                if (entry := room.entry(number)) is not None and entry.cursor is not None:
                    _check(room, entry)
            room.shard.pause()
    if stale := _stale_extremities(room):
        with room.writing():
            extremities.replace(room, stale, [], lambda: None)
    if _may_be_stale_behind_cut(room):
        upkeep.merge(room)


def _may_be_stale_behind_cut(room: Room) -> bool:
    """Only while it changes nothing, since the merge signs the resolved state for everyone."""
    tips = room.head.tips
    if not room.is_joined or not any(tip.number <= room.head.cut for tip in tips[:-1]):
        return False
    return not any(room.history.turnover(tips[-1].state, room.current))


def _stale_extremities(room: Room) -> set[int]:
    """Those from which another descends, by way of refused events or of other gaps."""
    tips = {tip.event_id: tip.number for tip in room.head.tips}
    if len(tips) < 2:
        return set()
    low, high = max(room.cut, min(map(room.order.cursor_of, tips.values()))), END
    behind, stale = set[str](), set[int]()
    while rows := room.order.rows(low, high, MAX_PAGE, backwards=True):
        for entry in filter(None, (room.entry(number) for _, number in rows if number)):
            room.shard.pause()
            event_id = entry.event.event_id
            if event_id in behind and event_id in tips:
                stale.add(entry.number)
            if (event_id in behind or event_id in tips) and _has_true_state(room, entry):
                behind.update(entry.event.prev_events)
            behind.discard(event_id)
        high = rows[-1][0]
    # What is left is older than the walk, so it is not its own descendant by a chosen ID.
    return stale | {n for k, n in tips.items() if k in behind and room.order.cursor_of(n) < low}


def _has_true_state(room: Room, entry: Entry) -> bool:
    """Otherwise an extremity behind it may be all that keeps a ban."""
    parents = entry.event.prev_events
    if not any((each := room.events.find(p)) and each.flags & DISPLACED for p in parents):
        return True
    with room.writing():
        record, given = room.events.record(entry.number), provisional.given_for(room, entry.number)
        if record is None or (given and given.states):
            return False
        before = disputes.state_from_parents(room, record, parents, given)
        return not any(room.history.turnover(record.before, before))


def _filled_slots(room: Room) -> Iterator[bytes]:
    """But for the history before a join of ours, which replaced the state and the extremities."""
    start, end = room.prefix + room.cut, prefix_end(room.prefix)
    while rows := TIMELINE.scan(room.shard, start, end, 1):
        cursor = rows[0][0][PREFIX_BYTES:]
        slot = cursor[:NUMBER_BYTES]
        if cursor != slot + LIVE and not _is_our_join(room, slot):
            yield slot
        start = room.prefix + slot + LIVE + b"\0"
        room.shard.pause()


def _is_our_join(room: Room, slot: bytes) -> bool:
    rows = room.order.rows(slot + LIVE, slot + LIVE + b"\0", 1, backwards=False)
    entry = room.entry(rows[0][1]) if rows and rows[0][1] else None
    is_join = entry is not None and entry.event.membership == "join"
    return bool(entry and is_join and server_of(entry.event.sender) == room.shard.server_name)


def _numbers_in(room: Room, slot: bytes) -> Iterator[int]:
    start, end = slot, slot + LIVE + b"\0"
    while rows := room.order.rows(start, end, MAX_PAGE, backwards=False):
        yield from (number for _, number in rows if number)
        start = rows[-1][0] + b"\0"


def _check(room: Room, entry: Entry) -> None:
    """As if its parents in the gap had just arrived. Leaving `writing()` does the rest."""
    number, cursor = entry.number, entry.cursor or b""
    found = {each: room.events.find(each) for each in entry.event.prev_events}
    parents = {each: record for each, record in found.items() if record and record.flags & PLACED}
    late = [each for each, record in parents.items() if record.flags & DISPLACED]
    was_live = cursor[NUMBER_BYTES:] == LIVE or any(
        place[NUMBER_BYTES:] == LIVE for _, place in room.order.moves_of(number)
    )
    counts = was_live and entry.verdict is ACCEPTED
    if not counts:
        early = (record for each, record in parents.items() if each not in late)
        provisional.list_behind(room, number, provisional.covered_by(room, early))
    is_new = provisional.given_for(room, number) is None
    for event_id in late:
        given = provisional.awaiting(room, number, event_id)
        given.counts = counts if is_new else given.counts
        provisional.save(room, number, given)
    if late:
        room.head.closing.append(number)
        room.save_head()
