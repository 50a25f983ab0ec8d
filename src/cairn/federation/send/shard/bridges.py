"""Leading a returning server's extremities into ours, where it cannot or will not walk its `paths`.

Left alone, it takes them for forks. One resolution of an old state with the newest applies a later
demotion or join rule first, voids the bans and joins before it, and is signed by its next event.

A *bridge* is a chain of empty events of ours, its *spans*, which cite those extremities. An
ordinary event then cites the last. If that changes no state, the spans follow our own extremities.
Otherwise they begin at the server's, and each cites a later state event, so near that resolution
gives just that event's state. State events outlast every cut, so this takes no share, and the whole
chain is resolved here before any of it is made.

Spans are stored as soft-failed, so none is shown, pushed or an extremity, and half a bridge has no
effect. Other servers are listed only the last (`serving.reading`).
See `journal/bridges-over-a-cut.md`.
"""

import logging
from bisect import bisect_left
from collections.abc import Collection, Iterator, Sequence
from itertools import chain, dropwhile
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.federation.send.shard.catch_up import MAX_SCANNED, PULLED_EVENTS
from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, MERGE_EVENT
from cairn.rooms.gaps.disputes import are_equal
from cairn.rooms.intake import local_events
from cairn.rooms.model import ACCEPTED, Entry, StateVersion
from cairn.rooms.outbox.copies import copy_of
from cairn.rooms.outbox.paths import FROM_LEVEL
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.head import Tip
from cairn.rooms.store.record import KIND, PLACED, VERDICT
from cairn.rooms.store.schema import AUTH_EVENTS, NUMBER_BYTES, OTHER_STATE
from cairn.rooms.upkeep import MAX_SENDERS_TRIED, possible_senders
from cairn.rooms.write.arrival import state_before

logger = logging.getLogger(__name__)

MAX_SPANS = 256
MAX_ENDS = MAX_CITED_PARENTS - 2
"""Of the server's extremities, in one span."""
MAX_OFFERS = 3
"""Of the same spans. After that they take only half of an answer, so that a server that refuses
them still gets its events."""


class Bridge(Struct, array_like=True):
    cut: int
    spans: list[int] = []
    """Those that it must take before the events that it asks about."""
    goal: int = 0
    """The event that it asked about. Until the next cut, no older extremity gets another bridge."""
    offered: int = 0
    """The span with which the last answers began."""
    offers: int = 0


BRIDGES = Records(
    1300, "bridges", Bridge, Retention(Keep.FLOOR, "A row for each server whose path was broken.")
)
"""By room and server."""


class _Span(NamedTuple):
    parents: list[Tip]
    """Beside the span before it."""
    state: StateVersion


def spans_for(
    room: Room, server: str, earliest: list[str], latest: list[str], listed: list[Event], limit: int
) -> list[Event]:
    """For a server that asks for the way from `earliest` to `latest`, and is given `listed`.

    Gives the spans that it must take first, oldest first. Pauses.
    """
    shard, falls_short = room.shard, len(listed) == limit == PULLED_EVENTS
    if not (room.head.cut or falls_short) or level_of(shard) < FROM_LEVEL or is_importing(shard):
        return []
    known = BRIDGES.get(shard, room.room_id, server)
    if known and (rest := _rest_of(room, known, earliest)):
        return _offer(room, server, known, rest, limit)
    if server not in room.joined_servers or not (goals := _as_tips(room, latest)):
        return []
    children = [entry.event for goal in goals if (entry := entry_or_copy(room, goal.number))]
    linked = {parent for event in (*children, *listed) for parent in event.prev_events}
    ends, goal = _as_tips(room, earliest[: MAX_SPANS * MAX_ENDS]), goals[-1]
    first = known.goal if known and known.cut == room.head.cut else 0
    loose = [
        end for end in ends if end.event_id not in linked and first <= end.number < goal.number
    ]
    if not loose or not _is_due(room, loose[0], goal, falls_short):
        return []
    with room.writing():
        if BRIDGES.get(shard, room.room_id, server) != known:
            return []
        direct = _on_our_line(room, ends)
        built = _build(room, direct or _Planner(room, ends).plan(goal.number))
        bridge = Bridge(room.head.cut, [] if direct else [tip.number for tip in built], goal.number)
        BRIDGES.put(shard, room.room_id, server, value=bridge)
    if not built:
        logger.warning(
            "%s has missed events of %s, and may reset its state. Check its bans",
            server,
            room.room_id,
        )
    return _events_of(room, bridge.spans)


