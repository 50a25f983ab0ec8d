"""Invites of ours that another server may have taken, until their room has them too.

The row is committed before the invite is signed, so one whose front has died is withdrawn as well.

Synapse holds the invite that it signed last to be its user's membership, and cannot join them if
the room prefers another. So a retry sends the same event, whichever request arrives first, and a
different invite of that user waits.
"""

import msgspec

from cairn.accounts.errands import WITHDRAW_INVITE, offer_errand
from cairn.cluster.budget.classes import WORKING
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import is_same_json
from cairn.protocol.errors import retry_later
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.remote.expected_invites import is_judged
from cairn.rooms.room import Room
from cairn.runtime.clock import now_ms

HANDSHAKE_MS = 120_000
"""A handshake that takes longer is given up, and can no longer be completed."""
REQUEST_MS = 35_000
"""By then a request has timed out, or its front has died."""
RESEND_MS = 300_000
"""An older event is not sent again, as it forks the room further and further back."""
MAX_KEPT_BYTES = 4096


class FailedInvite(msgspec.Struct, array_like=True):
    room_id: str
    event_id: str
    invitee: str
    depth: int
    sent_ms: int
    sender: str = ""
    """If empty, it is the errand's user."""
    event: Event | None = None
    """For a retry, unless it is large."""
    open_requests: int = 0
    is_resent: bool = False
    is_declined: bool = False
    """Then the row outlasts its handshake, so that the next invite is not taken for a repeat."""


SENT = Records(
    242,
    "invites that await a signature",
    FailedInvite,
    Retention(Keep.EXPIRES, "For about two minutes after its last request.", (WORKING,)),
)
"""By room and event ID."""


def begin_request(room: Room, invite: Event) -> Event:
    """Gives the event to send: this one, or the earlier one that it repeats."""
    shard, room_id, invitee = room.shard, room.room_id, invite.key[1]
    rows = _rows_of(room, invitee)
    if server_of(invitee) not in room.joined_servers:  # Its user may since have declined, unheard.
        rows = list(filter(_is_open, rows))
    for row in rows:
        if row.event and _stands_for(row.event, invite) and not is_judged(room, row.event):
            row.sent_ms, row.open_requests, row.is_resent = now_ms(), row.open_requests + 1, True
            SENT.put(shard, room_id, row.event_id, value=row)
            return row.event
    wait_for_open_requests(room, invitee)
    row = FailedInvite(room_id, invite.event_id, invitee, invite.depth, now_ms(), invite.sender)
    row.event, row.open_requests = invite if len(invite.json) <= MAX_KEPT_BYTES else None, 1
    SENT.put(shard, room_id, invite.event_id, value=row)
    return invite


def note_declined(room: Room, invitee: str) -> None:
    """Their server ends the event whatever we answer, and would not show it again."""
    for row in _rows_of(room, invitee):
        if not row.is_declined:
            row.event, row.open_requests, row.is_declined = None, 0, True
            SENT.put(room.shard, room.room_id, row.event_id, value=row)


def wait_for_open_requests(room: Room, invitee: str) -> None:
    if any(map(_is_open, _rows_of(room, invitee))):
        raise retry_later("Another invite of that user is under way", 1000)


def _rows_of(room: Room, invitee: str) -> list[FailedInvite]:
    return [row for _, row in SENT.under(room.shard, room.room_id) if row.invitee == invitee]


def _is_open(row: FailedInvite) -> bool:
    return row.open_requests > 0 and abs(now_ms() - row.sent_ms) < REQUEST_MS


def _stands_for(earlier: Event, invite: Event) -> bool:
    return (
        earlier.sender == invite.sender
        and is_same_json(earlier.content, invite.content)
        and set(earlier.auth_events) == set(invite.auth_events)
        and abs(invite.origin_server_ts - earlier.origin_server_ts) < RESEND_MS
    )


def end_request(room: Room, event_id: str, may_be_taken: bool) -> None:
    """For one that failed. A server in the room gets no withdrawal, so its row awaits a retry."""
    shard, room_id = room.shard, room.room_id
    if (row := SENT.get(shard, room_id, event_id)) is None or row.is_declined:
        return
    row.open_requests = max(0, row.open_requests - 1)
    if not (may_be_taken or row.is_resent):
        SENT.delete(shard, room_id, event_id)
    elif row.open_requests or server_of(row.invitee) in room.joined_servers:
        SENT.put(shard, room_id, event_id, value=row)
    else:
        withdraw(shard, room_id, event_id)


def withdraw(shard: Shard, room_id: str, event_id: str) -> None:
    if failed := SENT.get(shard, room_id, event_id):
        SENT.delete(shard, room_id, event_id)
        if not failed.is_declined:
            details = msgspec.msgpack.encode(msgspec.structs.replace(failed, event=None))
            offer_errand(shard, room_id, WITHDRAW_INVITE, details)


@job(15.0)
def withdraw_abandoned_invites(shard: Shard) -> None:
    for _, listed in SENT.under(shard):
        sent = SENT.get(shard, listed.room_id, listed.event_id)  # A retry may have renewed it.
        if sent and abs(now_ms() - sent.sent_ms) > HANDSHAKE_MS:
            withdraw(shard, sent.room_id, sent.event_id)
        shard.pause()
