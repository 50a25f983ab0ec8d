"""Invites of ours that another server may have taken, until their room has them too.

The row is committed before the invite is signed, so one whose front has died is withdrawn as well.
"""

import msgspec

from cairn.accounts.errands import WITHDRAW_INVITE, offer_errand
from cairn.cluster.budget.classes import WORKING
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.runtime.clock import now_ms

HANDSHAKE_MS = 120_000
"""A handshake that takes longer is given up, and can no longer be completed."""


class FailedInvite(msgspec.Struct, array_like=True):
    room_id: str
    event_id: str
    invitee: str
    depth: int
    sent_ms: int
    sender: str = ""
    """If empty, it is the errand's user."""


SENT = Records(
    242,
    "invites that await a signature",
    FailedInvite,
    Retention(Keep.EXPIRES, "Until the handshake ends, for about two minutes.", (WORKING,)),
)
"""By room and event ID."""


def note_sent(shard: Shard, invite: Event) -> None:
    room_id, event_id = invite.room_id, invite.event_id
    row = FailedInvite(room_id, event_id, invite.key[1], invite.depth, now_ms(), invite.sender)
    SENT.put(shard, room_id, event_id, value=row)


def withdraw(shard: Shard, room_id: str, event_id: str) -> None:
    if failed := SENT.get(shard, room_id, event_id):
        SENT.delete(shard, room_id, event_id)
        offer_errand(shard, room_id, WITHDRAW_INVITE, msgspec.msgpack.encode(failed))


@job(15.0)
def withdraw_abandoned_invites(shard: Shard) -> None:
    for _, sent in SENT.under(shard):
        if abs(now_ms() - sent.sent_ms) > HANDSHAKE_MS:
            withdraw(shard, sent.room_id, sent.event_id)
        shard.pause()
