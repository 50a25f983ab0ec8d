"""An event on its way into a room: what is known of it, and how it is judged."""

from collections.abc import Mapping

from lru import LRU
from msgspec import Struct

from cairn.protocol.auth import (
    auth_keys,
    check_against_auth_events,
    check_against_selection,
    check_against_state,
    is_judged_by_sender,
)
from cairn.protocol.events import Event, StateLookup
from cairn.protocol.names import CREATE, MEMBER, StateKey
from cairn.rooms.model import ACCEPTED, REJECTED, Cursor, StateVersion, Verdict
from cairn.rooms.resolution.lag import Lag, has_step
from cairn.rooms.store.ground import GROUND_KEYS
from cairn.rooms.store.outline import outline
from cairn.rooms.store.record import AUTH, KIND, PLACED, Record
from cairn.rooms.store.schema import ANCHORS, PREFIX_BYTES
from cairn.rooms.stored_room import StoredRoom

MAX_PRECEDENTS = 8192


class Arrival(Struct, gc=False):
    event: Event
    fingerprint: bytes
    record: Record | None
    """Set once the event is stored, if only as an outlier."""
    verdict: Verdict = ACCEPTED
    reason: str | None = None
    auth: dict[StateKey, int] = {}
    cites_current: bool = False
    """Its auth events are just those that the current state would give it."""
    cited_since: StateVersion = 0
    """If so, the trunk has had the member events among them since this version."""
    parents: list[Record] = []
    absent_parents: list[str] = []
    """Those that have no place here."""
    children: list[int] = []
    """Events that were placed without this one."""
    before: StateVersion = 0
    lag: Lag | None = None
    """Set if `before` is the current state, or only lags behind it."""
    cursor: Cursor | None = None
    """Its place in a gap. None for the end of the timeline."""
    keeps_body: bool = True

    def refuse(self, verdict: Verdict, reason: str | None) -> None:
        if reason is not None:
            self.verdict, self.reason = verdict, reason


class _Precedent(Struct, gc=False):
    """A sender's last message, which cited the current state and was allowed by it."""

    type: str
    auth_events: tuple[str, ...]
    auth: dict[StateKey, int]
    since: StateVersion
    """When the sender's member event became current."""


_precedents: "LRU[tuple[int, str], _Precedent]" = LRU(MAX_PRECEDENTS)


def identify(room: StoredRoom, event: Event) -> Arrival | None:
    """None if the event, or in old room versions its ID, belongs to another room."""
    fingerprint = room.events.fingerprint(event.event_id)
    anchor = ANCHORS.get(room.shard, fingerprint)
    if event.room_id != room.room_id or (anchor and anchor[:PREFIX_BYTES] != room.prefix):
        return None
    return Arrival(event, fingerprint, (anchor and room.events.anchored(anchor)) or None)


def find_parents(
    room: StoredRoom, arrival: Arrival, supplied: Mapping[str, StateVersion]
) -> set[StateVersion] | None:
    """The parents' states, or None if one of them is neither known nor supplied."""
    states, is_complete, event_ids = set(), True, arrival.event.prev_events
    for event_id in event_ids if len(event_ids) == 1 else dict.fromkeys(event_ids):
        record = room.events.find(event_id)
        if record is not None and record.flags & PLACED:
            arrival.parents.append(record)
            states.add(_state_after(room, record))
        else:
            arrival.absent_parents.append(event_id)
            if event_id in supplied:
                states.add(supplied[event_id])
            else:
                is_complete = False
    return states if is_complete else None


def _state_after(room: StoredRoom, record: Record) -> StateVersion:
    for tip in reversed(room.head.tips):
        if tip.number == record.number:
            return tip.state
    return record.after


