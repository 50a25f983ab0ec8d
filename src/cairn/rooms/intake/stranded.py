"""Showing a message for which nobody gives a parent or a state.

It gets a place in the timeline, behind a marked gap. To the graph it stays an outlier: it is no
extremity, no server is told of a state there, and its children still lack a parent. Once its state
is known it is judged like any other event, and keeps its place (see `unjudged`).

Only the check against the state at its parents is put off. These are all the conditions:

1. A rejection can undo it. Clients take a state event for the room's state, and a redaction erases.
2. All its auth events are held, in the room or among the waiting events, and they allow it.
3. Nothing that it is known to follow could forbid it, or keep one of our members from reading it.
4. It would not be soft-failed.
5. The room shares its history with later members. Otherwise only the state at the message can say
   who may read it, since a missing event may have put one of our members out.

Under any setting that event may be such a removal. The caller first asks those who could make one.
"""

from collections.abc import Callable

from msgspec import Struct

from cairn.protocol.auth import check_against_auth_events, check_against_state
from cairn.protocol.building import MAX_PREV_EVENTS
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE, HISTORY_VISIBILITY_KEY, MEMBER, POWER_LEVELS_KEY
from cairn.protocol.versions import EventIds
from cairn.protocol.visibility import visible
from cairn.rooms.gaps import cited_hashes, expired, latecomers
from cairn.rooms.intake.ingest import missing_for
from cairn.rooms.intake.places import ceiling_of, take_place
from cairn.rooms.intake.settling import settle
from cairn.rooms.model import ACCEPTED, REJECTED, StateVersion
from cairn.rooms.past.past_states import PastState
from cairn.rooms.resolution.pool import FAR_VERSIONS
from cairn.rooms.store.outline import outline
from cairn.rooms.store.record import AUTH, KIND
from cairn.rooms.store.timeline import GapFiller
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.unverified import precautions
from cairn.rooms.write import failures, kept_hashes, unjudged
from cairn.rooms.write.arrival import (
    Arrival,
    authorities,
    check_auth_events,
    find_parents,
    identify,
    state_before,
)
from cairn.rooms.write.placing import admit_stranded
from cairn.rooms.write.storing import commit_withdrawal


class Waiting:
    """What a room's unjudged events mean for the messages among them, during one pass.

    Each event that could stand in a message's way is an *obstacle*, and has a bit of its own.
    """

    def __init__(self, room: StoredRoom, find: Callable[[str], Event | None]) -> None:
        self.room = room
        self.find = find
        self._obstacles = 0
        self._against_all = 0
        self._removals: dict[str, int] = {}
        self._levels: list[tuple[int, str]] = []
        self._states: dict[frozenset[StateVersion], int] = {}
        self._against: dict[tuple[str, str], int] = {}
        self._redactors: dict[str, set[str]] = {}
        self._is_sound: dict[str, bool] = {}

    def note(self, event: Event) -> int | None:
        """The obstacles that an event is to its descendants. None if it bears on no message."""
        room, bits = self.room, 0
        if states := find_parents(room, Arrival(event, b"", None), {}):  # It lacks auth events.
            known = frozenset(states)
            bits = self._states[known] = self._states.get(known) or self._new_bit()
        if event.redacts is not None:
            self._redactors.setdefault(event.redacts, set()).add(event.sender)
        elif event.state_key is not None:
            bits |= self._note_state_event(event)
        return bits if bits or event.redacts is not None else None

    def _note_state_event(self, event: Event) -> int:
        bit, (kind, user_id) = 0, event.key
        if event.key == POWER_LEVELS_KEY:
            self._levels.append((bit := self._new_bit(), event.event_id))
        elif event.key == HISTORY_VISIBILITY_KEY:
            self._against_all |= (bit := self._new_bit())
        elif kind == MEMBER and event.membership != "join":
            self._removals[user_id] = self._removals.get(user_id, 0) | (bit := self._new_bit())
            is_ours = server_of(user_id) == self.room.shard.server_name
            self._against_all |= bit if is_ours and event.membership in ("leave", "ban") else 0
        return bit

    def _new_bit(self) -> int:
        self._obstacles += 1
        return 1 << self._obstacles

    def permits(self, arrival: Arrival, obstacles: int) -> bool | None:
        """Conditions 2 and 3. None if other events may yet meet them. Pauses."""
        room, event = self.room, arrival.event
        if self.could_forbid(event, obstacles):
            return None
        if check_auth_events(room, arrival):
            if not self.authorises(event):
                return None
            arrival.auth = {(key := (MEMBER, event.sender)): room.state_number(key)}
        return arrival.reason is None

    def could_forbid(self, message: Event, obstacles: int) -> bool:
        """Pauses."""
        if obstacles & (self._against_all | self._removals.get(message.sender, 0)):
            return True
        if obstacles and (kind := (message.sender, message.type)) not in self._against:
            self._against[kind] = self._silencers_of(message)
        return bool(obstacles and obstacles & self._against[kind])

    def _silencers_of(self, message: Event) -> int:
        room, found = self.room, 0
        for bit, event_id in self._levels:
            levels = self.find(event_id)
            found |= 0 if levels and _levels_allow(room, message, levels) else bit
            room.shard.pause()
        for states, bit in self._states.items():
            found |= 0 if latecomers.allows(room, message, state_before(room, set(states))) else bit
            room.shard.pause()
        return found

    def could_redact(self, message: Event) -> bool:
        return any(
            server_of(sender) == server_of(message.sender)
            or self.room.power_levels().may(sender, "redact")
            for sender in self._redactors.get(message.event_id, ())
        )

    def authorises(self, message: Event) -> bool:
        """Whether its auth events allow it, and theirs allow those that wait. Pauses.

        None is stored as an outlier for this, since an outlier can no longer be rejected.
        """
        pending = [(message, False)]
        while pending:
            event, is_ready = pending.pop()
            if is_ready:
                self._is_sound[event.event_id] = self._passes_own_auth(event)
            elif event.event_id not in self._is_sound:
                self._is_sound[event.event_id] = False  # Chosen IDs allow cycles.
                waiting = map(self.find, self.room.unknown_among(event.auth_events))
                pending += [(event, True), *((each, False) for each in waiting if each)]
        return self._is_sound[message.event_id]

    def _passes_own_auth(self, event: Event) -> bool:
        room, cited = self.room, dict[str, Event]()
        for event_id in event.auth_events:
            if (record := room.events.find(event_id)) is not None:
                found = room.event(record.number) if record.flags & KIND == AUTH else None
            else:
                found = self.find(event_id) if self._is_sound.get(event_id) else None
            if found is None or found.state_key is None:
                return False
            cited[event_id] = found
        reason = check_against_auth_events(event, room.version, cited.__getitem__, lambda _: False)
        return reason is None and event.type != CREATE


