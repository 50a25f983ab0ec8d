"""Judging the inbox's events, each as soon as the last thing that it lacked is in the room."""

import logging
from collections import deque
from collections.abc import Iterable
from functools import partial

from cairn.cluster.shard.shard import Shard
from cairn.federation.judge.shard.judging import States, absent_parents, first_needs, verdict_on
from cairn.protocol.events import Event
from cairn.rooms.inbox.arrivals import arrival_in, is_relayed_history
from cairn.rooms.inbox.backlog import Waiter
from cairn.rooms.inbox.built_on import copy_to_judge
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.inbox.ordering import follow_links
from cairn.rooms.membership.intents import join_under_way
from cairn.rooms.membership.withdrawals import pass_on_withdrawal
from cairn.rooms.model import Missing
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room
from cairn.runtime import clock
from cairn.runtime.backoff import Backoff

logger = logging.getLogger(__name__)

TURN_S = 0.01
"""How long released events keep the room from other writers."""
LONGEST_TURN_S = 0.1
"""A turn is as long as the wait for it, or arrivals would add to a queue faster than it drains."""
AFTER_FAULT = Backoff(1.0, 60.0)


def judge(room: Room, waiter: Waiter, states: States) -> list[Waiter]:
    """Give a waiter its verdict, or note what it still lacks. Gives those that this makes ready.

    `states` need not have our join's parent, whose state is known, and so is never fetched.
    """
    inbox = room.shard.local(Inbox)
    if (copy := copy_to_judge(room, waiter)) is not None:
        outcome = verdict_on(room, *copy, {**arrival_in(room).parent_states, **states})
        if isinstance(outcome, Missing):
            if waiter.copies:
                inbox.backlogs[room.room_id].note(waiter, first_needs(outcome), copy[0])
            return []
        inbox.note_verdict(waiter.event_id, outcome)
    return inbox.settle(room.room_id, waiter.event_id) if waiter.copies else []


def release_children(room: Room, event_id: str) -> None:
    """Call this, inside `writing()`, for an event that came into the room past the inbox."""
    if ready := room.shard.local(Inbox).settle(room.room_id, event_id):
        release(room, ready)
    follow_links(room)


def release(room: Room, waiters: Iterable[Waiter]) -> None:
    """Judge these and their descendants: for one turn now, inside `writing()`, and then later."""
    ready = deque(waiters)
    try:
        _take_turn(room, ready)
    finally:
        release_later(room.shard, room.room_id, ready)


def release_later(shard: Shard, room_id: str, waiters: Iterable[Waiter]) -> None:
    """In an operation of their own, so that a long queue holds up no other."""
    if (ready := deque(waiters)) and shard.is_open:
        shard.tasks.spawn(_keep_releasing(shard, room_id, ready))


def sort_trays(shard: Shard, room_id: str) -> bool:
    """Find what each event in a room's trays lacks. False if that must wait for a join."""
    room, inbox = open_room(shard, room_id), shard.local(Inbox)
    if (room is None or not room.is_joined) and join_under_way(shard, room_id):
        return False
    for origin in inbox.origins(room_id):
        for event in inbox.events(room_id, origin):
            if room is None or not room.is_joined:
                pass_on_withdrawal(shard, event)
            if room is None:  # It was kept for a join that failed.
                inbox.delete(room_id, origin, event.depth, event.event_id)
            else:
                sort_event(room, origin, event)
            shard.pause()
    if room is not None:
        with (room := require_room(shard, room_id)).writing():
            follow_links(room)
    return True


def sort_event(room: Room, origin: str, event: Event) -> None:
    """Find what an event in a tray lacks."""
    inbox, lacks = room.shard.local(Inbox), absent_parents(room, event)
    if is_relayed_history(room, event, origin):
        inbox.discard(room.room_id, origin, event.depth, event.event_id)
    elif inbox.get(room.room_id, origin, event.depth, event.event_id) is not None:
        backlog = inbox.backlogs[room.room_id]
        waiter = backlog.add(event.event_id, origin, event.depth)
        backlog.note(waiter, lacks, origin)
        inbox.recall_descent(room.room_id, origin, event.depth, waiter)
        if not lacks:
            release_later(room.shard, room.room_id, [waiter])


async def _keep_releasing(shard: Shard, room_id: str, ready: deque[Waiter]) -> None:
    faults = 0
    while ready:
        try:
            await shard.run(partial(_release_all, shard, room_id, ready))
        except Exception as error:
            logger.warning("Events in %s cannot be judged just now: %r", room_id, error)
            ready.rotate(-1)
            faults += 1
            await AFTER_FAULT.wait(faults)


def _release_all(shard: Shard, room_id: str, ready: deque[Waiter]) -> None:
    ended = clock.monotonic_s()
    while ready:
        room = require_room(shard, room_id)
        with room.writing():
            _take_turn(room, ready, min(clock.monotonic_s() - ended, LONGEST_TURN_S))
        ended = clock.monotonic_s()
        shard.pause()


def _take_turn(room: Room, ready: deque[Waiter], waited_s: float = 0.0) -> None:
    """A waiter stays in `ready` until it is judged, so a fault loses none."""
    started, call = clock.monotonic_s(), room.shard.call
    while ready and room.is_settled:
        if clock.monotonic_s() - started > max(TURN_S, 0.0 if call.is_background else waited_s):
            break
        room.shard.pause()
        ready.extend(judge(room, ready[0], {}))
        ready.popleft()
    follow_links(room)
