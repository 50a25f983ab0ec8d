"""Planning and making the events of a bridge. See `bridges`.

A span is an empty event. Where our members may send none, one of them repeats their join.
"""

from bisect import bisect_left
from collections.abc import Collection, Iterator, Sequence
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

from cairn.cluster.shard.level import level_of
from cairn.federation.send.shard.catch_up import PULLED_EVENTS
from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, MERGE_EVENT, SPAN_TYPES, StateKey
from cairn.rooms.gaps import expired
from cairn.rooms.gaps.disputes import are_equal
from cairn.rooms.intake import local_events
from cairn.rooms.model import ACCEPTED, StateVersion
from cairn.rooms.outbox.copies import copy_of
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.room import Room
from cairn.rooms.store.frozen import is_frozen
from cairn.rooms.store.head import Tip
from cairn.rooms.store.record import DISPLACED, KEPT, PLACED, VERDICT, Record
from cairn.rooms.store.schema import AUTH_EVENTS, NUMBER_BYTES, OTHER_STATE
from cairn.rooms.upkeep import MAX_SENDERS_TRIED, possible_senders
from cairn.rooms.write.arrival import WHOLE, state_before

ANY_TYPE_FROM_LEVEL = 8
MAX_SPANS_IF_FROZEN = 256
"""Elsewhere they count as the room's growth, like the state events that make them needed."""
MAX_ENDS = MAX_CITED_PARENTS - 2
"""Of the server's extremities, in one span."""


class _Span(NamedTuple):
    parents: list[Tip]
    """Beside the span before it."""
    state: StateVersion


class Built(NamedTuple):
    to_take: list[int]
    """The spans that the server must take before any other event."""
    is_exact: bool
    """If not, it will change the state when it speaks, though by less than with no bridge."""


def lead(room: Room, ends: list[Tip], goal: int) -> Built:
    """From a server's extremities towards ours. Needs `writing()`, and pauses."""
    for end in ends:
        copy = None if room.events.find(end.event_id) else copy_of(room, end.event_id)
        if copy and copy.state_before is not None:
            anchor_again(room, copy.event, copy.state_before)
    if (direct := _on_our_line(room, ends)) and (built := _build(room, direct)):
        return Built([], _join_our_line(room, built[-1]))
    harm, plan = harm_of(room, {end.state for end in ends}), _Planner(room, ends).plan(goal)

    def helps(state: StateVersion) -> bool:
        return not (left := harm_of(room, {state})) or left < harm

    if not plan or not helps(plan[-1].state):
        return Built([], False)
    # A server that fetches the top from any other gets only these, and so no older state.
    built = _build(room, plan + [_Span([], plan[-1].state)] * PULLED_EVENTS)
    if not built or not helps(built[-1].state):
        return Built([], False)
    _join_our_line(room, built[-1])
    return Built([tip.number for tip in built], not harm_of(room, {built[-1].state}))


def anchor_again(room: Room, message: Event, before: StateVersion) -> None:
    """If it has expired, so that a span can cite it. It is neither shown nor an extremity."""
    if expired.is_hidden(room, message, origin=""):
        expired.note_fetched(room, [message])
        room.receive(message, {WHOLE: before})


def harm_of(room: Room, states: set[StateVersion]) -> set[StateKey]:
    """What would change if an event cited these states beside our extremities. Pauses."""
    ours = {tip.state for tip in local_events.choose_parents(room.head)}
    changes = room.history.difference(state_before(room, ours), state_before(room, ours | states))
    return {key for key, pair in changes.items() if not _is_repeated_join(room, key, *pair)}


def _is_repeated_join(room: Room, key: StateKey, old: int, new: int) -> bool:
    if key[0] != MEMBER or server_of(key[1]) != room.shard.server_name or not (old and new):
        return False
    first, second = room.event(old), room.event(new)
    is_join = first.membership == "join"
    return is_join and local_events.same_join(first) == local_events.same_join(second)