class Candidate(Struct):
    """A waiting event, with what the inbox knows of it."""

    event: Event
    origin: str
    obstacles: int = 0
    """Those that it follows. See `Waiting`."""
    descendants: tuple[int, ...] = ()
    """Of those in the timeline to which waiting events lead: the earliest, and the first judged."""
    state_at_receipt: StateVersion = 0
    date_waiting: Callable[[], dict[str | None, int]] | None = None
    """`cited_hashes.date_waiting` for the room's inbox."""


def show(waiting: Waiting, candidate: Candidate) -> bool | None:
    """Whether it is in the timeline now. None if other events may yet change that.

    Needs `writing()`, and pauses.
    """
    room, event = waiting.room, candidate.event
    settle(room)
    if event.state_key is not None or (arrival := identify(room, event)) is None:
        return False
    withdrawn = arrival.record if arrival.record and arrival.record.has_place else None
    if withdrawn and not (withdrawn.is_stranded and withdrawn.verdict is REJECTED):
        return True
    if event.redacts is not None or not _can_be_stored(room, candidate):
        return False
    if waiting.could_redact(event) or not _shares_history(room):
        return None
    if not (is_permitted := waiting.permits(arrival, candidate.obstacles)):
        return is_permitted
    children = room.order.waiting_children(arrival.fingerprint)
    later = [*children, *candidate.descendants]
    if _would_be_soft_failed(room, candidate, later):
        return False
    if _lacks_proof_of_age(room, candidate) or not (readers := _readers_state(room, event)):
        return None
    cited_hashes.compare(room, [event])
    if set(later).difference(children):  # The events between them are not stored.
        cited_hashes.note_doubt(room)
    if withdrawn:  # By the upgrade, when it did not yet meet these conditions.
        with failures.guarded(room.shard, failures.write_of(event)):
            room.shard.atomically(latecomers.show, room, withdrawn.number)
        return True
    arrival.before = readers
    arrival.absent_parents = parents_without_place(room, event)
    if (ceiling := ceiling_of(room, later)) is not None:
        filler = GapFiller(room.order, room.events)
        place = filler.reserve(filler.latest_of(event.prev_events), ceiling)
        take_place(room, arrival, filler, place)
    record, missing = admit_stranded(room, arrival), missing_for(room, [event])
    if not (missing.parents or missing.auth_events):  # The last one came as an outlier.
        unjudged.note_due(room, event, record.number)
    cited_hashes.date_ancestors(room, children)
    return True


