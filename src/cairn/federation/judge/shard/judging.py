"""Handing one event to its room, with what the inbox knows of it. Nothing is fetched here."""

from collections.abc import Mapping, Sequence

from msgspec import Struct

from cairn.federation.judge.shard import emptied
from cairn.federation.verify.shard.left_out_store import restore
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.versions import EventIds
from cairn.rooms.inbox.built_on import is_built_on
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.inbox.ordering import earliest_shown_after, follow_links
from cairn.rooms.membership.outsiders import spend
from cairn.rooms.model import Missing, Received, StateVersion, Verdict
from cairn.rooms.room import Room
from cairn.rooms.store.record import PLACED
from cairn.rooms.write import failures, unjudged

States = Mapping[str, StateVersion]


class _Delivery(Struct, gc=False):
    room: Room
    origin: str
    event: Event
    leads_to: Sequence[str]
    hidden_parents: tuple[str, ...] = ()
    follows_unstored: bool = False
    state_at_receipt: StateVersion = 0
    descendant: int = 0
    has_waiting_child: bool = False

    def keeps_refused(self, is_void: bool) -> bool:
        # Once one is passed over, so are its refused descendants, which could open a gap to it.
        if not self.follows_unstored and spend(self.room.shard, self.origin, len(self.event.json)):
            return True
        return not is_void and is_built_on(self.room, [self.event.event_id, *self.leads_to])


def verdict_on(
    room: Room,
    origin: str,
    event: Event,
    parent_states: States | None = None,
    leads_to: Sequence[str] = (),
    ahead_of: str = "",
) -> Received | Missing:
    """Like `room.receive`, but an event that is refused outright disturbs no other.

    One that is rejected or soft-failed is stored only within its origin's quota. But a soft-failed
    state event that a member builds on is the room's state, whoever sent it, and is always stored.
    `leads_to` names descendants that the inbox waits for. `ahead_of` is one that is known to
    descend from this very event, by links that the inbox does not hold.
    """
    states, delivery = parent_states or {}, _Delivery(room, origin, event, leads_to)
    inbox = room.shard.local(Inbox)
    passed_over, backlog = inbox.passed_over, inbox.backlogs.get(room.room_id)
    if backlog:
        follow_links(room)
        delivery.has_waiting_child = event.event_id in backlog.children
        delivery.descendant = earliest_shown_after(room, backlog, event.event_id, ahead_of)
        if waiter := backlog.waiters.get(event.event_id):
            body = event if room.version.event_ids is EventIds.CHOSEN else None
            delivery.state_at_receipt = inbox.state_at_receipt(room.room_id, waiter, body)
    if passed_over.used_bytes:
        for parent in absent_parents(room, event):
            if known := passed_over.get((room.room_id, parent)):
                state, is_whole = known
                states, delivery.follows_unstored = {**states, parent: state}, True
                if is_whole:
                    delivery.hidden_parents += (parent,)
    if room.head.has_left_out:
        restore(room, event.auth_events)
    writes = room.shard.store.write_count
    try:
        outcome = room.receive_in_turn(event, states, delivery)
    except MatrixError as refusal:
        if is_passing(refusal):
            raise
        return Received(Verdict.REJECTED, 0, refusal.message)
    except Exception as failure:
        # This closes the shard, whose next owner would take the event from the inbox again.
        if room.shard.is_open and room.shard.store.write_count != writes:
            failures.note(failures.write_of(event), failure)
        raise
    if isinstance(outcome, Received) and outcome.state_after is not None:
        is_whole = set(absent_parents(room, event)).issubset(delivery.hidden_parents)
        passed_over[room.room_id, event.event_id] = outcome.state_after, is_whole
        if room.head.stranded_needs:
            unjudged.note_arrival(room, room.events.fingerprint(event.event_id))
    if room.head.has_left_out:
        restore(room, [event.event_id])
    if isinstance(outcome, Received) and outcome.number and emptied.has_no_content(event):
        emptied.note(room, [outcome.number])
    return outcome


def is_passing(refusal: MatrixError) -> bool:
    """Whether it says nothing about the event, so that the sender must be made to try again."""
    return refusal.status == 429 or refusal.status >= 500


def absent_parents(room: Room, event: Event) -> list[str]:
    backlog = room.shard.local(Inbox).backlogs.get(room.room_id)
    waiting = backlog.waiters if backlog else {}
    return [
        parent
        for parent in event.prev_events
        if parent in waiting or not (record := room.events.find(parent)) or ~record.flags & PLACED
    ]


def first_needs(missing: Missing) -> list[str]:
    """Auth events are nearly always ancestors, and so come with the parents."""
    return missing.parents or missing.auth_events
