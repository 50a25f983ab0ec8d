"""The shard's side of fetching what a room lacks: missing parents, auth events and old state."""

import random
from collections.abc import Mapping

import msgspec

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.cluster.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.model import START, Missing, StateVersion, Verdict
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.remote.inbox import Held, Inbox
from cairn.rooms.remote.intents import join_under_way
from cairn.rooms.remote.receiving import release_children, verdict_on
from cairn.rooms.remote.servers import is_allowed
from cairn.rooms.room import Room

MAX_BLOCKED = 20
MAX_SOURCES = 5
MAX_EARLIEST = 20
PULLED_SHARE = 0.75
"""How much of a tray may be filled by walking back. The rest is for what its origin pushes."""


class Arrival(msgspec.Struct, array_like=True):
    """Where this server last entered a room. What lies deeper is history, not a gap to close."""

    depth: int = 0
    parent_states: dict[str, StateVersion] = {}
    """The state after the join's parent, if it had only one."""


ARRIVALS = Records(153, "room arrivals", Arrival, Retention(Keep.FLOOR, "A row a remote room."))


class Blocked(msgspec.Struct):
    """An event that waits for something which is not in its tray."""

    held: Held
    missing: Missing


class Survey(msgspec.Struct):
    """What a front needs in order to ask others about a room."""

    version: str
    extremities: list[str]
    min_depth: int
    sources: list[str]


class Drained(msgspec.Struct):
    judged: int
    is_waiting: bool
    """Whether any event is left."""
    blocked: list[Blocked] = []
    survey: Survey | None = None


class Stashed(msgspec.Struct):
    event_ids: list[str]
    is_news: bool
    """Whether any of them was not in the tray before."""
    wanted: dict[str, str]


@operation
def drain(shard: Shard, room_id: str, origin: str) -> Drained:
    """Judge all that can be judged in a tray, and say what stands in the way of the rest."""
    room, inbox = open_room(shard, room_id), shard.local(Inbox)
    if room is None or (not room.is_joined and join_under_way(shard, room_id)):
        if join_under_way(shard, room_id):
            return Drained(0, is_waiting=True)
        for held, _ in inbox.events(room_id, origin):  # They were kept for a join that failed.
            inbox.remove(held)
            shard.pause()
        return Drained(0, is_waiting=False)
    judged, is_waiting, blocked = _drain_once(room, inbox, origin)
    if len(blocked) > MAX_BLOCKED:
        blocked = random.sample(blocked, MAX_BLOCKED)
    return Drained(judged, is_waiting, blocked, _survey(room) if blocked else None)


@operation
def stash(
    shard: Shard, room_id: str, origin: str, events: list[Event], wanted: dict[str, str]
) -> Stashed | None:
    """Put the wanted events, and their ancestors among `events`, into a tray.

    `wanted` maps each missing parent to a child of it. Gives None if the tray is too full.
    """
    room, inbox = require_room(shard, room_id), shard.local(Inbox)
    if not inbox.has_space(room_id, origin, PULLED_SHARE):
        return None
    offered = {event.event_id: event for event in events}
    new = set(room.unknown_among(offered))
    still_wanted, stashed, pending, is_news = {}, set(), list(wanted.items()), False
    while pending:
        event_id, child = pending.pop()
        if event_id not in offered:
            still_wanted[event_id] = child
        elif event_id not in stashed:
            stashed.add(event_id)
            event = offered[event_id]
            is_inner = new.issuperset(event.prev_events)
            parents = event.prev_events if is_inner else room.missing_for([event]).parents
            is_news |= inbox.add(origin, event)
            pending += [(parent, event_id) for parent in parents if not inbox.is_seen_to(parent)]
            shard.pause()
    return Stashed(list(stashed), is_news, still_wanted)


