"""Taking the events of a transaction: each gets its verdict, or a place in the inbox."""

import asyncio
import logging
from collections import deque
from contextlib import nullcontext
from itertools import islice

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import key_of
from cairn.federation.fetch.shard.releasing import release, release_children, sort_event
from cairn.federation.judge.shard.judging import absent_parents, first_needs, verdict_on
from cairn.federation.receive.shard import peers
from cairn.federation.receive.shard.crossed_joins import tell_if_void
from cairn.federation.receive.shard.removals import removes_member
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import SERVER_ACL
from cairn.rooms.actions.blocking import blocked_by
from cairn.rooms.ephemeral.receipts import ByRoom, receive_receipts
from cairn.rooms.gaps import expired
from cairn.rooms.inbox import arrivals
from cairn.rooms.inbox.escorts import SET_ASIDE, Escort, Escorted, size_of
from cairn.rooms.inbox.inbox import Inbox, no_space
from cairn.rooms.inbox.ordering import follow_links
from cairn.rooms.inbox.rows import UNVERIFIED
from cairn.rooms.inbox.unsaved import Unsaved
from cairn.rooms.intake import freezing
from cairn.rooms.membership.intents import join_under_way
from cairn.rooms.membership.roll_calls import call_roll, is_contested
from cairn.rooms.membership.rows import suggest_server
from cairn.rooms.membership.withdrawals import pass_on_withdrawal
from cairn.rooms.model import Missing
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.store.frozen import is_frozen
from cairn.rooms.unverified import blank_copies
from cairn.runtime import clock

logger = logging.getLogger(__name__)

NOT_IN_ROOM = "This server is not in the room"
SHUT_OUT = "The room's server ACL shuts this server out"
LONGEST_TURN_S = 0.025
UNVERIFIED_PAGE = 50
FETCH_PATIENCE_S = 3.0
"""How long a transaction is held for what its unsaved events lack. A 429 costs its sender more."""

_Outcomes = dict[str, str | Unsaved]
"""By ID, for the events that have an error, or cannot be acknowledged yet."""


@operation("federation.version_of")
def version_of(shard: Shard, room_id: str, origin: str = "") -> tuple[str, bool] | None:
    """A room's version, and whether that is final, which it is not until a first join ends."""
    if (room := open_room(shard, room_id)) is not None:
        return room.version.identifier, True
    if origin:
        suggest_server(shard, room_id, origin)
    intent = join_under_way(shard, room_id)
    return (intent.version, False) if intent else None


@operation("federation.receive_events", binds_request=True)
def receive_events(
    shard: Shard,
    index: int,
    origin: str,
    events: list[Event],
    receipts: ByRoom | None = None,
    assumed: dict[str, str] | None = None,
) -> dict[str, str]:
    """Errors by event ID. A rejected event is no error: it is stored, as its children need it.

    Receipts come last, since one of the events may be their reader's join.
    `assumed` has the versions in which events were read, by room, where that was not yet final.
    """
    outcomes = _receive_all(shard, origin, events, is_acknowledged=False, assumed=assumed)
    if stays := [o.stay for o in outcomes.values() if isinstance(o, Unsaved) and o.is_new]:
        shard.wait(asyncio.wait(stays, timeout=FETCH_PATIENCE_S))
        outcomes = _receive_all(shard, origin, events, is_acknowledged=False, assumed=assumed)
    errors = {event_id: o for event_id, o in outcomes.items() if isinstance(o, str)}
    if len(errors) < len(outcomes):
        raise no_space()
    if receipts:
        receive_receipts(shard, receipts)
    return errors


def _receive_all(
    shard: Shard,
    origin: str,
    events: list[Event],
    is_acknowledged: bool,
    assumed: dict[str, str] | None = None,
) -> _Outcomes:
    errors: _Outcomes = {}
    by_room: dict[str, deque[Event]] = {}
    for event in events:
        by_room.setdefault(event.room_id, deque()).append(event)
    put_off = None
    for room_id, waiting in by_room.items():
        try:
            while waiting:
                room = open_room(shard, room_id)
                if assumed and room_id in assumed:
                    _require_version(shard, room_id, assumed[room_id])
                with room.writing() if room else nullcontext():
                    _receive_some(shard, room, origin, waiting, errors, is_acknowledged)
                shard.pause()
        except MatrixError as refusal:
            if refusal.status != 429:
                raise
            put_off = refusal  # The next room's events may be what the full inbox waits for.
    if put_off:
        try:
            raise put_off
        finally:
            del put_off  # Its traceback refers to this frame, and cycles are collected late.
    return errors


