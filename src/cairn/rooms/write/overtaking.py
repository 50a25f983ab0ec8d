"""Extremities that an open gap may hide the descendants of.

Resolving an ancestor's state with its descendant's can void joins and bans. So an extremity is
*overtaken*, and counts in no state, while both of these hold:

- a deeper event that counts rests on a peer's word;
- the room's state has gone on from the extremity's (see `continuation`), so that a false word can
  take nothing away.

It is still watched as an extremity, and counts again if the gap closes without reaching it. Our
events cite it only if that changes no state. See `journal/overtaken-extremities.md`.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from math import inf
from operator import attrgetter
from typing import NamedTuple

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import key_of
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import StateVersion
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.resolution.pool import FAR_VERSIONS
from cairn.rooms.store.head import Tip
from cairn.rooms.store.record import DISPLACED, VERDICT
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import extremities, parking
from cairn.rooms.write.arrival import Arrival, state_before
from cairn.rooms.write.continuation import continues
from cairn.rooms.write.provisional import GIVEN, Given, given_for
from cairn.storage.engine import prefix_end

FROM_LEVEL = 7
NEWEST_GAPS = 64
STATES_TRIED = 3
"""Of the nearest gaps, and of the deepest extremities."""

_depth = attrgetter("depth")


class Crossing(NamedTuple):
    """An event that was taken without some parent."""

    depth: int
    origin_server_ts: float
    state: StateVersion


def by_arrival(room: StoredRoom, arrival: Arrival, covered: Collection[int]) -> list[Tip]:
    """Those that an event overtakes, if it is the first to count beyond a gap. Pauses."""
    own = Crossing(arrival.event.depth, arrival.event.origin_server_ts, arrival.before)
    crossings = [own] if arrival.absent_parents else []
    if any(parent.flags & (VERDICT | DISPLACED) for parent in arrival.parents):
        for number in covered:
            if (given := given_for(room, number)) and given.states and not given.counts:
                crossings.append(_crossing(room, number, given))
    if not crossings or level_of(room.shard) < FROM_LEVEL:
        return []
    others = (tip for tip in room.head.tips if tip.number not in covered)
    return [t for t in others if _beyond(room, t, crossings) and continues(room, t, arrival.before)]


def may_be_late(room: StoredRoom, arrival: Arrival, staying: Sequence[Tip]) -> bool:
    """The quick part of `is_late`. A long fork that counts must not cost a proof at each event."""
    if len(staying) < len(room.head.tips) and (
        arrival.event.state_key is None
        or room.history.distance(arrival.before, room.current) > FAR_VERSIONS
    ):
        return False
    return level_of(room.shard) >= FROM_LEVEL and any(
        each.depth > arrival.event.depth for each in _crossings(room)
    )


def is_late(room: StoredRoom, new: Tip, staying: Sequence[Tip], covered: set[int]) -> bool:
    """Whether an event is overtaken as it arrives. Pauses."""
    ends_a_fork = len(staying) < len(room.head.tips) or bool(parking.parked_among(room, covered))
    return _is_overtaken(room, new, _crossings(room), staying, has_counted=ends_a_fork)


def review(room: StoredRoom) -> None:
    """Decide afresh for each extremity. The room must be settled before and afterwards. Pauses."""
    head = room.head
    crossings = _crossings(room) if level_of(room.shard) >= FROM_LEVEL else []
    staying, overtaken, returning = list[Tip](), list[Tip](), list[Tip]()
    for tip in sorted(head.tips, key=_depth, reverse=True):
        is_out = _is_overtaken(room, tip, crossings, staying, has_counted=True)
        (overtaken if is_out else staying).append(tip)
    gone = {tip.number for tip in overtaken}
    for tip in _watched(room):
        is_out = _is_overtaken(room, tip, crossings, staying, has_counted=False)
        (overtaken if is_out else returning).append(tip)
    own = head.own_tip

    def finish() -> None:
        head.overtaken, head.is_review_due = [], False
        extremities.watch(room, sorted(overtaken, key=attrgetter("number")))
        if own is not None and own.number in gone:
            head.own_tip = own
        room.save_head()

    extremities.replace(room, gone, returning, finish)


def skip_review(room: StoredRoom) -> None:
    room.head.is_review_due = False
    room.save_head()


def citable(room: StoredRoom, parents: Sequence[Tip], most: int) -> list[Tip]:
    """Those that leave the state at these parents as it is. Our own line is tried first. Pauses."""
    states, found = {tip.state for tip in parents}, list[Tip]()
    own = room.head.own_tip.number if room.head.own_tip else 0
    for tip in sorted(_watched(room, room.uncitable), key=lambda tip: tip.number != own):
        if len(found) >= most:
            break
        without, with_it = state_before(room, states), state_before(room, {*states, tip.state})
        if any(room.history.turnover(without, with_it)):
            room.uncitable.add(tip.number)
        else:
            states.add(tip.state)
            found.append(tip)
    return found


def may_merge_reset(room: StoredRoom) -> bool:
    """Whether an extremity that counts may be an ancestor, and alters the state. Pauses."""
    *others, deepest = sorted(room.head.tips, key=_depth)
    if not others or others[0].depth >= room.head.gap_depth:
        return False
    is_beside_gap = bool(_beyond(room, others[0], _crossings(room)))
    return is_beside_gap and any(room.history.turnover(deepest.state, room.current))


def forget_compacted(room: StoredRoom) -> None:
    """Their bodies would hold back the anchor horizon for good. Needs the room's lock."""
    head = room.head
    if compacted := {tip.number for tip in head.overtaken if tip.number <= head.cut}:
        head.overtaken = [tip for tip in head.overtaken if tip.number not in compacted]
        if head.own_tip is not None and head.own_tip.number in compacted:
            head.own_tip = None
        room.save_head()