@operation
def cross(shard: Shard, room_id: str, held: Held, parent_states: dict[str, StateVersion]) -> bool:
    """Judge an event on the word of a peer about the state after its missing parents."""
    room, inbox = require_room(shard, room_id), shard.local(Inbox)
    event = inbox.get(held)
    return event is None or _judge(room, inbox, held, event, parent_states) is None


@operation
def unknown_events(shard: Shard, room_id: str, event_ids: list[str]) -> list[str]:
    return require_room(shard, room_id).unknown_among(event_ids)


@operation
def add_outliers(shard: Shard, room_id: str, events: list[Event]) -> list[str]:
    """Gives the events that could not be stored, for want of their auth events."""
    room = require_room(shard, room_id)
    with room.writing():
        return unplaced(room.add_outliers(events))


@operation
def name_state(shard: Shard, room_id: str, event_ids: list[str]) -> StateVersion:
    room = require_room(shard, room_id)
    with room.writing():
        return room.state_from_ids(event_ids)


@operation
def plan_backfill(shard: Shard, room_id: str) -> tuple[Survey, list[str]]:
    """Whom to ask, and the parents of the oldest event that we have."""
    room = require_room(shard, room_id)
    gaps = room.timeline(START, 1, backwards=False).gaps
    return _survey(room), gaps[0].missing if gaps else []


@operation
def missing_for(shard: Shard, room_id: str, events: list[Event]) -> Missing:
    return require_room(shard, room_id).missing_for(events)


@operation
def add_history(
    shard: Shard, room_id: str, events: list[Event], parent_states: dict[str, StateVersion]
) -> int:
    """Gives the number of events that the timeline has gained."""
    room = require_room(shard, room_id)
    with room.writing():
        outcomes = room.backfill(events, parent_states).values()
    stored = [outcome for outcome in outcomes if not isinstance(outcome, Missing)]
    return sum(new.verdict is Verdict.ACCEPTED and not new.is_duplicate for new in stored)


def unplaced(outcomes: Mapping[str, object]) -> list[str]:
    return [event_id for event_id, outcome in outcomes.items() if isinstance(outcome, Missing)]


def _drain_once(room: Room, inbox: Inbox, origin: str) -> tuple[int, bool, list[Blocked]]:
    states = (ARRIVALS.get(room.shard, room.room_id) or Arrival()).parent_states
    judged, blocked, has_trusted = 0, [], False
    waiting: set[str] = set()
    for held, event in inbox.events(room.room_id, origin):
        if not waiting.isdisjoint(event.prev_events):
            waiting.add(event.event_id)
        elif (missing := _judge(room, inbox, held, event, states)) is not None:
            waiting.add(event.event_id)
            if inbox.note_waiting(held, missing.parents):
                has_trusted = True
            else:
                blocked.append(Blocked(held, missing))
        else:
            judged += 1
        room.shard.pause()
    first_in_line = [entry for entry in blocked if waiting.isdisjoint(entry.missing.parents)]
    inbox.note_drained(room.room_id, origin, has_trusted and not blocked)
    return judged, bool(waiting), first_in_line


def _judge(
    room: Room, inbox: Inbox, held: Held, event: Event, states: Mapping[str, StateVersion]
) -> Missing | None:
    with room.writing():
        outcome = verdict_on(room, event, states) if is_allowed(room, held.origin) else None
        if isinstance(outcome, Missing):
            return outcome
        inbox.remove(held)
        if event.event_id in inbox.awaited:
            release_children(room, inbox, event.event_id)
    return None


def _survey(room: Room) -> Survey:
    arrival = ARRIVALS.get(room.shard, room.room_id) or Arrival()
    counts = room.joined_servers
    others = [server for server in counts if server != room.shard.server_name]
    largest = sorted(others, key=counts.__getitem__, reverse=True)[: MAX_SOURCES * 2]
    sources = [server for server in largest if is_allowed(room, server)][:MAX_SOURCES]
    tips = room.extremities[-MAX_EARLIEST:]
    return Survey(room.version.identifier, tips, arrival.depth, sources)