def as_tips(room: Room, event_ids: Collection[str]) -> list[Tip]:
    """The accepted ones, oldest first. A compacted event's depth may be unknown, and given as 0."""
    tips = []
    for event_id in set(event_ids):
        record = room.events.find(event_id)
        entry = entry_or_copy(room, record.number) if record else copy_of(room, event_id)
        entry = entry or (room.events.outline(record.number) if record else None)
        depth = entry.event.depth if entry else 0
        if record and record.flags & (PLACED | VERDICT) == PLACED:
            state = amended_after(room, record)
            tips.append(Tip(_first_number(room, record, state), event_id, depth, state))
        elif not record and entry and entry.verdict is ACCEPTED and entry.state_after:
            tips.append(Tip(entry.number, event_id, depth, entry.state_after))
        room.shard.pause()
    return sorted(tips, key=attrgetter("number"))


def _first_number(room: Room, record: Record, state: StateVersion) -> int:
    """A message that was fetched again past the horizon counts from its newest state event."""
    if record.flags & (DISPLACED | KEPT) != DISPLACED:
        return record.number
    if int.from_bytes(room.order.cursor_of(record.number)[:NUMBER_BYTES]) > room.head.horizon:
        return record.number
    newest = 0
    for _, number in room.state_items(state):
        newest = max(newest, number)
        room.shard.pause()
    return newest


def _on_our_line(room: Room, ends: list[Tip]) -> list[_Span]:
    """Spans that follow our extremities, if those leave the state as it is. Pauses."""
    ours, spans = local_events.choose_parents(room.head), list[_Span]()
    state = state_before(room, {tip.state for tip in ours})
    ends = [end for end in ends if all(tip.event_id != end.event_id for tip in ours)]
    for start in range(0, len(ends), MAX_ENDS):
        parents = [*([] if spans else ours), *ends[start : start + MAX_ENDS]]
        spans.append(span := _next_span(room, spans, parents))
        if not are_equal(room, span.state, state):
            return []
    return [] if harm_of(room, {state}) else spans


def _next_span(room: Room, earlier: list[_Span], parents: list[Tip]) -> _Span:
    states = {tip.state for tip in parents} | {span.state for span in earlier[-1:]}
    return _Span(parents, state_before(room, states))


class _Planner:
    def __init__(self, room: Room, ends: list[Tip]) -> None:
        self._room, self._ends, self._spans = room, ends, list[_Span]()
        self._reached = ends[0].number - 1
        self._losers = set[int]()
        """State events that lose to what they replaced, as a back-dated one does. Only their true
        ancestors lead to them, so the spans go on without them."""
        self._sought = set[int]()
        """Those that `_gather` has tried."""

    def plan(self, goal: int) -> list[_Span]:
        """Empty if it cannot cite all the ends. Pauses.

        It goes no further than it must: a state from beyond the `goal`, which the server has yet
        to reach, would make it soft-fail the messages of those who have left since.
        """
        limits = self._ends[-1].number, goal, self._room.head.last
        is_bounded = is_frozen(self._room.shard, self._room.room_id)
        while not is_bounded or len(self._spans) < MAX_SPANS_IF_FROZEN:
            self._room.shard.pause()
            if self._ends and self._ends[0].number <= self._reached:  # Several have one number.
                self._reached = self._ends[0].number - 1
            if not (limit := next((each for each in limits if each > self._reached), 0)):
                break
            self._advance(min([limit, *(end.number - 1 for end in self._ends[MAX_ENDS:])]))
            if not self._ends and not harm_of(self._room, {self._spans[-1].state}):
                break
        return [] if self._ends else self._spans

    def _advance(self, limit: int) -> None:
        limit = max(limit, self._reached + 1)
        if is_short := not self._is_exact(limit):
            numbers = range(self._reached + 1, limit)
            limit = self._reached + bisect_left(numbers, True, key=lambda n: not self._is_exact(n))
        if (span := self._span_to(limit)) is None and is_short:
            # The very next is on another fork, or loses. Only an extremity has to be cited even so.
            self._gather(limit := limit + 1)
            missed = self._missed(span := self._span_to(limit))
            if self._ends and self._ends[0].number == limit:
                self._losers |= missed
            elif not missed <= self._losers:
                self._losers, span = self._losers | (missed & {limit}), None
        cited = {tip.event_id for tip in span.parents} if span else set()
        self._spans += [span] if span else []
        self._reached, self._ends = limit, [e for e in self._ends if e.event_id not in cited]

    def _gather(self, number: int) -> None:
        """Cite what a span to this event would lose, where that keeps it. Pauses.

        Those are on a fork beside the one that the spans have climbed.
        """
        missed = self._missed(self._span_to(number)) - self._losers
        for lost in sorted(missed - self._sought - {0}, reverse=True):
            if (
                lost in missed
                and lost < number
                and (tips := as_tips(self._room, [self._room.event_id(lost)]))
            ):
                self._sought.add(lost)
                self._spans.append(_next_span(self._room, self._spans, tips))
                if (left := self._missed(self._span_to(number)) - self._losers) < missed:
                    missed = left
                else:
                    self._spans.pop()

    def _span_to(self, number: int) -> _Span | None:
        parents = [end for end in self._ends[:MAX_ENDS] if end.number <= number]
        after = parents[-1].number if parents else self._reached
        if not (parents := parents + _last_state_event(self._room, after, number)):
            return None
        return _next_span(self._room, self._spans, parents)

    def _is_exact(self, number: int) -> bool:
        return self._missed(self._span_to(number)) <= self._losers

    def _missed(self, span: _Span | None) -> set[int]:
        """What its newest parent's state has in the places where its own differs."""
        if span is None:
            return set()
        changes = self._room.history.difference(span.state, span.parents[-1].state)
        return {wanted for _, wanted in changes.values()}


