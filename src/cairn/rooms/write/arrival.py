"""The first stage of a write: what is known of an arriving event, and how it is judged."""

from collections.abc import Mapping, Sequence
from types import MappingProxyType

from msgspec import Struct

from cairn.protocol.auth import (
    auth_keys,
    check_against_auth_events,
    check_against_selection,
    check_against_state,
)
from cairn.protocol.events import Event, StateLookup, redact_event
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.names import CREATE, MEMBER, StateKey
from cairn.protocol.versions import EventIds
from cairn.rooms.model import ACCEPTED, REJECTED, Cursor, StateVersion, Verdict
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.resolution.lag import Lag, has_step
from cairn.rooms.store.ground import GROUND_KEYS
from cairn.rooms.store.imported_expiry import had_expired
from cairn.rooms.store.outline import is_plain, outline
from cairn.rooms.store.record import AUTH, KEPT, KIND, PLACED, Record
from cairn.rooms.store.schema import ANCHORS, PREFIX_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import precedents

_NO_AUTH: Mapping[StateKey, int] = MappingProxyType({})
_NO_STATES: Mapping[str, StateVersion] = MappingProxyType({})
WHOLE = "before the event"
"""In place of a parent's ID: a state that is resolved already, over all the event's parents."""


class Arrival(Struct, gc=False):
    event: Event
    fingerprint: bytes
    record: Record | None
    """Set once the event is stored, if only as an outlier."""
    verdict: Verdict = ACCEPTED
    reason: str | None = None
    auth: Mapping[StateKey, int] = _NO_AUTH
    is_plain: bool = False
    """A join or leave that any state judges as it would judge its outline."""
    cites_current: bool = False
    """Its auth events are just those that the current state would give it."""
    cited_since: StateVersion = 0
    """If so, the trunk has had the member events among them since this version."""
    parents: Sequence[Record] = ()
    absent_parents: Sequence[str] = ()
    """Those that have no place here."""
    supplied: Mapping[str, StateVersion] = _NO_STATES
    """A peer's word for the states after those, or under `WHOLE`, before this event."""
    children: Sequence[int] = ()
    """Events that were placed without this one."""
    before: StateVersion = 0
    lag: Lag | None = None
    """Set if `before` is the current state, or only lags behind it."""
    cursor: Cursor | None = None
    """Its place in a gap. None for the end of the timeline."""
    keeps_body: bool = True
    earned_place: Cursor | None = None
    """Set if that is later than `cursor`. See `gaps.old_history`."""
    has_new_readers: bool = False
    """It was stranded, and some members may be allowed to read it only now."""

    def refuse(self, verdict: Verdict, reason: str | None) -> None:
        if reason is not None:
            self.verdict, self.reason = verdict, reason


def identify(room: StoredRoom, event: Event) -> Arrival | None:
    """None if the event belongs to another room, or if its chosen ID is another event's."""
    fingerprint = room.events.fingerprint(event.event_id)
    is_new = room.events.novelty.is_surely_new(fingerprint, event.depth)
    anchor = None if is_new else ANCHORS.get(room.shard, fingerprint)
    if event.room_id != room.room_id or (anchor and anchor[:PREFIX_BYTES] != room.prefix):
        return None
    record = (anchor and room.events.anchored(anchor)) or None
    if record and room.version.event_ids is EventIds.CHOSEN and _is_another(room, record, event):
        return None
    if had_expired(room.shard, event):
        event = redact_event(event, room.version)
    return Arrival(event, fingerprint, record)


def _is_another(room: StoredRoom, record: Record, event: Event) -> bool:
    """A message whose body has gone is either a repeat, or is judged as if it were new."""
    if record.flags & KEPT:
        held = room.event(record.number)
    elif (entry := room.entry(record.number)) is not None:
        held = entry.event
    else:
        return False
    return reference_bytes(held.pdu(), room.version) != reference_bytes(event.pdu(), room.version)


