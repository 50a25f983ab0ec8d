"""The shard's side of our user's join through another server."""

import enum

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard.absences import note_return
from cairn.federation.fetch.shard.gaps import unplaced
from cairn.federation.fetch.shard.releasing import release_children, sort_trays
from cairn.federation.receive.shard.receiving import hold
from cairn.federation.verify.shard.left_out_store import GIVEN_UP, forget_left_out
from cairn.federation.verify.shard.unverified_report import REFUSED_JOINS
from cairn.protocol.errors import forbidden, retry_later
from cairn.protocol.events import Event
from cairn.protocol.membership import is_restricted, join_rule_of
from cairn.protocol.names import JOIN_AUTHORISER
from cairn.protocol.versions import room_version
from cairn.rooms.inbox.arrivals import ARRIVALS, Arrival
from cairn.rooms.inbox.inbox import NO_ORIGIN, Inbox
from cairn.rooms.membership.intents import JOINS, end_join, intend_join, join_under_way
from cairn.rooms.membership.outdated_joins import end_taken_back
from cairn.rooms.model import Found, Missing, Verdict
from cairn.rooms.outbox.debts import DEBTS
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.registry import open_room, room_for_import
from cairn.rooms.room import Room


class Lag(enum.Enum):
    """How far a resident is behind our last events, going by its template for a join."""

    NONE = "not at all"
    UNDELIVERED = "it lacks events of ours, which the join's answer would replace"
    UNJUDGED = "it has acknowledged the member's leave, and still sees a member"
    UNJUDGED_AND_BARRING = "the same, so it names no authoriser where the join needs one"


def begin_join(
    shard: Shard, room_id: str, join_id: str, version: str, server: str, front: str = ""
) -> None:
    """It displaces the joins whose fronts are dead, or whose servers named another version."""
    if is_known := open_room(shard, room_id) is not None:
        room_for_import(shard, room_id, room_version(version))
    if (other := join_under_way(shard, room_id)) is None or other.version != version:
        JOINS.delete_under(shard, room_id)
    if not is_known:
        # This drops what came for a join that failed, read in the version that its server named.
        sort_trays(shard, room_id)
    intend_join(shard, room_id, join_id, version, server, front)


@operation("federation.lag_of")
def lag_of(shard: Shard, room_id: str, resident: str, join: Event) -> Lag:
    if (room := open_room(shard, room_id)) is None:
        return Lag.NONE
    found = (room.lookup(event_id) for event_id in join.auth_events)
    cited = {each.entry.event.key: each.entry for each in found if isinstance(each, Found)}
    member = cited.get(join.key)
    is_stale = (
        member is not None
        and (member.event.membership, room.membership(join.sender)) == ("join", "leave")
        and member.number < room.state_number(join.key)
    )
    rule = join_rule_of({key: entry.event for key, entry in cited.items()}.get)
    bars = is_stale and is_restricted(rule, room.version) and JOIN_AUTHORISER not in join.content
    may_replace = not room.is_joined and not set(room.extremities) <= set(join.auth_events)
    if (bars or may_replace) and is_unsent(shard, room_id, resident):
        return Lag.UNDELIVERED
    return Lag.UNJUDGED_AND_BARRING if bars else Lag.UNJUDGED if is_stale else Lag.NONE


@operation("membership.is_owed")
def is_owed(shard: Shard, room_id: str, resident: str) -> bool:
    return DEBTS.get(shard, room_id, resident) is not None or is_unsent(shard, room_id, resident)


@operation("membership.is_unsent")
def is_unsent(shard: Shard, room_id: str, resident: str) -> bool:
    return shard.local(OutboundLog).is_unsent(room_id, resident)


@operation("federation.begin_import")
def begin_import(shard: Shard, room_id: str, version: str, join_id: str) -> None:
    room = room_for_import(shard, room_id, room_version(version))
    with room.writing():
        if not room.is_joined:
            forget_left_out(room)
            GIVEN_UP.delete_under(shard, room_id)
        room.begin_import(join_id)


@operation("federation.import_events")
def import_events(
    shard: Shard, room_id: str, version: str, join_id: str, events: list[Event], state: list[str]
) -> list[str]:
    """Store part of the answer. Gives the events that must wait for their auth events."""
    room = room_for_import(shard, room_id, room_version(version))
    with room.writing():
        waiting = unplaced(room.add_outliers(events))
        unknown = set(room.unknown_among(state))
        room.import_state(join_id, [event_id for event_id in state if event_id not in unknown])
    return waiting


@operation("federation.least_waiting_depth")
def least_waiting_depth(shard: Shard, room_id: str, at_most: int) -> int:
    inbox = shard.local(Inbox)
    firsts = (next(iter(inbox.events(room_id, origin)), None) for origin in inbox.origins(room_id))
    return min([at_most, *(event.depth for event in firsts if event)])


def finish_import(
    shard: Shard, room_id: str, version: str, join: Event, ancestors: list[str]
) -> None:
    room = room_for_import(shard, room_id, room_version(version))
    with room.writing():
        was_joined, has_stayed = room.is_joined, bool(room.head.tips)
        state = (entry := room.finish_import(join)).state_before
        end_taken_back(room, join.sender)
        if not was_joined:
            _drop_history(room, join, set(ancestors))
        if has_stayed and not was_joined:
            note_return(room, entry.number)
        is_known = len(join.prev_events) == 1 and state is not None
        parent_states = {join.prev_events[0]: state or 0} if is_known else {}
        ARRIVALS.put(shard, room_id, value=Arrival(join.depth, parent_states, join.sender))
        REFUSED_JOINS.delete(shard, room_id)
        end_join(shard, room_id, join.event_id)
    shard.local(Inbox).ask_to_sort(room_id)
    shard.local(Inbox).ask_to_verify(room_id, NO_ORIGIN)


def _drop_history(room: Room, join: Event, ancestors: set[str]) -> None:
    """The join's ancestors were sent for an earlier one, whose answer we never stored.

    Released, they would follow their own descendants. Scrollback fetches them in their place.
    """
    inbox = room.shard.local(Inbox)
    for origin in inbox.origins(room.room_id):
        for event in inbox.events(room.room_id, origin):
            if event.depth >= join.depth:
                break
            if event.event_id in ancestors:
                inbox.delete(room.room_id, origin, event.depth, event.event_id)
                if backlog := inbox.backlogs.get(room.room_id):
                    backlog.drop(event.event_id, origin, event.depth)
            room.shard.pause()


def add_own_event(shard: Shard, version: str, event: Event, resident: str) -> bool:
    """Store a member's event that another server has taken, in a room that we are in already.

    False means that it waits in the inbox for its parents.
    """
    room = room_for_import(shard, event.room_id, room_version(version))
    with room.writing():
        outcome = room.receive(event)
        if isinstance(outcome, Missing):
            if refusal := hold(room, resident, event, outcome):
                raise retry_later(refusal, 5000)
            return False
        release_children(room, event.event_id)
    if outcome.verdict is not Verdict.ACCEPTED:
        raise forbidden(outcome.reason or "The room does not allow that")
    return True
