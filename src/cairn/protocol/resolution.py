"""State resolution: https://spec.matrix.org/latest/rooms/v12/#state-resolution

The cost follows the size of the conflict, never that of the room. The caller passes only the
keys that differ, and gets back only the keys that were decided. Each step of versions 2 and 2.1
can be called by itself, so that a caller can keep the results of some and redo others.
"""

import heapq
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

from cairn.protocol import names
from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event, EventLookup
from cairn.protocol.names import CREATE_KEY, POWER_LEVELS_KEY, StateKey
from cairn.protocol.power import MalformedLevelsError, PowerLevels
from cairn.protocol.resolution_v1 import resolve_v1
from cairn.protocol.versions import Resolution, RoomVersion

StateIdLookup = Callable[[StateKey], str | None]

_POWER_KEYS = frozenset({CREATE_KEY, POWER_LEVELS_KEY, names.JOIN_RULES_KEY})


@dataclass(frozen=True, slots=True)
class EventSource:
    """What the resolver may ask of a room."""

    version: RoomVersion
    get_event: EventLookup
    """Called several times for the same ID, so it should have a cache."""
    is_rejected: Callable[[str], bool]
    tick: Callable[[], object] = lambda: None
    """Called once for each event in every long loop. The caller may pause there."""


def resolve(
    source: EventSource,
    conflicted: Mapping[StateKey, Collection[str]],
    unconflicted: StateIdLookup,
    auth_difference: Iterable[str],
) -> dict[StateKey, str | None]:
    """The changes that turn any of the forks' states into the resolved state.

    `conflicted` has each key whose value is not the same in every fork, with the IDs that it has
    (so just one, if the other forks lack the key). `unconflicted` gives the value of any other
    key, and is never asked about these. `auth_difference` has the events that are in the auth
    chains of some forks but not all, where a chain includes the fork's own state events. For
    version 2.1 it must also hold the conflicted subgraph. Version 1 does not read it.

    The result has every conflicted key, with None if no event survived, and any key that no fork
    had but an event of the auth difference filled.
    """
    resolution = source.version.resolution
    if not conflicted:
        return {}
    if resolution is Resolution.V1:
        return resolve_v1(source.version, conflicted, unconflicted, source.get_event, source.tick)

    def base(key: StateKey) -> str | None:
        return None if resolution is Resolution.V2_1 or key in conflicted else unconflicted(key)

    full_set = set(auth_difference)
    for event_ids in conflicted.values():
        source.tick()
        full_set.update(event_ids)
    first = power_order(source, full_set)
    state: dict[StateKey, str] = {}
    iterative_auth(source, first, state, base)
    mainline = Mainline(source, state.get(POWER_LEVELS_KEY) or base(POWER_LEVELS_KEY))
    iterative_auth(source, mainline.order(full_set.difference(first)), state, base)

    decided: dict[StateKey, str | None] = dict.fromkeys(conflicted)
    for key, event_id in state.items():
        source.tick()
        if key in conflicted or unconflicted(key) is None:
            decided[key] = event_id
    return decided


def is_power_event(event: Event) -> bool:
    """Whether the event can take away someone else's ability to do something."""
    if event.type == names.MEMBER:
        return event.membership in ("leave", "ban") and event.sender != event.state_key
    return (event.type, event.state_key) in _POWER_KEYS


def power_order(source: EventSource, full_set: Collection[str]) -> list[str]:
    """The power events of the full conflicted set and their ancestors in it, in the order to apply.

    As in Synapse, an ancestor counts only if the path to it stays inside the set.
    """
    pending = []
    for event_id in full_set:
        source.tick()
        if is_power_event(source.get_event(event_id)):
            pending.append(event_id)
    waiting_for: dict[str, int] = {}
    children: dict[str, list[str]] = {}
    ranks: dict[str, tuple[int, int, str]] = {}
    ready: list[tuple[int, int, str]] = []
    while pending:
        source.tick()
        event_id = pending.pop()
        if event_id in ranks:
            continue
        event = source.get_event(event_id)
        ranks[event_id] = power_rank(source, event)
        parents = {parent for parent in event.auth_events if parent in full_set}
        waiting_for[event_id] = len(parents)
        for parent in parents:
            children.setdefault(parent, []).append(event_id)
        pending += parents
        if not parents:
            heapq.heappush(ready, ranks[event_id])
    ordered = []
    while ready:
        source.tick()
        event_id = heapq.heappop(ready)[2]
        ordered.append(event_id)
        for child in children.get(event_id, ()):
            waiting_for[child] -= 1
            if not waiting_for[child]:
                heapq.heappush(ready, ranks[child])
    return ordered


