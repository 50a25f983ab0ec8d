"""Giving state events the place that they would have had, had they been verified in time.

Whether an event would have become current is decided by resolving the states as they were then.
It enters each later extremity in which its key is untouched. Where the key has changed since, the
two values are resolved. For the states in between, see `cairn.rooms.past.amended_states`.
"""

from collections.abc import Mapping

import msgspec

from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.inbox.arrivals import ARRIVALS, arrival_in
from cairn.rooms.intake.settling import settle
from cairn.rooms.model import ACCEPTED, EMPTY_STATE, StateVersion
from cairn.rooms.past.amended_states import Restored, note_restored
from cairn.rooms.room import Room
from cairn.rooms.store.head import Parked, Tip
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.write import parking
from cairn.rooms.write.provisional import given_for

Entries = Mapping[StateKey, int]


class Point(msgspec.Struct, array_like=True, frozen=True):
    """Where a peer's state was taken without some of its events. By default, at our join."""

    given: StateVersion = EMPTY_STATE
    """That state, as we stored it."""
    ours: StateVersion | None = None
    """What was current before. None if the peer's state replaced it."""
    last_number: int = 0
    """Of the events from before."""
    event_id: str = ""
    """The event that was taken across the gap. Empty in rows from before format 5."""


def is_in_force(room: Room, point: Point) -> bool:
    """Whether some extremity rests on that state: not if it was refused, or has been replaced."""
    if not point.event_id:
        return True
    record = room.events.find(point.event_id)
    if record is None or (cursor := room.events.cursor(record)) is None:
        return point.last_number < room.head.horizon
    if (given := given_for(room, record.number)) is not None:
        return given.counts
    slot = cursor[:NUMBER_BYTES]
    has_gap = room.order.is_behind_cut(cursor) or bool(room.order.gaps(slot, cursor, 1))
    return has_gap and record.verdict is ACCEPTED


def put_back(room: Room, entries: Entries, point: Point) -> bool:
    """False if no extremity has come of that state yet. Needs `writing()`."""
    if not is_in_force(room, point):
        record = room.events.find(point.event_id)
        return record is None or given_for(room, record.number) is None
    states = {each.state for each in _later(room, point)}
    if not states:
        return False
    entries = _winners(room, entries, point)
    _note(room, entries, point)
    mended = {state: _mended(room, state, entries, point) for state in states}
    if any(old != new for old, new in mended.items()):
        _move_tips(room, mended, point)
    return True


def _later(room: Room, point: Point) -> list[Tip | Parked]:
    tips = [tip for tip in room.head.tips if tip.number > point.last_number]
    return [*tips, *parking.groups_after(room, point.last_number)]


def _winners(room: Room, entries: Entries, point: Point) -> Entries:
    if point.ours is None:
        return entries
    resolved = _resolve(room, point.ours, room.history.derive(point.given, entries))
    return {key: n for key, n in entries.items() if room.state_number(key, resolved) == n}


def _note(room: Room, entries: Entries, point: Point) -> None:
    arrival, last = arrival_in(room), room.last_number
    for key, number in entries.items():
        stand_in = _ours(room, key, point)
        row = Restored(arrival.user_id, arrival.depth, point.last_number, stand_in, last)
        note_restored(room, number, row)
    if point.ours is None:
        # A server that was away during our join is likely to go on from just before it.
        states = {p: _filled(room, old, entries) for p, old in arrival.parent_states.items()}
        filled = msgspec.structs.replace(arrival, parent_states=states)
        ARRIVALS.put(room.shard, room.room_id, value=filled)


def _filled(room: Room, state: StateVersion, entries: Entries) -> StateVersion:
    lacking = {key: n for key, n in entries.items() if not room.state_number(key, state)}
    return room.history.derive(state, lacking)


def _mended(room: Room, state: StateVersion, entries: Entries, point: Point) -> StateVersion:
    due, contested = {}, {}
    for key, number in entries.items():
        room.shard.pause()
        if (held := room.state_number(key, state)) == number:
            continue
        is_untouched = held in (0, _ours(room, key, point), room.state_number(key, point.given))
        if is_untouched or _ignores_ban(room, key, held, number):
            due[key] = number
        else:
            contested[key] = number
    state = room.history.derive(state, due)
    return _resolve(room, state, room.history.derive(state, contested))


def _ours(room: Room, key: StateKey, point: Point) -> int:
    return 0 if point.ours is None else room.state_number(key, point.ours)


def _ignores_ban(room: Room, key: StateKey, held: int, number: int) -> bool:
    """Whether a membership was taken up after the ban with no moderator having lifted that.

    Every server that knew of the ban has rejected it.
    """
    ban = room.event(number)
    if ban.membership != "ban":
        return False
    chain = [held, *room.auth_chain([room.event(held)])]
    own = (room.event(n) for n in chain if room.graph.node(n).key == (MEMBER, key[1]))
    return not any(
        each.depth > ban.depth and each.sender != key[1] and each.membership in ("leave", "ban")
        for each in own
    )


def _resolve(room: Room, one: StateVersion, other: StateVersion) -> StateVersion:
    return one if one == other else room.resolvers.resolve({one, other})


def _move_tips(room: Room, mended: dict[StateVersion, StateVersion], point: Point) -> None:
    head = room.head
    later = {id(each): each for each in _later(room, point)}
    extremities: list[Tip | Parked] = [*head.tips, *head.parked]
    states = {mended[each.state] if id(each) in later else each.state for each in extremities}
    changes, equal = room.resolvers.changes_to_current(states)
    head.target = equal[0] if equal else room.history.derive(room.current, changes)
    for each in later.values():
        each.state = mended[each.state]
    room.lagging = None
    room.save_head()
    settle(room)
    if 1 < len(head.tips) <= MAX_CITED_PARENTS and not head.parked:
        room.resolvers.remember_tips(tip.number for tip in head.tips)
