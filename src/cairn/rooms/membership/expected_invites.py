"""Invites that we have signed for a room that we are in, until the room itself has them.

The user is shown such an invite only once the room has judged it. But its sender will not send it
to a server that has left meanwhile, so it is kept here, and handed to the user if we leave first.
"""

from collections.abc import Iterator
from functools import partial

import msgspec

from cairn.accounts.memberships import Membership, record_invite
from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import deletes
from cairn.cluster.outbox import post
from cairn.cluster.shard.budget_classes import INBOX, STRANGERS, BudgetClass
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import retry_later
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.past.member_events import member_events_from
from cairn.rooms.room import Room
from cairn.rooms.store.record import PLACED
from cairn.runtime.clock import now_ms

MAX_ROOM_BYTES = 1 << 20
"""`hand_over` takes all of a room's in one step."""
OVERDUE_MS = 30_000
"""After this long, its sender may never send an invite to the room."""


class Expected(msgspec.Struct, array_like=True):
    event: Event
    membership: Membership
    """What the user's shard would be given."""
    payer: Payer
    since_ms: int
    is_offered: bool = False
    """The room has been given this copy, because no other came."""

    @property
    def size(self) -> int:
        return len(self.event.json) + self.membership.size


_CLASSES = (INBOX, STRANGERS)
EXPECTED = Records(
    137,
    "invites on their way",
    Expected,
    Retention(Keep.QUEUE, "Until the room has judged it, for up to a week.", _CLASSES),
)
"""By room and event ID."""


def expect(room: Room, invite: Event, membership: Membership) -> bool:
    """False if we turn out to have left the room. It may suspend, or refuse for lack of space."""
    shard, origin = room.shard, server_of(invite.sender)
    payer = Payer((INBOX if origin in room.joined_servers else STRANGERS).name, origin)
    expected = Expected(invite, membership, payer, now_ms())
    if is_judged(room, invite):
        return True
    payer.require_room(shard, expected.size)
    if room.is_joined and EXPECTED.get(shard, room.room_id, invite.event_id) is None:
        # Strangers get half, so that they cannot shut out the room's own servers.
        most = MAX_ROOM_BYTES if origin in room.joined_servers else MAX_ROOM_BYTES // 2
        if sum(each.size for _, each in EXPECTED.under(shard, room.room_id)) > most:
            raise retry_later("Too many invites to that room are on their way", 5000)
        EXPECTED.put(shard, room.room_id, invite.event_id, value=expected)
        payer.charge(shard, expected.size)
    return room.is_joined


def is_judged(room: Room, invite: Event) -> bool:
    record = room.events.find(invite.event_id)
    return record is not None and bool(record.flags & PLACED)


def is_on_its_way(room: Room, user_id: str) -> bool:
    """Whether the user has an invite that its sender takes for delivered, and the room lacks."""
    return any(
        each.event.key[1] == user_id
        and now_ms() - each.since_ms < OVERDUE_MS
        and not is_judged(room, each.event)
        for _, each in list(EXPECTED.under(room.shard, room.room_id))
    )


def hand_over(room: Room) -> None:
    """Call this in the step in which our last member leaves. The oldest goes first."""
    rows = [expected for _, expected in EXPECTED.under(room.shard, room.room_id)]
    for expected in sorted(rows, key=lambda each: each.since_ms):
        event = expected.event
        if not (is_judged(room, event) or _is_used_up(room, expected)):
            post(room.shard, record_invite, event.key[1], room.room_id, expected.membership)
        forget(room.shard, event)


def _is_used_up(room: Room, expected: Expected) -> bool:
    """Whether the invitee has joined since it came. Both dates are by our own clocks."""
    earlier = member_events_from(room, room.state_number(expected.event.key))
    join = next((each.event for each in earlier if each.event.membership == "join"), None)
    return join is not None and (
        join.origin_server_ts > expected.since_ms or expected.event.event_id in join.auth_events
    )


def forget(shard: Shard, invite: Event) -> None:
    if expected := EXPECTED.get(shard, invite.room_id, invite.event_id):
        EXPECTED.delete(shard, invite.room_id, invite.event_id)
        expected.payer.charge(shard, -expected.size)


def all_expected(shard: Shard) -> Iterator[Expected]:
    """It pauses, so one may have been forgotten by the time that it is given."""
    for _, expected in EXPECTED.under(shard):
        yield expected
        shard.pause()


def _free(budget_class: BudgetClass, shard: Shard, owner: str, before_ms: int) -> None:
    for expected in all_expected(shard):
        if expected.payer == Payer(budget_class.name, owner) and expected.since_ms < before_ms:
            forget(shard, expected.event)


for _each in _CLASSES:
    deletes(_each)(partial(_free, _each))