def _require_version(shard: Shard, room_id: str, assumed: str) -> None:
    if (found := version_of(shard, room_id)) and found[0] != assumed:
        raise retry_later("The room's version has only just become known", 100)


@operation("federation.receiving.set_aside", binds_request=True)
def set_aside(
    shard: Shard, index: int, escort: Escort, events: list[Event], receipts: ByRoom | None = None
) -> bool:
    """False if they must come by `receive_events`, as when it would have an error to give."""
    readers = {receipt.user_id for of_room in (receipts or {}).values() for receipt in of_room}
    if any(event.membership == "join" and event.state_key in readers for event in events):
        return False
    for room_id in {event.room_id for event in events}:
        room = open_room(shard, room_id)
        if room is None or not room.is_joined or not is_allowed(room, escort.origin):
            return False
        if escort.origin not in room.joined_servers or is_frozen(shard, room_id):
            return False
        old = (event for event in events if room.head.horizon and event.room_id == room_id)
        if any(expired.is_hidden(room, event, escort.origin) for event in old):
            return False
        if not shard.local(Inbox).has_space(room_id, escort.origin, size_of(escort, events)):
            return False
    if not shard.local(Escorted).add(escort, events):
        return False
    if receipts:
        shard.pause()
        receive_receipts(shard, receipts)
    return True


@operation("federation.let_through")
def let_through(shard: Shard, index: int, name: str) -> None:
    """Call this once the escort's EDUs are stored.

    A full inbox takes these events too, since it may be full of their descendants. Their space in
    its share was reserved when they were set aside.
    """
    if (row := SET_ASIDE.get(shard, name)) is not None:
        _receive_all(shard, row[0].origin, row[1], is_acknowledged=True)
        shard.local(Escorted).remove(*row)


@operation("federation.hold_unverified", binds_request=True)
def hold_unverified(shard: Shard, room_id: str, origin: str, event_id: str, json: bytes) -> str:
    """Keep an event whose signer's keys cannot be fetched just now. Gives an error, or nothing."""
    room = open_room(shard, room_id)
    if not (room and room.is_joined) and not join_under_way(shard, room_id):
        return NOT_IN_ROOM
    if room and not is_allowed(room, origin):
        return SHUT_OUT
    if is_frozen(shard, room_id):
        return freezing.FROZEN
    inbox = shard.local(Inbox)
    try:
        if refusal := inbox.refusal(room_id, origin, len(json)):
            return refusal
    except MatrixError:
        if UNVERIFIED.get(shard, key_of(room_id, origin, event_id)) is None:
            peers.ask_about(shard, room_id, origin)
            raise
    inbox.add_unverified(room_id, origin, event_id, json)
    return ""


@operation("federation.unverified_events")
def unverified_events(shard: Shard, room_id: str, origin: str, after: str) -> dict[str, bytes]:
    return dict(islice(shard.local(Inbox).unverified(room_id, origin, after), UNVERIFIED_PAGE))


@operation("federation.settle_unverified")
def settle_unverified(
    shard: Shard, room_id: str, origin: str, outcomes: dict[str, Event | None]
) -> None:
    """None stands for an event that proved to be forged."""
    room, inbox = open_room(shard, room_id), shard.local(Inbox)
    for event_id, event in outcomes.items():
        if event is not None:
            inbox.store(origin, event)
            if room and room.is_joined:
                sort_event(room, origin, event)
            else:
                inbox.ask_to_sort(room_id)
        inbox.remove_unverified(room_id, origin, event_id)
    if room and room.head.gaps:
        with room.writing():
            follow_links(room)


def _receive_some(
    shard: Shard,
    room: Room | None,
    origin: str,
    waiting: deque[Event],
    errors: _Outcomes,
    is_acknowledged: bool,
) -> None:
    """The room is kept for a while. Otherwise transactions would take turns and all end late."""
    deadline = clock.monotonic_s() + LONGEST_TURN_S
    while waiting:
        event = waiting.popleft()
        if (error := _receive(shard, room, origin, event, is_acknowledged)) is not None:
            errors[event.event_id] = error
        elif room and room.head.horizon and expired.is_hidden(room, event, origin):
            errors[event.event_id] = expired.NOT_SHOWN
        if room is None or not room.is_settled or clock.monotonic_s() > deadline:
            return
        shard.pause()


