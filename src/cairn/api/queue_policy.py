"""Which calls wait in a busy worker's queue, and for how long before new ones are refused.

These are the calls whose number follows the load that is offered, and not what was accepted.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from cairn.accounts.account_data import read_account_data
from cairn.accounts.backups import room_keys_page
from cairn.accounts.key_queries import published_keys
from cairn.cluster.admission_queue import (
    FIRST_WRITE,
    HELD,
    INGEST,
    READS,
    Kind,
    Policy,
    Stage,
    Ticket,
)
from cairn.cluster.shard.operations import Operation
from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.events import Event
from cairn.rooms.actions.sending import send_message, send_state
from cairn.rooms.history.dates import find_by_date
from cairn.rooms.history.pages import read_context, read_messages, read_pages_ahead
from cairn.rooms.history.relations import read_relations, read_threads
from cairn.rooms.history.state_pages import read_listed, read_state
from cairn.rooms.notifications.unread import list_notifications, read_notifications
from cairn.rooms.sync.catch_up import Question, catch_up, count_unread
from cairn.rooms.sync.key_changes import tracked_changes
from cairn.rooms.views.news import Viewer
from cairn.runtime.parties import party
from cairn.services.accounts.push_rules import read_rules

CLIENT_PATIENCE_S = 10.0
"""Clients give up at 30 s, and take a 429 well."""
SERVER_PATIENCE_S = 40.0
"""Servers give up at 60 s, and back off for minutes after a few refusals."""


def _by_room(room_id: str, *_: object) -> Ticket:
    return Ticket(room_id)


def _by_first_room(index: int, origin: str, events: list[Event], *_: object) -> Ticket:
    return Ticket(events[0].room_id if events else origin)


def _by_user(subject: str | int, user_id: str, *_: object) -> Ticket:
    return Ticket(user_id)


def _by_viewer(subject: str | int, viewer: Viewer, *_: object) -> Ticket:
    return Ticket(viewer.user_id)


def _by_asker(index: int, question: Question) -> Ticket:
    stage = Stage.OPENING if question.since is None or question.full_state else Stage.WHOLE
    return Ticket(question.viewer.user_id, Stage.FOLLOW_UP if question.through else stage)


def _by_page(room_id: str, user_id: str, selection: object, place: object) -> Ticket:
    return Ticket(user_id, Stage.OPENING if place is None else Stage.FOLLOW_UP)


def _by_key_page(user_id: str, *_: object) -> Ticket:
    return Ticket(user_id, Stage.FOLLOW_UP)  # Its reply has begun.


def _by_party(*_: object) -> Ticket:
    return Ticket(party())


def _hold(
    kind: Kind, patience_s: float, ticket_of: Callable[..., Ticket], *held: Operation[Any, Any]
) -> None:
    HELD.update({each.name: Policy(kind, patience_s, ticket_of) for each in held})


_hold(INGEST, SERVER_PATIENCE_S, _by_first_room, receive_events)
for _send in (send_message, send_state):
    HELD[_send.name] = replace(FIRST_WRITE, kind=INGEST, ticket_of=_by_room)
_hold(READS, CLIENT_PATIENCE_S, _by_asker, catch_up)
_hold(READS, CLIENT_PATIENCE_S, _by_viewer, read_messages, read_pages_ahead, read_context)
_hold(READS, CLIENT_PATIENCE_S, _by_viewer, read_relations, read_threads)
_hold(READS, CLIENT_PATIENCE_S, _by_viewer, count_unread, read_notifications, list_notifications)
_hold(READS, CLIENT_PATIENCE_S, _by_user, find_by_date, tracked_changes)
_hold(READS, CLIENT_PATIENCE_S, _by_page, read_state)
_hold(READS, CLIENT_PATIENCE_S, _by_party, published_keys)
_hold(READS, CLIENT_PATIENCE_S, _by_party, read_account_data, read_rules)
_hold(READS, CLIENT_PATIENCE_S, _by_key_page, room_keys_page)
HELD[read_listed.name] = Policy(READS, CLIENT_PATIENCE_S, _by_page, read_state.name)