def _last_state_event(room: Room, after: int, through: int) -> list[Tip]:
    """The newest accepted one in this range of numbers, if there is any. Pauses."""
    while through > after:
        start, end = room.events.key(after + 1), room.events.key(through + 1)
        found = [
            table.scan(room.shard, start, end, 1, True) for table in (AUTH_EVENTS, OTHER_STATE)
        ]
        if not (number := max((int.from_bytes(r[0][0][-8:]) for r in found if r), default=0)):
            break
        if tips := as_tips(room, [room.event_id(number)]):
            return tips
        through = number - 1
    return []


def _build(room: Room, plan: Sequence[_Span]) -> list[Tip]:
    """Gives the spans, or nothing if none of our members may send one of them. Pauses."""
    built = list[Tip]()
    for span in plan:
        for first in span.parents[:1]:
            for earlier in [] if first.depth else _last_state_event(room, 0, first.number):
                first.depth = earlier.depth + 1
        if (tip := _send(room, [*built[-1:], *span.parents], is_aside=True)) is None:
            return []
        built.append(tip)
        room.shard.pause()
    return built


def _join_our_line(room: Room, top: Tip) -> bool:
    """We never sign a change of the state."""
    parents = [*local_events.choose_parents(room.head), top]
    return not harm_of(room, {top.state}) and _send(room, parents, is_aside=False) is not None


def _send(room: Room, parents: list[Tip], is_aside: bool) -> Tip | None:
    for type in SPAN_TYPES if level_of(room.shard) >= ANY_TYPE_FROM_LEVEL else (MERGE_EVENT,):
        present = (user_id for user_id, _ in possible_senders(room))
        for user_id in chain(present, _former_members(room, parents) if is_aside else ()):
            try:
                return local_events.send_span(room, user_id, type, parents, is_aside)
            except MatrixError as refusal:
                if refusal.status == 429:  # The pull fails and is repeated, or it would get none.
                    raise
    return None


def _former_members(room: Room, parents: list[Tip]) -> Iterator[str]:
    """Those of ours who were joined at these parents and have changed since, by power. Pauses."""
    then = state_before(room, {tip.state for tip in parents})
    joined = [
        user_id
        for (kind, user_id), (number, _) in room.history.difference(then, room.current).items()
        if kind == MEMBER and server_of(user_id) == room.shard.server_name
        if room.history.membership((kind, user_id), number) == "join"
    ]
    yield from sorted(joined, key=room.power_levels(then).user, reverse=True)[:MAX_SENDERS_TRIED]
