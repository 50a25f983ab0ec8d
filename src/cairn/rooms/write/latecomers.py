"""Soft-failing events that are backfilled into a gap, after their descendants.

The current state is no test for them: their sender may have left since. Nor is no test at all,
which would let a banned user speak through any gap. They are judged by the state that was current
when the gap opened, which is when they would have come.
"""

from collections.abc import Mapping

from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.model import ACCEPTED, EMPTY_STATE, SOFT_FAILED, Cursor, StateVersion
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.record import VERDICT, Record
from cairn.rooms.store.schema import FETCHED_REFUSED, NUMBER_BYTES
from cairn.rooms.store.timeline import GapFiller
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import precautions
from cairn.rooms.write.arrival import Arrival, authorities, check_auth_events, state_before
from cairn.rooms.write.revising import announce


def true_depth(room: StoredRoom, arrival: Arrival, known: Mapping[str, int]) -> int:
    """At least that of its parents, whatever it claims. `known` has the true depths of some."""
    event = arrival.event
    entries = filter(None, (room.entry(parent.number) for parent in arrival.parents))
    parents = (known.get(entry.event.event_id, entry.event.depth) for entry in entries)
    return max(event.depth, max(parents, default=0) + 1)


def state_before_gap(room: StoredRoom, place: Cursor) -> StateVersion:
    """What was current before the event arrived into whose slot `place` falls."""
    rows = room.order.rows(room.cut, place[:NUMBER_BYTES], 1, backwards=True)
    slot = int.from_bytes(rows[0][0][:NUMBER_BYTES]) if rows else room.head.cut
    return room.events.current_at(slot) or EMPTY_STATE


def ignores_removal(room: StoredRoom, arrival: Arrival, state: StateVersion) -> bool:
    """Whether that state has put the sender out, and the event shows no later way back in.

    A peer's state must not excuse it then: resolution drops a ban whose sender has since left, if
    some state has the leave without the ban. Pauses.
    """
    number = room.state_number(key := (MEMBER, arrival.event.sender), state)
    membership = room.history.membership(key, number)
    if membership == "leave":
        return arrival.auth.get(key, 0) in room.auth_chain([room.event(number)])
    if membership != "ban" or number in (chain := room.auth_chain([arrival.event])):
        return False
    # Of two bans at once, an unban cites only the one that won.
    for each in set(chain).difference(room.auth_chain([room.event(number)])):
        room.shard.pause()
        if room.graph.node(each).key == key and room.history.membership(key, each) == "leave":
            lookup = authorities(room, state)
            if check_against_state(room.event(each), room.version, lookup) is None:
                return False
    return True


def is_away_by_choice(room: StoredRoom, event: Event, state: StateVersion) -> bool:
    member = room.state_event((MEMBER, event.sender), state)
    return member is None or (member.membership != "join" and member.sender == event.sender)


def has_lost_its_ban(room: StoredRoom, event: Event, then: StateVersion) -> bool:
    """Whether resolution has since dropped the sender's ban, rather than someone lifting it."""
    ban, now = room.state_number(key := (MEMBER, event.sender), then), room.state_number(key)
    if room.history.membership(key, ban) != "ban" or room.membership(event.sender) == "ban":
        return False
    return bool(now) and ban not in room.auth_chain([room.event(now)])


def pull(room: StoredRoom, filler: GapFiller, number: int, place: Cursor, is_fetched: bool) -> None:
    """Move an ancestor ahead of the event that takes this place. Pauses.

    It is history if we fetched either. What was all sent to us keeps its verdict. It is shown in
    the step that moves it, since after a failover it would not be moved again.
    """
    moves = room.order.moves_of(number)
    was_live = (moves[0][1] if moves else room.order.cursor_of(number))[NUMBER_BYTES:] == LIVE
    is_history = is_fetched or FETCHED_REFUSED.get(room.shard, room.events.key(number))
    is_pardoned = is_history and _deserves_pardon(room, number, place, was_live)
    filler.pull(number, place)
    if (entry := room.entry(number)) is not None:
        INDEXERS.moved.run(room, entry)
    if is_pardoned:
        room.shard.atomically(_show, room, number)


def note_fetched(room: StoredRoom, record: Record) -> None:
    """For an event that we fetched, and have just stored."""
    if record.verdict is SOFT_FAILED and room.head.gaps:
        FETCHED_REFUSED.put(room.shard, room.events.key(record.number), b"\1")


def pardon(room: StoredRoom, number: int) -> None:
    """Show an event that a walk fetched into a gap, if it was allowed then. Pauses."""
    place = room.order.cursor_of(number)
    if place[NUMBER_BYTES:] != LIVE and _deserves_pardon(room, number, place, was_live=True):
        room.shard.atomically(_show, room, number)


def _deserves_pardon(room: StoredRoom, number: int, place: Cursor, was_live: bool) -> bool:
    entry = room.entry(number)
    if entry is None or entry.verdict is not SOFT_FAILED or room.order.is_behind_cut(place):
        return False
    # One that came live must lie behind an extremity, and this makes none.
    if was_live and not _leads_to_accepted(room, place):
        return False
    record = room.events.kept_record(number)
    return is_excused(room, entry.event, record, state_before_gap(room, place))


def _leads_to_accepted(room: StoredRoom, place: Cursor) -> bool:
    """Whether the event that opened the gap was accepted."""
    end = place[:NUMBER_BYTES] + LIVE
    rows = room.order.rows(end, end + b"\0", 1, backwards=False)
    record = room.events.record(rows[0][1]) if rows and rows[0][1] else None
    return record is not None and record.verdict is ACCEPTED


def is_excused(room: StoredRoom, event: Event, record: Record, state: StateVersion) -> bool:
    """Whether a soft-failed event would have been taken across a gap, in that state. Pauses."""

    def allows(state: StateVersion) -> bool:
        return check_against_state(event, room.version, authorities(room, state)) is None

    arrival = Arrival(event, room.events.fingerprint(event.event_id), record, before=record.before)
    if event.state_key is not None and record.after == record.before:
        return False
    if check_auth_events(room, arrival) or arrival.reason or not allows(record.before):
        return False
    if room.head.precautions and precautions.objection(room, event):
        return False
    if not state or allows(state):
        return True
    is_out = ignores_removal(room, arrival, state)
    return not is_out and allows(state_before(room, {state, record.before}))


def _show(room: StoredRoom, number: int) -> None:
    record = room.events.kept_record(number)
    record.flags &= ~VERDICT
    room.events.save(record)
    announce(room, record)


def first_possible_place(room: StoredRoom, place: Cursor, depth: int) -> Cursor:
    """The event may also lie in an earlier gap, such as the one before our join.

    It then comes before whatever followed that gap, and must not be held to it. But its sender
    chooses its depth, so this is no excuse for one who was put out or silenced.
    """
    for gap in room.order.gaps(room.cut, place):
        room.shard.pause()
        for _, number in room.order.rows(gap.cursor, gap.cursor + b"\0", 1, backwards=False):
            if gap.missing and (child := room.entry(number)) and child.event.depth >= depth:
                return gap.cursor
    return place
