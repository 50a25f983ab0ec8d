"""The resolver of room version 1: https://spec.matrix.org/latest/rooms/v1/#state-resolution"""

from collections.abc import Callable, Collection, Mapping
from hashlib import sha1

from cairn.protocol import names
from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event, EventLookup, StateLookup
from cairn.protocol.names import StateKey
from cairn.protocol.versions import RoomVersion

_ORDINARY = 3


def resolve_v1(
    version: RoomVersion,
    conflicted: Mapping[StateKey, Collection[str]],
    unconflicted: Callable[[StateKey], str | None],
    get_event: EventLookup,
    tick: Callable[[], object],
) -> dict[StateKey, str | None]:
    """A winner for each conflicted key. A key that only some forks have is no conflict here."""
    decided: dict[StateKey, str | None] = {}
    rounds: list[list[StateKey]] = [[] for _ in range(_ORDINARY + 1)]
    for key, event_ids in conflicted.items():
        tick()
        if len(set(event_ids)) == 1:
            decided[key] = next(iter(event_ids))
        else:
            rounds[_round_of(key)].append(key)

    def state(key: StateKey) -> Event | None:
        event_id = decided.get(key) if key in conflicted else unconflicted(key)
        return None if event_id is None else get_event(event_id)

    for number, keys in enumerate(rounds):
        choose = _best_allowed if number == _ORDINARY else _last_of_allowed_run
        # The winners of one round do not see each other.
        winners = {}
        for key in keys:
            tick()
            candidates = sorted(map(get_event, set(conflicted[key])), key=_preference)
            winners[key] = choose(candidates, version, state).event_id
        decided.update(winners)
    return decided


def _round_of(key: StateKey) -> int:
    if key == names.POWER_LEVELS_KEY:
        return 0
    return {names.JOIN_RULES: 1, names.MEMBER: 2}.get(key[0], _ORDINARY)


def _preference(event: Event) -> tuple[int, bytes]:
    return (-event.depth, sha1(event.event_id.encode(), usedforsecurity=False).digest())


def _best_allowed(candidates: list[Event], version: RoomVersion, state: StateLookup) -> Event:
    allowed = (each for each in candidates if check_against_state(each, version, state) is None)
    return next(allowed, candidates[-1])


def _last_of_allowed_run(
    candidates: list[Event], version: RoomVersion, state: StateLookup
) -> Event:
    """Start from the least preferred, and move on while each event allows the next."""
    winner = candidates.pop()

    def with_winner(key: StateKey) -> Event | None:
        return winner if key == winner.key else state(key)

    while candidates and check_against_state(candidates[-1], version, with_winner) is None:
        winner = candidates.pop()
    return winner
