"""Taking the events of a transaction: each gets its verdict, or a place in the inbox."""

import time
from collections import deque
from collections.abc import Mapping
from contextlib import nullcontext
from itertools import islice

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.cluster.tables import parts_of
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.rooms.model import Missing, Received, StateVersion, Verdict
from cairn.rooms.registry import open_room
from cairn.rooms.remote.inbox import GRACE_S, SECOND_IN_LINE_S, UNVERIFIED, Inbox, held_as
from cairn.rooms.remote.intents import join_under_way
from cairn.rooms.remote.servers import is_allowed
from cairn.rooms.room import Room

NOT_IN_ROOM = "This server is not in the room"
SHUT_OUT = "The room's server ACL shuts this server out"
LONGEST_TURN_S = 0.025
MAX_RELEASED = 1000
UNVERIFIED_PAGE = 50


@operation
def version_of(shard: Shard, room_id: str) -> tuple[str, bool] | None:
    """A room's version, and whether that is final, which it is not until a first join ends."""
    if (room := open_room(shard, room_id)) is not None:
        return room.version.identifier, True
    intent = join_under_way(shard, room_id)
    return (intent.version, False) if intent else None


@operation
def receive_events(shard: Shard, index: int, origin: str, events: list[Event]) -> dict[str, str]:
    """Errors by event ID. A rejected event is no error: it is stored, as its children need it."""
    errors: dict[str, str] = {}
    by_room: dict[str, deque[Event]] = {}
    for event in events:
        by_room.setdefault(event.room_id, deque()).append(event)
    for room_id, waiting in by_room.items():
        while waiting:
            room = open_room(shard, room_id)
            with room.writing() if room else nullcontext():
                _receive_some(shard, room, origin, waiting, errors)
            shard.pause()
    return errors


@operation
def hold_unverified(shard: Shard, room_id: str, origin: str, event_id: str, json: bytes) -> str:
    """Keep an event whose signer's keys cannot be fetched just now. Gives an error, or nothing."""
    room = open_room(shard, room_id)
    if not (room and room.is_joined) and not join_under_way(shard, room_id):
        return NOT_IN_ROOM
    if room and not is_allowed(room, origin):
        return SHUT_OUT
    inbox = shard.local(Inbox)
    inbox.require_space(room_id, origin)
    inbox.add_unverified(room_id, origin, event_id, json)
    inbox.call_for_work(room_id, origin)
    return ""


@operation
def unverified_events(shard: Shard, room_id: str, origin: str, after: str) -> dict[str, bytes]:
    rows = islice(UNVERIFIED.under(shard, room_id, origin, start=(after + "\0",)), UNVERIFIED_PAGE)
    return {parts_of(key, str)[0]: json for key, json in rows}


@operation
def settle_unverified(
    shard: Shard, room_id: str, origin: str, outcomes: dict[str, Event | None]
) -> None:
    """None stands for an event that proved to be forged."""
    inbox = shard.local(Inbox)
    for event_id, event in outcomes.items():
        if event is not None:
            inbox.add(origin, event)
        inbox.remove_unverified(room_id, origin, event_id)


def _receive_some(
    shard: Shard, room: Room | None, origin: str, waiting: deque[Event], errors: dict[str, str]
) -> None:
    """The room is kept for a while. Otherwise transactions would take turns and all end late."""
    deadline = time.monotonic() + LONGEST_TURN_S
    while waiting:
        event = waiting.popleft()
        if (error := _receive(shard, room, origin, event)) is not None:
            errors[event.event_id] = error
        if room is None or not room.is_settled or time.monotonic() > deadline:
            return
        shard.pause()


def _receive(shard: Shard, room: Room | None, origin: str, event: Event) -> str | None:
    inbox = shard.local(Inbox)
    if room is None or not room.is_joined:
        if not join_under_way(shard, event.room_id):
            return NOT_IN_ROOM
        hold(inbox, origin, event, [])
        return None
    if not is_allowed(room, origin):
        return SHUT_OUT
    outcome = verdict_on(room, event)
    if isinstance(outcome, Missing):
        hold(inbox, origin, event, outcome.parents)
        return None
    if event.event_id in inbox.awaited:
        release_children(room, inbox, event.event_id)
    return None if outcome.number else outcome.reason


def verdict_on(
    room: Room, event: Event, parent_states: Mapping[str, StateVersion] | None = None
) -> Received | Missing:
    """Like `room.receive`, but an event that is refused outright disturbs no other."""
    try:
        return room.receive_in_turn(event, parent_states or {})
    except MatrixError as refusal:
        if is_passing(refusal):
            raise
        return Received(Verdict.REJECTED, 0, refusal.message)


def is_passing(refusal: MatrixError) -> bool:
    """Whether it says nothing about the event, so that the sender must be made to try again."""
    return refusal.status == 429 or refusal.status >= 500


def hold(inbox: Inbox, origin: str, event: Event, missing_parents: list[str]) -> None:
    inbox.require_space(event.room_id, origin)
    inbox.add(origin, event)
    is_second = inbox.note_waiting(held_as(origin, event), missing_parents)
    inbox.call_for_work(event.room_id, origin, SECOND_IN_LINE_S if is_second else GRACE_S)


def release_children(room: Room, inbox: Inbox, event_id: str) -> None:
    """Judge what was waiting only for this event. A long queue is left to a drain."""
    waiting = inbox.awaited.pop(event_id)
    inbox.note_judged(event_id)
    for _ in range(MAX_RELEASED):
        if not waiting:
            return
        held = waiting.pop()
        room.shard.pause()
        child = inbox.get(held) if held.room_id == room.room_id else None
        # One that has another parent in the inbox comes up again when that is released.
        if child is None or any(map(inbox.is_seen_to, child.prev_events)):
            continue
        if not isinstance(verdict_on(room, child), Missing):
            inbox.remove(held)
            waiting += inbox.awaited.pop(child.event_id, [])
    inbox.call_for_work(room.room_id)