def parents_without_place(room: StoredRoom, event: Event) -> list[str]:
    return [
        parent
        for parent in dict.fromkeys(event.prev_events)
        if (record := room.events.find(parent)) is None or not record.has_place
    ]


def withdraw_if_unfounded(room: StoredRoom, event: Event) -> None:
    """An auth event that was waiting may have been rejected, while a parent is still missing."""
    cited = filter(None, map(room.events.find, event.auth_events))
    if any(each.flags & KIND != AUTH for each in cited):
        record = room.events.find(event.event_id)
        if record and record.is_stranded and record.verdict is ACCEPTED:
            with failures.guarded(room.shard, failures.write_of(event)):
                room.shard.atomically(commit_withdrawal, room, record.number)


def _shares_history(room: StoredRoom) -> bool:
    return visible(precautions.visibility_in(room), None, joined_later=True)


def _can_be_stored(room: StoredRoom, candidate: Candidate) -> bool:
    event = candidate.event
    if len(event.prev_events) > MAX_PREV_EVENTS or failures.is_hopeless(failures.write_of(event)):
        return False
    return not (room.head.horizon and expired.is_hidden(room, event, candidate.origin))


def _levels_allow(room: StoredRoom, message: Event, levels: Event) -> bool:
    """The sender's membership is another condition's business, so it is taken as a join."""
    joined = outline(room.room_id, message.sender, "join")
    known, current = {levels.key: levels, joined.key: joined}, authorities(room, room.current)
    return check_against_state(message, room.version, lambda k: known.get(k) or current(k)) is None


def _would_be_soft_failed(room: StoredRoom, candidate: Candidate, descendants: list[int]) -> bool:
    event, then = candidate.event, candidate.state_at_receipt
    if room.head.precautions and precautions.objection(room, event):
        return True
    states = [room.current]
    for number in descendants:
        if since := latecomers.overtaken_at(room, number):
            states.append(room.events.current_at(since - 1) or room.current)
    if then and latecomers.is_only_overtaken(room, event, then, then):
        states.append(then)
    return not any(latecomers.allows(room, event, state) for state in states)


def _lacks_proof_of_age(room: StoredRoom, candidate: Candidate) -> bool:
    """Where senders choose IDs, only its own receipt or a chain of hashes is a proof."""
    event, states = candidate.event, [candidate.state_at_receipt]
    if room.version.event_ids is not EventIds.CHOSEN or latecomers.allows(
        room, event, room.current
    ):
        return False
    if latecomers.is_away_by_choice(room, event, room.current):
        levels = room.state_event(POWER_LEVELS_KEY, room.current)
        if levels is None or _levels_allow(room, event, levels):
            return False
    waiting = candidate.date_waiting() if candidate.date_waiting else {}
    by_waiting = waiting.get(kept_hashes.of_event(room, event).own)
    for since in filter(None, (by_waiting, *cited_hashes.date_page(room, [event]).values())):
        states.append(room.events.current_at(since - 1) or 0)
    return not any(latecomers.allows(room, event, state) for state in states if state)


def _readers_state(room: StoredRoom, event: Event) -> StateVersion:
    """The state that decides who may read it, or 0 if none will do. Pauses.

    Its date cannot show that it came before a removal that we hold. It does fix its visibility.
    """
    if not _may_have_lost_readers(room, then := _state_when_sent(room, event)):
        return then
    if not visible(precautions.visibility_in(room, PastState(then)), None, joined_later=True):
        return 0
    setting = room.state_number(key := HISTORY_VISIBILITY_KEY, then)
    changes = {} if setting == room.state_number(key) else {key: setting}
    return room.history.derive(room.current, changes)


def _may_have_lost_readers(room: StoredRoom, since: StateVersion) -> bool:
    """A message that is dated far back must not cost a walk through all that has changed."""
    if room.history.distance(since, room.current) > FAR_VERSIONS:
        return True
    changed = (key[1] for key in room.history.difference(since, room.current) if key[0] == MEMBER)
    ours = (user_id for user_id in changed if server_of(user_id) == room.shard.server_name)
    return any(room.membership(user_id) != "join" for user_id in ours)


def _state_when_sent(room: StoredRoom, event: Event) -> StateVersion:
    """Ours, by its date. That decides who may read it, so that later members gain nothing."""
    events = room.events
    number = max(events.last_at_time(event.origin_server_ts // 1000), events.first_with_state())
    return events.current_at(min(number, room.head.last)) or room.current
