"""Lifting the soft failures that a stale extremity caused.

While a gap is open, the extremity behind it is resolved with its own descendants, which can bring
back state that they replaced. So each soft failure is noted with the moment whose state forbade
the event. When a gap closes, the event is tested again by that moment's extremities, less those
that have proved to be ancestors of the event or of each other.

An event that passes is shown, but becomes no extremity: the state must not depend on whether a cut
has freed it first.
"""

from collections.abc import Collection, Iterator
from functools import partial

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.gaps import latecomers
from cairn.rooms.model import SOFT_FAILED
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.store.record import Record
from cairn.rooms.store.schema import DISPUTED
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import links, moments, parking, provisional
from cairn.rooms.write.arrival import Arrival, check_auth_events, state_before
from cairn.rooms.write.moments import MOMENTS, Moment


class Failure(Struct, array_like=True):
    followed: list[int]
    """The extremities from which it descended with no gap between."""
    forks_tried: int | None = None
    """How many were left when it last failed."""


FAILURES = Records(
    513,
    "soft failures at gaps",
    Failure,
    Retention(Keep.COMPACTED, "Until a cut frees the event, or the anchor horizon passes it."),
)
"""By room, moment and event number."""


def note(room: StoredRoom, at: int, number: int, followed: Collection[int] = ()) -> None:
    if moments.note(room, at):
        FAILURES.put(room.shard, room.room_id, at, number, value=Failure(list(followed)))


def noted(room: StoredRoom) -> Iterator[tuple[int, int]]:
    """Moments and event numbers, in order. Pauses."""
    for key, _ in FAILURES.under(room.shard, room.room_id):
        yield parts_of(key, int, int)
        room.shard.pause()


def follow_closing(room: StoredRoom, child: int, parents: Collection[Record]) -> None:
    """For a child whose state stands for these parents, which have arrived. Pauses."""
    shard, since = room.shard, latecomers.overtaken_at(room, child)
    walk = links.late_ancestors(room, parents, since or room.head.last, partial(_is_disputed, room))
    behind = {parent.number for parent in parents}.union(*walk.values())
    first, touched = min([*behind, (since or room.head.last) - 1]), set[int]()
    is_parked = bool(room.head.parked and parking.parked_among(room, behind))
    for key, moment in MOMENTS.under(shard, room.room_id, start=(first,)):
        if (is_parked and moment.has_parked) or not behind.isdisjoint(moment.tips):
            touched.add(at := parts_of(key, int)[0])
            if 0 < since <= at:
                moment.tips, moment.had_stale = [n for n in moment.tips if n not in behind], True
            moment.had_stale |= is_parked
            MOMENTS.put(shard, room.room_id, at, value=moment)
        shard.pause()

    def is_due(at: int, number: int) -> bool:
        if at in touched or number in behind:
            return True
        # A descendant of the child may reach that moment's extremities through later ones.
        return not 0 < since <= at and not room.cut <= room.order.cursor_of(number) < place

    place = room.order.cursor_of(child)
    given = provisional.given_for(room, child)
    is_closed = given is None or len(given.states) <= len(parents)
    retry(room, [each for each in noted(room) if is_due(*each)], behind, child if is_closed else 0)


def retry(
    room: StoredRoom, failures: list[tuple[int, int]], stale: set[int], closed: int = 0
) -> None:
    """Show those that pass now. Pauses.

    A gap that is being closed has yet to lose its `stale` extremities, and its child's word.
    """
    shard, tips_behind = room.shard, dict[int, set[int]]()
    known = {at: MOMENTS.get(shard, room.room_id, at) for at, _ in failures}
    watched = {number for moment in known.values() if moment for number in moment.tips}

    def stops_at(number: int) -> bool:
        # The walk for an earlier moment has gone further back, so its results can be used.
        if number in tips_behind or _is_disputed(room, number):
            return True
        given = None if number == closed else provisional.given_for(room, number)
        return bool(given and given.states)

    for at, number in failures:
        record, moment = room.events.record(number), known[at]
        failure = FAILURES.get(shard, room.room_id, at, number)
        if record and moment and failure and record.verdict is SOFT_FAILED:
            for each, parents in links.late_ancestors(room, [record], at, stops_at).items():
                inherited = (tips_behind.get(parent, ()) for parent in parents)
                tips_behind[each] = watched.intersection(parents).union(*inherited)
            forks = set(moment.tips).difference(tips_behind.get(number, ()))
            had_stale = moment.had_stale or set(moment.tips).difference(forks, failure.followed)
            if had_stale and (moment.has_parked or failure.forks_tried != len(forks)):
                if _passes(room, record, moment, forks, stale):
                    shard.atomically(latecomers.show, room, number)
                failure.forks_tried = len(forks)
                FAILURES.put(shard, room.room_id, at, number, value=failure)
        shard.pause()


def _is_disputed(room: StoredRoom, number: int) -> bool:
    return DISPUTED.get(room.shard, room.events.key(number)) is not None


def _passes(
    room: StoredRoom, record: Record, moment: Moment, tips: set[int], stale: set[int]
) -> bool:
    """The test is the one for an event across a gap, so a sender gains nothing new by a gap."""
    forks = list(map(room.events.record, tips))
    if None in forks or (entry := room.entry(record.number)) is None:
        return False
    arrival = Arrival(event := entry.event, b"", record)
    if check_auth_events(room, arrival) or latecomers.ignores_removal(room, arrival, moment.state):
        return False
    states = {record.before, *(amended_after(room, fork) for fork in forks if fork)}
    states.update(parking.states_without(room, stale) if moment.has_parked else ())
    then = state_before(room, states)
    return latecomers.allows(room, event, then) and latecomers.is_excused(room, event, record, then)


def forget_compacted(room: StoredRoom) -> None:
    """Needs `writing()`, as a gap that closes hands its moment on to the next. Pauses."""
    shard, needed = room.shard, set[int]()
    for _, given in provisional.GIVEN.under(shard, room.room_id):
        needed.add(given.counts_from - 1)
        shard.pause()
    for at, number in noted(room):
        record = room.events.record(number) if max(at, number) > room.head.horizon else None
        is_hidden = record is not None and record.verdict is SOFT_FAILED
        if is_hidden and room.head.gaps and (number > room.head.cut or room.entry(number)):
            needed.add(at)
        else:
            FAILURES.delete(shard, room.room_id, at, number)
    for key, _ in MOMENTS.under(shard, room.room_id):
        if (at := parts_of(key, int)[0]) <= room.head.cut and at not in needed:
            MOMENTS.delete(shard, room.room_id, at)
        shard.pause()
