"""The shard's side of our user's join through another server."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.inbound.arrivals import ARRIVALS, Arrival
from cairn.federation.inbound.gaps import unplaced
from cairn.federation.inbound.inbox import NO_ORIGIN, Inbox
from cairn.federation.inbound.left_out_store import forget_left_out
from cairn.federation.inbound.receiving import hold
from cairn.federation.inbound.releasing import release_children, sort_trays
from cairn.federation.inbound.unfinished_joins import UNFINISHED, could_lose_to_leave
from cairn.federation.inbound.unverified_report import REFUSED_JOINS
from cairn.protocol.errors import forbidden, retry_later
from cairn.protocol.events import Event
from cairn.protocol.membership import is_restricted, join_rule_of
from cairn.protocol.names import JOIN_AUTHORISER
from cairn.protocol.versions import room_version
from cairn.rooms.model import Found, Missing, Verdict
from cairn.rooms.registry import open_room, room_for_import
from cairn.rooms.remote.debts import DEBTS
from cairn.rooms.remote.intents import end_join, intend_join, join_under_way
from cairn.rooms.remote.outbound_log import OutboundLog
from cairn.rooms.room import Room
from cairn.runtime.clock import now_ms

JUDGING_PATIENCE_MS = 60_000


@operation("federation.join_status")
def join_status(shard: Shard, room_id: str, user_id: str) -> tuple[bool, bool, bool]:
    """Whether the user is in the room, whether this server is, and whether a join is under way."""
    room = open_room(shard, room_id)
    is_member = room is not None and room.membership(user_id) == "join"
    return is_member, bool(room and room.is_joined), join_under_way(shard, room_id) is not None


@operation("federation.begin_join")
def begin_join(
    shard: Shard, room_id: str, join_id: str, version: str, made_ms: int = 0, joiner: str = ""
) -> bool:
    """Take the room's join lock. False if another join holds it, or this one must be made anew."""
    if could_lose_to_leave(shard, room_id, made_ms):
        return False
    if open_room(shard, room_id) is not None:
        room_for_import(shard, room_id, room_version(version))
    else:
        # This drops what came for a join that failed, read in the version that its server named.
        sort_trays(shard, room_id)
    return intend_join(shard, room_id, join_id, version, joiner)


@operation("federation.would_overtake")
def would_overtake(shard: Shard, room_id: str, resident: str, join: Event) -> bool:
    """Whether the resident may lack events of ours, which the join's answer would then replace."""
    room = open_room(shard, room_id)
    if room is None or room.is_joined or set(room.extremities) <= set(join.auth_events):
        return False
    return _is_owed(shard, room_id, resident)


@operation("federation.needs_leave_first")
def needs_leave_first(shard: Shard, room_id: str, resident: str, join: Event, left_ms: int) -> bool:
    """Whether a join would fail for a leave that the resident has yet to take or to judge.

    It takes the user for a member, and so names no authoriser. A leave that it has acknowledged may
    never be judged, so that is not awaited for long.
    """
    room = open_room(shard, room_id)
    if room is None or JOIN_AUTHORISER in join.content:
        return False
    found = (room.lookup(event_id) for event_id in join.auth_events)
    cited = {each.entry.event.key: each.entry.event for each in found if isinstance(each, Found)}
    member = cited.get(join.key)
    if member is None or member.membership != "join":
        return False
    if not is_restricted(join_rule_of(cited.get), room.version):
        return False
    return abs(now_ms() - left_ms) < JUDGING_PATIENCE_MS or _is_owed(shard, room_id, resident)


def _is_owed(shard: Shard, room_id: str, resident: str) -> bool:
    is_in_debt = DEBTS.get(shard, room_id, resident) is not None
    return is_in_debt or shard.local(OutboundLog).is_owed(room_id, resident)


@operation("federation.begin_import")
def begin_import(shard: Shard, room_id: str, version: str, join_id: str) -> None:
    room = room_for_import(shard, room_id, room_version(version))
    with room.writing():
        if not room.is_joined:
            forget_left_out(room)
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


@operation("federation.finish_import")
def finish_import(
    shard: Shard, room_id: str, version: str, join: Event, ancestors: list[str]
) -> None:
    room = room_for_import(shard, room_id, room_version(version))
    with room.writing():
        was_joined, state = room.is_joined, room.finish_import(join).state_before
        if not was_joined:
            _drop_history(room, join, set(ancestors))
        is_known = len(join.prev_events) == 1 and state is not None
        parent_states = {join.prev_events[0]: state or 0} if is_known else {}
        ARRIVALS.put(shard, room_id, value=Arrival(join.depth, parent_states, join.sender))
        REFUSED_JOINS.delete(shard, room_id)
        UNFINISHED.delete(shard, room_id, join.sender)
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


@operation("federation.add_own_join")
def add_own_join(shard: Shard, room_id: str, version: str, join: Event, resident: str) -> bool:
    """Store a join that another server has let into a room that we were in already.

    False means that it waits in the inbox for its parents.
    """
    room = room_for_import(shard, room_id, room_version(version))
    with room.writing():
        outcome = room.receive(join)
        if isinstance(outcome, Missing):
            if refusal := hold(room, resident, join, outcome):
                raise retry_later(refusal, 5000)
            return False
        release_children(room, join.event_id)
    if outcome.verdict is not Verdict.ACCEPTED:
        raise forbidden(outcome.reason or "The room does not allow the join")
    return True