def _receive(
    shard: Shard, room: Room | None, origin: str, event: Event, is_acknowledged: bool
) -> str | Unsaved | None:
    inbox = shard.local(Inbox)
    if room is None or not room.is_joined:
        if join_under_way(shard, event.room_id):
            if not is_acknowledged and (
                refusal := inbox.refusal(event.room_id, origin, len(event.json), event)
            ):
                return refusal
            inbox.store(origin, event)
            inbox.ask_to_sort(event.room_id)
            return None
        pass_on_withdrawal(shard, event)
        if not (room and origin in room.joined_servers and is_contested(room)):
            return NOT_IN_ROOM
        if blocked_by(shard, room.room_id) is not None:
            return NOT_IN_ROOM
        call_roll(room, origin)
    if event.type == SERVER_ACL:
        blank_copies.offer(room, event)  # An empty copy shuts out the server that has the true one.
    if not is_allowed(room, origin):
        return SHUT_OUT
    # Once our last member is out, no server would tell us of that again.
    is_refused = freezing.is_frozen_out(room, event) and not removes_member(room, event)
    if is_refused and not is_acknowledged:
        return freezing.FROZEN
    if blank_copies.is_relayed_blank(event, room.version, origin):
        return blank_copies.RELAYED
    if arrivals.is_relayed_history(room, event, origin):
        return arrivals.RELAYED
    backlog = inbox.backlogs.get(room.room_id)
    if backlog and not backlog.waiters.keys().isdisjoint(event.prev_events):
        missing = Missing(absent_parents(room, event), [])
        return _hold_somewhere(room, origin, event, missing, is_acknowledged)
    outcome = verdict_on(room, origin, event)
    if isinstance(outcome, Missing):
        return _hold_somewhere(room, origin, event, outcome, is_acknowledged)
    if inbox.backlogs:
        release_children(room, event.event_id)
    is_new = outcome.number and not outcome.is_duplicate
    if is_new and room.is_settled and server_of(event.sender) not in room.joined_servers:
        tell_if_void(room, event.sender, outcome.number)
    return None if outcome.number else outcome.reason


def _hold_somewhere(
    room: Room, origin: str, event: Event, missing: Missing, is_acknowledged: bool
) -> str | Unsaved | None:
    """In memory, if others have filled the share. Its sender then repeats it, until it is here."""
    inbox = room.shard.local(Inbox)
    try:
        return hold(room, origin, event, missing, is_acknowledged)
    except MatrixError as refusal:
        if refusal.status != 429:
            raise
        if inbox.is_saved(origin, event):
            return None
        peers.ask_about(room.shard, room.room_id, origin)
        if not inbox.may_wait_unsaved(room.room_id, origin, len(event.json)):
            raise
    # It may have been judged or shown since it last came, while its parents are still missing.
    record = room.events.find(event.event_id)
    if (record and record.has_place) or event.event_id in inbox.refused:
        return None
    if (unsaved := inbox.add_unsaved(origin, event, lacks := first_needs(missing))) is None:
        raise no_space()
    inbox.note_heard(room.room_id, origin)
    if not lacks:
        release(room, [inbox.backlogs[room.room_id].waiters[event.event_id]])
    follow_links(room)
    return unsaved


def hold(
    room: Room, origin: str, event: Event, missing: Missing, is_acknowledged: bool = False
) -> str | None:
    """Keep an event that a server has sent us, or say why not. Needs `writing()`."""
    inbox = room.shard.local(Inbox)
    if inbox.dropped_behind(room.room_id, event.event_id):
        return None
    if not is_acknowledged and (
        refusal := inbox.refusal(room.room_id, origin, len(event.json), event)
    ):
        return refusal
    waiter = inbox.add(origin, event, room.current)
    inbox.backlogs[room.room_id].note(waiter, first_needs(missing), origin)
    inbox.note_heard(room.room_id, origin)
    if not waiter.lacks:
        release(room, [waiter])
    follow_links(room)
    return None