def power_rank(source: EventSource, event: Event) -> tuple[int, int, str]:
    """Of the power events whose ancestors are placed, the one with the least rank goes next."""
    create = cited_event(source, event, CREATE_KEY)
    level = 0
    if create is not None:
        levels = PowerLevels(source.version, create, cited_event(source, event, POWER_LEVELS_KEY))
        try:
            level = levels.user(event.sender)
        except MalformedLevelsError:
            level = 0
    return (-level, event.origin_server_ts, event.event_id)


def cited_event(source: EventSource, event: Event, key: StateKey) -> Event | None:
    """The event's own auth event for a state key."""
    event_type, state_key = key
    for event_id in event.auth_events:
        cited = source.get_event(event_id)
        if cited.type == event_type and cited.state_key == state_key:
            return cited
    return None


class Mainline:
    """The chain of power levels behind a resolved one, read only as far back as is needed."""

    NEVER = 2**62
    """The position of an event whose power levels never meet the mainline."""

    def __init__(self, source: EventSource, power_levels_id: str | None) -> None:
        self._source = source
        self._next = power_levels_id
        self._length = 0
        self._positions: dict[str, int] = {}
        """For mainline events and for those on side branches that were already followed."""

    def order(self, event_ids: Iterable[str]) -> list[str]:
        # A heap, unlike one call to sort, can be paused.
        heap: list[tuple[int, int, str]] = []
        for event_id in event_ids:
            self._source.tick()
            heapq.heappush(heap, self.rank(self._source.get_event(event_id)))
        ordered = []
        while heap:
            self._source.tick()
            ordered.append(heapq.heappop(heap)[2])
        return ordered

    def rank(self, event: Event) -> tuple[int, int, str]:
        """Events that are not power events are applied in the order of this value."""
        return (-self.position(event), event.origin_server_ts, event.event_id)

    def position(self, event: Event) -> int:
        """How many steps behind the resolved power levels the event's own meet the mainline."""
        start = self._previous(event)
        if start is None:
            return self.NEVER
        position = self._positions.get(start)
        return self._meet(start) if position is None else position

    def _meet(self, start: str) -> int:
        """Step back along the branch and the mainline in turn, until one reaches the other."""
        positions, get_event = self._positions, self._source.get_event
        branch: dict[str, None] = {}
        tip: str | None = start
        meeting = None
        while meeting is None and (tip is not None or self._next is not None):
            self._source.tick()
            if tip in positions:
                meeting = tip
                break
            if tip is not None:
                branch[tip] = None
                tip = self._previous(get_event(tip))
            if (reached := self._next) is not None:
                positions[reached] = self._length
                self._length += 1
                self._next = self._previous(get_event(reached))
                meeting = reached if reached in branch else None
        position = self.NEVER if meeting is None else positions[meeting]
        for event_id in branch:
            if event_id == meeting:
                break
            positions[event_id] = position
        return position

    def _previous(self, event: Event) -> str | None:
        cited = cited_event(self._source, event, POWER_LEVELS_KEY)
        return None if cited is None else cited.event_id


def iterative_auth(
    source: EventSource, event_ids: Iterable[str], state: dict[StateKey, str], base: StateIdLookup
) -> None:
    """Put each event into `state`, which lies over `base`, if the state so far allows it."""

    def so_far(key: StateKey) -> str | None:
        return state.get(key) or base(key)

    for event_id in event_ids:
        source.tick()
        event = source.get_event(event_id)
        if allowed_in_resolution(source, event, so_far):
            state[event.key] = event_id


def allowed_in_resolution(source: EventSource, event: Event, so_far: StateIdLookup) -> bool:
    """One step of iterative auth. Where the state has no entry, the event's own auth event counts.

    The verdict depends only on the event and on the answers that `so_far` gives. As in Synapse,
    an event that was once rejected never comes back.
    """
    if event.state_key is None or source.is_rejected(event.event_id):
        return False

    def lookup(key: StateKey) -> Event | None:
        event_id = so_far(key)
        if event_id is not None and not source.is_rejected(event_id):
            return source.get_event(event_id)
        # An accepted event cites no rejected one.
        return cited_event(source, event, key)

    return check_against_state(event, source.version, lookup) is None
