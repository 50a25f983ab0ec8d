"""Correcting a false state after so many events that the room cannot stop for it.

`restating` holds the room until it is done. Here the room goes on between slices, and the parent
that showed the state to be false counts as a fork of its own until the end, so its bans hold.
Each event from the gap on has its state worked out again from its parents'. A new event may start
from a false one, but it joins the end of the timeline, and so is corrected in its turn.

Events that the false state refused are shown at the end. Unlike in `restating`, none becomes an
extremity: after so long, one that nothing descends from has been left behind by the room.
"""

from collections.abc import Callable, Iterator
from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.gaps import latecomers, restating
from cairn.rooms.model import SOFT_FAILED, Cursor, Entry
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.store.head import Tip
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import extremities, provisional
from cairn.rooms.write.provisional import GIVEN, Given, Word

SLICE_EVENTS = 1000


class Correction(Struct, array_like=True):
    next: Cursor


_UNTIL_DONE = Retention(Keep.COMPACTED, "Until the correction has reached the room's last event.")
CORRECTIONS = Records(181, "corrections of false states", Correction, _UNTIL_DONE)
"""By room."""
REFUSED = Records(182, "events refused on a false state", bool, _UNTIL_DONE)
"""By room and event number."""


def begin(room: StoredRoom, start: Cursor) -> None:
    old = CORRECTIONS.get(room.shard, room.room_id) or Correction(start)
    CORRECTIONS.put(room.shard, room.room_id, value=Correction(min(start, old.next)))


def next_slot(room: StoredRoom) -> int:
    """The event number from which states have yet to be corrected, or 0."""
    correction = CORRECTIONS.get(room.shard, room.room_id)
    return int.from_bytes(correction.next[:NUMBER_BYTES]) if correction else 0


def note_move(room: StoredRoom, place: Cursor) -> None:
    """An event that moves back into a gap may have yet to be corrected."""
    if place >= room.cut and CORRECTIONS.get(room.shard, room.room_id) is not None:
        begin(room, place)


def keep_forks(room: StoredRoom) -> None:
    """A compacted event has taken a state that may be false, and will not be corrected. Pauses."""
    for number, given in _children(room) if next_slot(room) else ():
        given.behind = []
        provisional.save(room, number, given)


def advance(room: StoredRoom, settle: Callable[[StoredRoom], None]) -> None:
    """Do one slice, inside `writing()`. Pauses."""
    if (correction := CORRECTIONS.get(room.shard, room.room_id)) is None:
        return
    if correction.next < room.cut:  # A cut was under way when the parent came.
        correction = Correction(room.cut)
    entries = list(islice(restating.entries_from(room, correction.next), SLICE_EVENTS))
    restating.forget_cached_states(room)
    tips = [tip for entry in entries if (tip := _correct(room, entry))]
    restating.forget_cached_states(room)
    is_at_end = len(entries) < SLICE_EVENTS
    rest = Correction((entries[-1].cursor or b"") + b"\0" if entries else correction.next)
    children = dict(_children(room)) if is_at_end else {}
    gone = _stale(room, children)

    def finish() -> None:
        CORRECTIONS.put(room.shard, room.room_id, value=rest)
        for number, given in children.items():
            provisional.add_behind(room, number, given.behind)
            given.behind = []
            provisional.save(room, number, given)
        provisional.note_counting(room, gone, 0)
        room.save_head()

    extremities.replace(room, gone, [tip for tip in tips if tip.number not in gone], finish)
    settle(room)
    if is_at_end and not _show_some_refused(room):
        CORRECTIONS.delete(room.shard, room.room_id)


def _children(room: StoredRoom) -> Iterator[tuple[int, Given]]:
    """The events whose false states began this correction. Pauses."""
    for key, given in GIVEN.under(room.shard, room.room_id):
        if given.behind:
            yield parts_of(key, int)[0], given
        room.shard.pause()


def _stale(room: StoredRoom, children: dict[int, Given]) -> set[int]:
    """What lies behind those that count. One child can lie behind another."""
    found, pending = set[int](), [number for number, given in children.items() if given.counts]
    while pending:
        behind = filter(None, map(room.events.record, children[pending.pop()].behind))
        found |= (new := provisional.covered_by(room, behind) - found)
        pending += new & children.keys()
    return found


def _correct(room: StoredRoom, entry: Entry) -> Tip | None:
    """Gives the event with its true state, if it is an extremity."""
    room.shard.pause()
    given = provisional.given_for(room, entry.number)
    if given and given.word is Word.JOIN:
        return None
    record = restating.judge_again(room, entry, given, ())
    has_changed = (record.before, record.verdict) != (entry.state_before, entry.verdict)
    if has_changed and record.verdict is SOFT_FAILED:
        REFUSED.put(room.shard, room.room_id, record.number, value=True)
    if not restating.is_extremity(room, record.number):
        return None
    return Tip(record.number, entry.event.event_id, entry.event.depth, amended_after(room, record))


def _show_some_refused(room: StoredRoom) -> bool:
    """Whether some may be left."""
    rows = list(islice(REFUSED.under(room.shard, room.room_id), SLICE_EVENTS))
    for key, _ in rows:
        room.shard.pause()
        [number] = parts_of(key, int)
        if (entry := room.entry(number)) and entry.verdict is SOFT_FAILED:
            record = room.events.kept_record(number)
            states = room.current, record.current  # Its sender may have been put out since.
            if any(latecomers.is_excused(room, entry.event, record, each) for each in states):
                room.shard.atomically(latecomers.show, room, number)
        REFUSED.delete(room.shard, room.room_id, number)
    return len(rows) == SLICE_EVENTS