def find_parents(
    room: StoredRoom, arrival: Arrival, supplied: Mapping[str, StateVersion]
) -> set[StateVersion] | None:
    """The parents' states, or None if one of them is neither known nor supplied."""
    event_ids, tips = arrival.event.prev_events, room.head.tips
    if len(event_ids) == 1 and tips and (tip := tips[-1]).event_id == event_ids[0]:
        arrival.parents = (room.events.kept_record(tip.number),)
        return {tip.state}
    parents, absent, states = [], [], set()
    for event_id in dict.fromkeys(event_ids):
        record = room.events.find(event_id)
        if record is not None and record.flags & PLACED:
            parents.append(record)
            states.add(_state_after(room, record))
        else:
            absent.append(event_id)
            if event_id in supplied:
                states.add(supplied[event_id])
    arrival.parents, arrival.absent_parents, arrival.supplied = parents, absent, supplied
    if absent and WHOLE in supplied:
        return {supplied[WHOLE]}
    return None if absent and not all(each in supplied for each in absent) else states


def state_before(room: StoredRoom, states: set[StateVersion]) -> StateVersion:
    """For an event whose parents have these states."""
    if len(states) <= 1:
        return next(iter(states), 0)
    if states == room.head.tip_states():
        return room.head.current
    lag = room.lags.union(states)
    return room.resolvers.resolve(states) if lag is None else room.lags.name(lag)


def _state_after(room: StoredRoom, record: Record) -> StateVersion:
    for tip in reversed(room.head.tips):
        if tip.number == record.number:
            return tip.state
    return amended_after(room, record)


def check_auth_events(room: StoredRoom, arrival: Arrival) -> Sequence[str]:
    """Judge the event by what it cites. Gives the auth events that are missing, if any are."""
    event, kind = arrival.event, None
    if event.membership is not None:
        arrival.is_plain = is_plain(event, room.head.create_id)
    if arrival.record is None:
        member = room.history.newest(key := (MEMBER, event.sender))
        kind = precedents.kind_of(room, event, member, arrival.is_plain)
        if kind is not None and (precedent := precedents.allowed.get(kind)) is not None:
            wanted = precedent.event_ids
            if member.number:
                wanted += (member.event_id,)
            if _has_just(event.auth_events, wanted):
                arrival.cites_current, arrival.auth = True, precedent.numbers
                if member.number:
                    arrival.auth = precedent.numbers | {key: member.number}
                    arrival.cited_since = member.since
                return ()
    return _check_afresh(room, arrival, kind)


def _has_just(cited: tuple[str, ...], distinct: tuple[str, ...]) -> bool:
    """Comparing so few IDs costs less than hashing them."""
    for event_id in distinct:
        if event_id not in cited:
            return False
    return len(cited) == len(distinct)


def _check_afresh(room: StoredRoom, arrival: Arrival, kind: precedents.Kind | None) -> list[str]:
    event, auth = arrival.event, dict[StateKey, int]()
    arrival.auth = auth
    cited = _cited_from_current(room, arrival, auth)
    if arrival.cites_current:
        reason = check_against_selection(event, room.version, cited.get)
        if kind is not None and reason is None:
            precedents.remember(kind, cited, auth)
    elif isinstance(outcome := _check_other_citations(room, event, cited, auth), list):
        return outcome
    else:
        reason = outcome
    if arrival.record is not None and arrival.record.flags & KEPT:
        reason = None  # This very event was allowed by them, before any was redacted.
    elif event.type == CREATE and (room.head.create_id or event.state_key != ""):
        reason = "A room has only one create event"
    if reason is not None:
        arrival.refuse(REJECTED, reason)
    return []


def _check_other_citations(
    room: StoredRoom, event: Event, current: dict[StateKey, Event], auth: dict[StateKey, int]
) -> list[str] | str | None:
    """The auth events that are missing, or else the reason for rejecting the event."""
    cited = {each.event_id: each for each in current.values()}
    missing, unfit = [], None
    for event_id in event.auth_events:
        if event_id in cited:
            continue
        if (record := room.events.find(event_id)) is None:
            missing.append(event_id)
        elif record.flags & KIND == AUTH:
            key = room.graph.node(record.number).key
            auth[key], cited[event_id] = record.number, _authority(room, key, record.number)
        else:
            # Decided by the record, so that the verdict is the same once the body is compacted.
            unfit = f"Auth event {event_id} was rejected, or can authorise nothing"
    if missing or unfit:
        return missing or unfit
    return check_against_auth_events(event, room.version, cited.__getitem__, _never)


def _cited_from_current(
    room: StoredRoom, arrival: Arrival, auth: dict[StateKey, int]
) -> dict[StateKey, Event]:
    """Nearly every event cites the current state, which takes no anchor or record to recognise."""
    event, cited, is_all = arrival.event, {}, True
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