def _is_due(room: Room, loose: Tip, goal: Tip, falls_short: bool) -> bool:
    """A later break leaves the server another extremity and makes it ask again, so that is awaited.

    Synapse also leaves a gap in a path that is whole, if one pull `falls_short` of its extremity.
    It does so with any peer, and often. So that gets a bridge only where the state is at stake.
    """
    if _has_lost(room, goal.number, room.head.cut):
        return False
    if _has_lost(room, loose.number, goal.number):
        return True
    if not falls_short or loose.state == room.current:
        return False
    with room.writing():
        if _is_harmless(room, loose.state):
            return False
        if not are_equal(room, goal.state, state_before(room, {loose.state, goal.state})):
            return True
    return not _has_long_run(room, goal.number)


def _has_long_run(room: Room, after: int) -> bool:
    """Whether some later event follows more of other servers' than one pull brings."""
    run = 0
    for number in range(after + 1, min(after + MAX_SCANNED, room.head.last) + 1):
        entry = entry_or_copy(room, number)
        if (
            entry
            and entry.verdict is ACCEPTED
            and entry.cursor == number.to_bytes(NUMBER_BYTES) + LIVE
        ):
            if run > PULLED_EVENTS:
                return True
            run = 0 if server_of(entry.event.sender) == room.shard.server_name else run + 1
        room.shard.pause()
    return False


def _rest_of(room: Room, bridge: Bridge, earliest: list[str]) -> list[Entry]:
    """From the first that cites one of the server's extremities, as an answer can be lost."""
    ends, spans = set(earliest), filter(None, map(room.entry, bridge.spans))
    rest = dropwhile(lambda span: ends.isdisjoint(span.event.prev_events), spans)
    return [span for span in rest if span.event.event_id not in ends]