def _is_overtaken(
    room: StoredRoom, tip: Tip, crossings: list[Crossing], staying: Sequence[Tip], has_counted: bool
) -> bool:
    """One that `has_counted` needs an extremity to stand for it. A word will not do: depths can
    lie, so it may itself be all that carries that word's state."""
    if not (beyond := _beyond(room, tip, crossings)):
        return False
    words = [] if has_counted else sorted(beyond)[:STATES_TRIED]
    heirs = sorted(staying, key=_depth, reverse=True)[:STATES_TRIED]
    states = [word.state for word in words] + [heir.state for heir in heirs]
    return any(continues(room, tip, state) for state in states)


def _beyond(room: StoredRoom, tip: Tip, crossings: Iterable[Crossing]) -> list[Crossing]:
    """Those that may descend from it. Only an event of our own has a date that we can trust."""
    deeper = [each for each in crossings if each.depth > tip.depth]
    entry = room.entry(tip.number) if deeper and tip.number else None
    if entry and server_of(entry.event.sender) == room.shard.server_name:
        return [each for each in deeper if each.origin_server_ts >= entry.event.origin_server_ts]
    return deeper


def _crossings(room: StoredRoom) -> list[Crossing]:
    """The newest of those that count."""
    found, prefix = [], key_of(room.room_id)
    for key, row in GIVEN.table.scan(room.shard, prefix, prefix_end(prefix), NEWEST_GAPS, True):
        if (given := GIVEN.decode(row)).states and given.counts:
            found.append(_crossing(room, int.from_bytes(key[-8:]), given))
    return found


def _crossing(room: StoredRoom, number: int, given: Given) -> Crossing:
    record = room.events.record(number)
    state = record.before if record else next(iter(given.states.values()))
    if given.age is not None:
        return Crossing(*given.age, state)
    if (entry := room.entry(number)) is not None:
        return Crossing(entry.event.depth, entry.event.origin_server_ts, state)
    return Crossing(room.head.gap_depth, inf, state)


def _watched(room: StoredRoom, but: Collection[int] = ()) -> Iterator[Tip]:
    """With any events that have since been verified and restored to their states."""
    for tip in room.head.overtaken:
        if tip.number not in but and (record := room.events.record(tip.number)):
            yield Tip(tip.number, tip.event_id, tip.depth, amended_after(room, record))