def check_auth_events(room: StoredRoom, arrival: Arrival) -> list[str]:
    """Judge the event by what it cites. Gives the auth events that are missing, if any are."""
    event = arrival.event
    is_usual = arrival.record is None and is_judged_by_sender(event, room.version)
    speaker = room.ground.era, event.sender
    if is_usual and _follows(room, arrival, _precedents.get(speaker)):
        return []
    cited = _cited_from_current(room, arrival)
    if arrival.cites_current:
        reason = check_against_selection(event, room.version, cited.get)
        if is_usual and reason is None:
            precedent = _Precedent(event.type, event.auth_events, arrival.auth, arrival.cited_since)
            _precedents[speaker] = precedent
    elif isinstance(outcome := _check_other_citations(room, arrival, cited), list):
        return outcome
    else:
        reason = outcome
    if arrival.record is not None:
        is_rejected = arrival.record.verdict is REJECTED
        reason = "Its auth events do not allow it" if is_rejected else None
    elif event.type == CREATE and (room.head.create_id or event.state_key != ""):
        reason = "A room has only one create event"
    if reason is not None:
        arrival.refuse(REJECTED, reason)
    return []


def _follows(room: StoredRoom, arrival: Arrival, precedent: _Precedent | None) -> bool:
    event = arrival.event
    if (
        precedent is None
        or precedent.auth_events != event.auth_events
        or precedent.type != event.type
        or precedent.since != room.history.newest((MEMBER, event.sender)).since
    ):
        return False
    arrival.auth, arrival.cites_current, arrival.cited_since = precedent.auth, True, precedent.since
    return True


def _check_other_citations(
    room: StoredRoom, arrival: Arrival, current: dict[StateKey, Event]
) -> list[str] | str | None:
    """The auth events that are missing, or else the reason for rejecting the event."""
    event, cited = arrival.event, {each.event_id: each for each in current.values()}
    missing, unfit = [], None
    for event_id in event.auth_events:
        if event_id in cited:
            continue
        if (record := room.events.find(event_id)) is None:
            missing.append(event_id)
        elif record.flags & KIND == AUTH:
            key = room.graph.node(record.number).key
            arrival.auth[key], cited[event_id] = record.number, _authority(room, key, record.number)
        else:
            # Decided by the record, so that the verdict is the same once the body is compacted.
            unfit = f"Auth event {event_id} was rejected, or can authorise nothing"
    if missing or unfit:
        return missing or unfit
    return check_against_auth_events(event, room.version, cited.__getitem__, _never)


def _cited_from_current(room: StoredRoom, arrival: Arrival) -> dict[StateKey, Event]:
    """Nearly every event cites the current state, which takes no anchor or record to recognise."""
    event, auth, cited, is_all = arrival.event, arrival.auth, {}, True
    for key in auth_keys(event, room.version):
        if key in GROUND_KEYS:
            held = room.ground[key]
            number, found = held.number, held.event
        elif not (number := (newest := room.history.newest(key)).number):
            continue
        elif key[0] == MEMBER:
            found = outline(room.room_id, key[1], newest.membership, newest.event_id)
            if newest.since > arrival.cited_since:
                arrival.cited_since = newest.since
        else:
            found = room.events.event(number)
        if found is not None and found.event_id in event.auth_events:
            auth[key], cited[key] = number, found
        elif number:
            is_all = False
    arrival.cites_current = is_all and len(cited) == len(event.auth_events)
    return cited


def check_state(
    room: StoredRoom, arrival: Arrival, state: StateVersion, otherwise: Verdict
) -> None:
    """Judge by some state an event that its own auth events allow."""
    is_same = arrival.cites_current and (
        state == room.head.current or (state == arrival.before and _has_caught_up(room, arrival))
    )
    if not is_same and arrival.verdict is ACCEPTED:
        reason = check_against_state(arrival.event, room.version, authorities(room, state))
        arrival.refuse(otherwise, reason)


def _has_caught_up(room: StoredRoom, arrival: Arrival) -> bool:
    """Whether the state before it lags only under keys that do not bear on it."""
    if (lag := arrival.lag) is None:
        return False
    if arrival.cited_since <= lag[0]:
        return True
    for key in arrival.auth:
        if key[0] == MEMBER and not has_step(lag, room.history.newest(key).since):
            return False
    return True


def authorities(room: StoredRoom, state: StateVersion) -> StateLookup:
    """A state as authorisation needs it, with outlines for members."""

    def lookup(key: StateKey) -> Event | None:
        number = room.lags.get(state, key)
        return _authority(room, key, number) if number else None

    return lookup


def _authority(room: StoredRoom, key: StateKey, number: int) -> Event:
    if key[0] == MEMBER:
        return outline(room.room_id, key[1], room.history.membership(key, number))
    return room.events.event(number)


def _never(_: str) -> bool:
    return False