def _offer(room: Room, server: str, bridge: Bridge, rest: list[Entry], limit: int) -> list[Event]:
    offers = bridge.offers + 1 if bridge.offered == rest[0].number else 1
    if offers > MAX_OFFERS:
        return [span.event for span in rest[: limit // 2]]
    if BRIDGES.get(room.shard, room.room_id, server) == bridge:
        counted = replace(bridge, offered=rest[0].number, offers=offers)
        BRIDGES.put(room.shard, room.room_id, server, value=counted)
    return [span.event for span in rest]


def _events_of(room: Room, numbers: list[int]) -> list[Event]:
    return [entry.event for entry in map(room.entry, numbers) if entry]


def _as_tips(room: Room, event_ids: Collection[str]) -> list[Tip]:
    """The accepted ones, oldest first. A compacted event's depth is unknown, and given as 0."""
    tips = []
    for event_id in set(event_ids):
        record = room.events.find(event_id)
        entry = entry_or_copy(room, record.number) if record else copy_of(room, event_id)
        depth = entry.event.depth if entry else 0
        if record and record.flags & (PLACED | VERDICT) == PLACED:
            tips.append(Tip(record.number, event_id, depth, amended_after(room, record)))
        elif not record and entry and entry.verdict is ACCEPTED and entry.state_after:
            tips.append(Tip(entry.number, event_id, depth, entry.state_after))
        room.shard.pause()
    return sorted(tips, key=attrgetter("number"))


def _has_lost(room: Room, after: int, through: int) -> bool:
    """Whether an accepted message in this range of numbers has neither a body nor a copy."""
    for number in range(after + 1, min(through, room.head.cut) + 1):
        record = room.events.record(number)
        is_message = record is None or record.flags & (KIND | PLACED | VERDICT) == PLACED
        if is_message and entry_or_copy(room, number) is None:
            return True
        room.shard.pause()
    return False


def _on_our_line(room: Room, ends: list[Tip]) -> list[_Span]:
    """Spans that follow our extremities, if those leave the state as it is. Pauses."""
    ours, spans = local_events.choose_parents(room.head), list[_Span]()
    state = state_before(room, {tip.state for tip in ours})
    ends = [end for end in ends if all(tip.number != end.number for tip in ours)]
    for start in range(0, len(ends), MAX_ENDS):
        parents = [*([] if spans else ours), *ends[start : start + MAX_ENDS]]
        spans.append(span := _next_span(room, spans, parents))
        if not are_equal(room, span.state, state):
            return []
    return spans if _is_harmless(room, state) else []


def _next_span(room: Room, earlier: list[_Span], parents: list[Tip]) -> _Span:
    states = {tip.state for tip in parents} | {span.state for span in earlier[-1:]}
    return _Span(parents, state_before(room, states))


def _is_harmless(room: Room, state: StateVersion) -> bool:
    ours = {tip.state for tip in local_events.choose_parents(room.head)}
    return are_equal(room, state_before(room, ours), state_before(room, {*ours, state}))


class _Planner:
    def __init__(self, room: Room, ends: list[Tip]) -> None:
        self._room, self._ends, self._spans = room, ends, list[_Span]()
        self._reached = ends[0].number - 1

    def plan(self, goal: int) -> list[_Span]:
        """Empty if no bridge is found that leaves the state as it is. Pauses.

        It goes no further than it must: a state from beyond the `goal`, which the server has yet
        to reach, would make it soft-fail the messages of those who have left since.
        """
        limits = self._ends[-1].number, goal, self._room.head.last
        for _ in range(MAX_SPANS):
            if not (limit := next((each for each in limits if each > self._reached), 0)):
                break
            self._advance(min([limit, *(end.number - 1 for end in self._ends[MAX_ENDS:])]))
            if not self._ends and _is_harmless(self._room, self._spans[-1].state):
                return self._spans
        return []

    def _advance(self, limit: int) -> None:
        if is_short := not self._is_exact(limit):
            numbers = range(self._reached + 1, limit)
            limit = self._reached + bisect_left(numbers, True, key=lambda n: not self._is_exact(n))
        if (span := self._span_to(limit)) is None and is_short:
            # The very next is on another fork. Only an extremity has to be cited even so.
            limit += 1
            span = self._span_to(limit) if self._ends and self._ends[0].number == limit else None
        self._spans += [span] if span else []
        self._reached, self._ends = limit, [end for end in self._ends if end.number > limit]

    def _span_to(self, number: int) -> _Span | None:
        parents = [end for end in self._ends if end.number <= number]
        after = parents[-1].number if parents else self._reached
        if not (parents := parents + _last_state_event(self._room, after, number)):
            return None
        return _next_span(self._room, self._spans, parents)

    def _is_exact(self, number: int) -> bool:
        span = self._span_to(number)
        return span is None or are_equal(self._room, span.state, span.parents[-1].state)


def _last_state_event(room: Room, after: int, through: int) -> list[Tip]:
    """The newest accepted one in this range of numbers, if there is any. Pauses."""
    while through > after:
        start, end = room.events.key(after + 1), room.events.key(through + 1)
        found = [
            table.scan(room.shard, start, end, 1, True) for table in (AUTH_EVENTS, OTHER_STATE)
        ]
        if not (number := max((int.from_bytes(r[0][0][-8:]) for r in found if r), default=0)):
            break
        if tips := _as_tips(room, [room.event_id(number)]):
            return tips
        through = number - 1
    return []


def _build(room: Room, plan: Sequence[_Span]) -> list[Tip]:
    """Gives the spans, or nothing if none of our members may send one of the events. Pauses."""
    built = list[Tip]()
    for span in plan:
        first = span.parents[0]
        for earlier in [] if first.depth else _last_state_event(room, 0, first.number):
            first.depth = earlier.depth + 1
        if (tip := _send(room, [*built[-1:], *span.parents], is_aside=True)) is None:
            return []
        built.append(tip)
        room.shard.pause()
    parents = [*local_events.choose_parents(room.head), *built[-1:]]
    return built if built and _send(room, parents, is_aside=False) else []


def _send(room: Room, parents: list[Tip], is_aside: bool) -> Tip | None:
    present = (user_id for user_id, _ in possible_senders(room))
    for user_id in chain(present, _former_members(room, parents) if is_aside else ()):
        try:
            return local_events.send_empty(room, user_id, MERGE_EVENT, parents, is_aside)
        except MatrixError as refusal:
            if refusal.status == 429:  # The pull fails and is repeated, or it would get no bridge.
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
