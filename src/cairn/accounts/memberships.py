"""Which rooms a user is in, kept on the user's shard.

A room's shard decides, and posts each change here. An invite or knock in a room that this server
is not in has no room shard behind it, so it is recorded here directly. The server that sent such
an invite pays for the row, until the user answers it or it expires.
"""

from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from cairn.accounts import older_invites
from cairn.accounts.joins import follow_join
from cairn.accounts.previews import bare_preview, preview_of
from cairn.accounts.users import is_deactivated
from cairn.cluster.budget.payers import Payer
from cairn.cluster.budget.reservations import deletes
from cairn.cluster.client import Cluster
from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, INVITES, STRANGERS, WORKING, BudgetClass
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.subscriptions.topics import PagedTopic
from cairn.cluster.tasks.queue import (
    CHECK_INVITE,
    LEAVE_ROOMS,
    Task,
    add_task,
    offer_task,
)
from cairn.protocol.canonical import JsonObject, decode_json
from cairn.protocol.client_format import client_json, stripped_event
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.runtime.clock import now_ms

PENDING = ("invite", "knock")
ROW_BYTES = 256
"""About what a row takes besides `shown`."""
MAX_PREVIEWS_BYTES = 2 << 20
"""For each user. Further invites show only who sent them."""
EXPIRED_KEPT_MS = 30 * DAY_MS
"""How long a device has to learn that an invite has expired."""
MAX_PAST_INVITES = 16
_DECLINED = "$declined-"


class Place(msgspec.Struct, array_like=True, frozen=True):
    """What decides an event's turn in a state resolution."""

    sent_ms: int
    depth: int
    auth_events: tuple[str, ...]


def place_of(event: Event) -> Place:
    return Place(event.origin_server_ts, event.depth, tuple(event.auth_events))


class Membership(msgspec.Struct, array_like=True, gc=False):
    membership: str
    event_id: str
    sender: str
    room_position: int = 0
    """Where it took effect in the room's shard. Zero if this server is not in the room."""
    shown: bytes = b""
    """A JSON array: the stripped state of an invite or knock, or a leave that no room holds."""
    room_version: str = ""
    position: int = 0
    """Where it was recorded in the user's shard."""
    is_forgotten: bool = False
    recorded_ms: int = 0
    payer: Payer | None = None
    is_counted: bool = False
    """In `PREVIEW_BYTES`. A row from before format 4 is not, until it is stored again."""
    is_revised: bool = False
    """Only `shown` changed at `position`, so it is no new invite."""
    is_from_outside: bool = False
    """A leave or ban of a user who was only invited, or had nothing to do with the room."""
    sent_ms: int = 0
    past_invites: tuple[str, ...] = ()
    """The last that this row has replaced. Their sender may repeat a request for one."""
    place: Place | None = None
    """Stored only for an event that a room which comes here later may lack."""
    hidden: bytes = b""
    """The encoded row of an invite or knock that this leave hides, and that may be shown again."""

    @property
    def size(self) -> int:
        return ROW_BYTES + len(self.shown) + len(self.hidden)

    @property
    def ending(self) -> Place | None:
        """Of a leave or ban that the room's server has. One for the user alone has no event."""
        is_real = self.membership not in PENDING and not self.event_id.startswith(_DECLINED)
        return self.place if is_real else None

    def servers_besides(self, ours: str, *first: str) -> list[str]:
        """A knock leaves no other trace of who is in the room than the senders of its preview."""
        senders = (event.get("sender", "") for event in decode_json(self.shown or b"[]"))
        named = dict.fromkeys([*first, server_of(self.sender), *map(server_of, senders)])
        return [name for name in named if is_server_name(name) and name != ours]


class Doubt(msgspec.Struct, array_like=True, frozen=True):
    """An invite or knock may end with no word, or a third server has said that one has ended."""

    room_id: str
    invite_id: str
    ending_id: str
    heard_ms: int
    server: str = ""
    """The one to ask, if not the inviter's."""


MEMBERSHIPS = Records(
    70, "memberships", Membership, Retention(Keep.FLOOR, "One row a local user and room.")
)
PREVIEW_BYTES = Records(230, "bytes of previews", int, Retention(Keep.FLOOR, "A row a local user."))
BY_PAYER = Records(
    136,
    "remote invites by sender",
    int,
    Retention(Keep.EXPIRES, "Until answered, or for the class's lifetime.", (INVITES, STRANGERS)),
)
"""By class, owner, user and room: when the row was last stored."""
EXPIRED = Records(231, "expired invites", int, Retention(Keep.EXPIRES, "For 30 days.", (WORKING,)))
"""By user and room: the position of the leave that stands for an expired invite."""
FIRST_POSITIONS = Records(
    1402, "invites shown again", int, Retention(Keep.EXPIRES, "Until the invite ends.", (WORKING,))
)
"""By user and room: the position that a row had before it `is_revised`."""

ON_REMOTE_CHANGE: list[Callable[[Shard, str, str, Membership], None]] = []
"""Given the user, the room and a membership that no room here holds. They must not pause."""


def memberships_of(shard: Shard, user_id: str) -> Iterator[tuple[str, Membership]]:
    for key, membership in MEMBERSHIPS.under(shard, user_id):
        yield parts_of(key, str)[0], membership


@operation("accounts.rooms_of")
def rooms_of(shard: Shard, user_id: str, kinds: tuple[str, ...] = ("join",)) -> list[str]:
    """The rooms in which a local user's membership is one of `kinds`."""
    return [room_id for room_id, m in memberships_of(shard, user_id) if m.membership in kinds]


@operation("accounts.is_in_any")
def is_in_any(shard: Shard, user_id: str, room_ids: list[str], kinds: tuple[str, ...]) -> bool:
    held = (MEMBERSHIPS.get(shard, user_id, room_id) for room_id in room_ids)
    return any(each and each.membership in kinds for each in held)


def _entries(shard: Shard, user_id: str, after: str) -> Iterator[tuple[str, Membership, int]]:
    for key, held in MEMBERSHIPS.under(shard, user_id, start=(after + "\0",)):
        yield parts_of(key, str)[0], held, held.size


ROOMS_OF_USER = PagedTopic("memberships", dict[str, Membership], _entries)


@operation("accounts.memberships_after")
def memberships_after(
    shard: Shard, user_id: str, after: str
) -> tuple[dict[str, Membership], str | None]:
    return ROOMS_OF_USER.page(shard, user_id, after)


async def read_memberships(cluster: Cluster, user_id: str) -> dict[str, Membership]:
    """A page at a time, so a change that is made meanwhile may or may not show."""
    held: dict[str, Membership] = {}
    after: str | None = ""
    while after is not None:
        page, after = await cluster.call(memberships_after, user_id, after)
        held |= page
    return held


@operation("accounts.membership_in")
def membership_in(shard: Shard, user_id: str, room_id: str) -> Membership | None:
    return MEMBERSHIPS.get(shard, user_id, room_id)


@operation("accounts.memberships.record", is_postable=True)
def record(shard: Shard, user_id: str, room_id: str, membership: Membership) -> None:
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if membership.room_position:
        if known and _lags_behind(known, membership):
            return
        membership.place = None
    if known and (known.event_id, known.membership) == (membership.event_id, membership.membership):
        if known.room_position or not membership.room_position:
            return
        if known.membership != "join":
            # The room has caught up with what a handshake told us. That is no news to the user.
            known.room_position, known.payer = membership.room_position, None
            known.shown, known.place = membership.shown or known.shown, None
            _store(shard, user_id, room_id, known)
            return
    if known and _has_declined(user_id, known, membership):
        return
    if membership.membership in ("leave", "ban"):
        membership.is_from_outside = (
            known is None or known.membership == "invite" or known.is_from_outside
        )
    if known is not None:
        replaced = (known.event_id,) if known.membership == "invite" else ()
        membership.past_invites = (known.past_invites + replaced)[-MAX_PAST_INVITES:]
        if known.payer and replaced and len(known.past_invites) == MAX_PAST_INVITES:
            older_invites.add(shard, known.payer, user_id, room_id, known.past_invites[0])
        if known.is_revised:
            FIRST_POSITIONS.delete(shard, user_id, room_id)
    membership.position, membership.recorded_ms = shard.next_position(), now_ms()
    _store(shard, user_id, room_id, membership)
    if is_importing(shard):
        return
    if membership.shown and not (membership.room_position or membership.hidden):
        for observer in ON_REMOTE_CHANGE:
            observer(shard, user_id, room_id, membership)
    if membership.membership in ("join", *PENDING) and is_deactivated(shard, user_id):
        add_task(shard, Task(LEAVE_ROOMS, user_id))
    elif membership.membership == "join":
        follow_join(shard, user_id, room_id, membership.event_id)


def _lags_behind(known: Membership, in_room: Membership) -> bool:
    """Another member's join can bring a state from before the user's last handshake.

    Depth alone would not do, as a new event is shallow too if it is made on that join's fork.
    """
    held, offered = known.place, in_room.place
    if held is None or offered is None:
        return False
    is_earlier = offered.sent_ms <= max(held.sent_ms, known.recorded_ms)
    return in_room.event_id in held.auth_events or (offered.depth < held.depth and is_earlier)


def _has_declined(user_id: str, known: Membership, pending: Membership) -> bool:
    """Another member's join can bring a state that the user's decline has yet to reach."""
    is_own_leave = (known.membership, known.sender, known.room_position) == ("leave", user_id, 0)
    if known.hidden or not is_own_leave:
        return False
    is_past = pending.event_id in known.past_invites[-1:]
    return pending.membership in PENDING and (
        is_past or known.event_id == declined_id(pending.event_id)
    )


@operation("accounts.memberships.revise_preview", is_postable=True)
def revise_preview(shard: Shard, user_id: str, room_id: str, event_id: str, shown: bytes) -> None:
    """Replace what an invite or knock shows, on disk and on the user's devices."""
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known and known.event_id == event_id and known.shown not in (shown, bare_preview(shown)):
        known.shown = shown
        show_again(shard, user_id, room_id, known)


def show_again(shard: Shard, user_id: str, room_id: str, pending: Membership) -> None:
    if FIRST_POSITIONS.get(shard, user_id, room_id) is None:
        FIRST_POSITIONS.put(shard, user_id, room_id, value=pending.position)
    pending.position, pending.is_revised = shard.next_position(), True
    _store(shard, user_id, room_id, pending)


@operation("accounts.memberships.first_position")
def first_position(shard: Shard, user_id: str, room_id: str) -> int | None:
    return FIRST_POSITIONS.get(shard, user_id, room_id)


def remote_membership(
    event: Event, room_version: str, stripped: list[JsonObject], payer: Payer | None = None
) -> Membership:
    """For an invite, a knock, or the end of either, in a room that this server is not in."""
    if event.membership in PENDING:
        shown = preview_of([*stripped, stripped_event(event)])
    else:
        shown = preview_of([decode_json(client_json(event, with_room_id=False))])
    kind = event.membership or "leave"
    held = Membership(kind, event.event_id, event.sender, 0, shown, room_version, payer=payer)
    held.sent_ms = event.origin_server_ts
    # `size` does not count the IDs, so a sender gets no more of them than an honest invite has.
    keeps_ids = kind == "invite" and len("".join(event.auth_events).encode()) <= ROW_BYTES
    held.place = place_of(event) if keeps_ids else Place(held.sent_ms, event.depth, ())
    return held


def event_of(held: Membership) -> JsonObject:
    """The user's own member event, for a row that has `shown`."""
    known = {"event_id": held.event_id, "origin_server_ts": held.sent_ms or held.recorded_ms}
    event: JsonObject = known | decode_json(held.shown)[-1]
    return event


@operation("accounts.record_remote", is_postable=True)
def record_remote(
    shard: Shard,
    user_id: str,
    event: Event,
    room_version: str,
    stripped: list[JsonObject],
    began_from: str = "",
) -> None:
    """Record the user's knock or leave, unless something newer has come during its handshake.

    `began_from` is the event of the row before that handshake.
    """
    known = MEMBERSHIPS.get(shard, user_id, event.room_id)
    if event.membership == "leave" and (known is None or known.membership not in PENDING):
        return  # It takes back a join that the user never had, or repeats their own leave.
    if known is None or _follows(event, known, began_from):
        own = remote_membership(event, room_version, stripped)
        own.place = place_of(event)
        record(shard, user_id, event.room_id, own)
    elif event.membership == "leave":
        _doubt_invite(shard, user_id, event.room_id, known)


def _follows(own: Event, known: Membership, began_from: str) -> bool:
    """The row may have changed by the late news that an older invite had ended."""
    if known.event_id in (began_from, *own.auth_events):
        return known.membership != "join"
    if known.hidden:
        return known.event_id == declined_id(began_from)
    return (
        known.membership in ("leave", "ban")
        and known.sender != own.sender
        and began_from in known.past_invites[-1:]
        and 0 < known.sent_ms < own.origin_server_ts
    )


@operation("accounts.memberships.end_pending", is_postable=True)
def end_pending(shard: Shard, user_id: str, event: Event) -> None:
    """Take a leave or ban for an invite or knock in a room that this server is not in.

    Without the room's state, only the inviter's server can be believed to have taken one back.
    So it is asked about any other's word. A ban or kick replaces the withdrawal that overtook it.
    """
    known = MEMBERSHIPS.get(shard, user_id, event.room_id)
    if known is None or not (_ends(event, known) or _was_overtaken(event, known)):
        return
    if known.membership == "knock" or server_of(event.sender) == server_of(known.sender):
        # Without a payer, a server could leave any number of rows by withdrawing each invite.
        ended = remote_membership(event, known.room_version, [], known.payer)
        record(shard, user_id, event.room_id, ended)
    else:
        _doubt_invite(shard, user_id, event.room_id, known, event.event_id)


def _doubt_invite(
    shard: Shard, user_id: str, room_id: str, known: Membership, ending_id: str = ""
) -> None:
    """Only the room can tell whether an invite has outlasted the events that crossed it."""
    if known.membership == "invite" and server_of(known.sender) != shard.server_name:
        doubt = Doubt(room_id, known.event_id, ending_id, now_ms())
        offer_task(shard, user_id, CHECK_INVITE, msgspec.msgpack.encode(doubt))


def _ends(event: Event, known: Membership) -> bool:
    return known.membership in PENDING and known.event_id in event.auth_events


def _was_overtaken(event: Event, known: Membership) -> bool:
    return (
        (known.membership, known.room_position) == ("leave", 0)
        and server_of(known.sender) == server_of(event.sender)
        and known.sent_ms < event.origin_server_ts
        and any(invite_id in event.auth_events for invite_id in known.past_invites[-1:])
    )


@operation("accounts.memberships.end_early_knock", is_postable=True)
def end_early_knock(
    shard: Shard, user_id: str, event: Event, room_version: str, began_from: str
) -> None:
    """Take the refusal of a knock whose handshake has yet to end. `record_remote` leaves it be."""
    known = MEMBERSHIPS.get(shard, user_id, event.room_id)
    if known is None or (known.event_id == began_from and known.membership != "join"):
        record(shard, user_id, event.room_id, remote_membership(event, room_version, []))


@operation("accounts.admit_invite")
def admit_invite(shard: Shard, user_id: str, room_id: str, invite: Membership) -> None:
    """Like `record_invite`, unless its sender has no space left."""
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if invite.payer and not (known and known.event_id == invite.event_id):
        invite.payer.require_room(shard, invite.size)
    record_invite(shard, user_id, room_id, invite)


@operation("accounts.memberships.record_invite", is_postable=True)
def record_invite(shard: Shard, user_id: str, room_id: str, invite: Membership) -> None:
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known and (known.membership == "join" or invite.event_id in known.past_invites):
        return
    if not older_invites.has(shard, user_id, room_id, invite.event_id):
        record(shard, user_id, room_id, invite)


@operation("accounts.reject_remote", is_postable=True)
def reject_remote(shard: Shard, user_id: str, room_id: str, pending_id: str, ts: int) -> None:
    """End an invite or knock for the user alone, when no server in the room takes a leave."""
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known is not None and known.membership in PENDING and known.event_id == pending_id:
        record(shard, user_id, room_id, as_declined(user_id, known, ts))
    elif known is not None:
        _doubt_invite(shard, user_id, room_id, known)


def as_shown(user_id: str, held: Membership, ignored: frozenset[str]) -> Membership:
    """An ignored user's withdrawal of an invite looks like the invitee's own refusal.

    It cannot be left out, as a device may have the invite from before the ignoring.
    """
    if not (held.is_from_outside and held.sender in ignored):
        return held
    declined = as_declined(user_id, held, held.recorded_ms)
    return msgspec.structs.replace(declined, position=held.position, is_forgotten=True)


def declined_id(pending_id: str) -> str:
    """Of the leave that ends an invite or knock for the user alone."""
    return _DECLINED + pending_id[1:]


def as_declined(user_id: str, pending: Membership, ts: int) -> Membership:
    event_id = declined_id(pending.event_id)
    leave = {
        "content": {"membership": "leave"},
        "event_id": event_id,
        "origin_server_ts": ts,
        "sender": user_id,
        "state_key": user_id,
        "type": "m.room.member",
    }
    return Membership("leave", event_id, user_id, 0, preview_of([leave]), place=pending.place)


@operation("accounts.forget", is_ordered=True)
def forget(shard: Shard, user_id: str, room_id: str) -> None:
    """Hide a room from its former member, until their membership changes again."""
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known is None:
        return
    if known.membership not in ("leave", "ban"):
        raise MatrixError(400, "M_UNKNOWN", "Leave the room before forgetting it")
    known.is_forgotten = True
    _store(shard, user_id, room_id, known)


def adopt(shard: Shard, user_id: str, room_id: str, old: Membership, payer: Payer | None) -> None:
    """Bound and count a row from before format 4."""
    old.shown, old.payer = preview_of(decode_json(old.shown)), payer
    _store(shard, user_id, room_id, old)


def _expire_invites(budget_class: BudgetClass, shard: Shard, owner: str, before_ms: int) -> None:
    """Each is declined, since a row that simply went would stay on the user's devices."""
    for key, stored_ms in BY_PAYER.under(shard, budget_class.name, owner):
        user_id, room_id = parts_of(key, str, str)
        if stored_ms < before_ms and stored_ms == BY_PAYER.get(
            shard, budget_class.name, owner, user_id, room_id
        ):
            known = MEMBERSHIPS.get(shard, user_id, room_id)
            if known is not None:
                record(shard, user_id, room_id, as_declined(user_id, known, now_ms()))
                EXPIRED.put(shard, user_id, room_id, value=shard.position)
        shard.pause()


for _each in (INVITES, STRANGERS):
    deletes(_each)(partial(_expire_invites, _each))


@expires(EXPIRED)
def _forget_expired_invite(shard: Shard, key: bytes, position: int) -> None:
    user_id, room_id = parts_of(key, str, str)
    known = MEMBERSHIPS.get(shard, user_id, room_id)
    if known is None or known.position != position:
        EXPIRED.delete(shard, user_id, room_id)
    elif known.recorded_ms < ago_ms(shard, EXPIRED_KEPT_MS):
        _count(shard, user_id, room_id, known, -1)
        MEMBERSHIPS.delete(shard, user_id, room_id)
        EXPIRED.delete(shard, user_id, room_id)


def _store(shard: Shard, user_id: str, room_id: str, membership: Membership) -> None:
    if (old := MEMBERSHIPS.get(shard, user_id, room_id)) and old.is_counted:
        _count(shard, user_id, room_id, old, -1)
    if shown := membership.shown:
        if (PREVIEW_BYTES.get(shard, user_id) or 0) + len(shown) > MAX_PREVIEWS_BYTES:
            membership.shown = bare_preview(shown)
        _count(shard, user_id, room_id, membership, 1)
    membership.is_counted = bool(shown)
    MEMBERSHIPS.put(shard, user_id, room_id, value=membership)
    ROOMS_OF_USER.publish(shard, user_id, {room_id: membership}, urgent=True)


def _count(shard: Shard, user_id: str, room_id: str, membership: Membership, sign: int) -> None:
    if total := (PREVIEW_BYTES.get(shard, user_id) or 0) + sign * len(membership.shown):
        PREVIEW_BYTES.put(shard, user_id, value=total)
    else:
        PREVIEW_BYTES.delete(shard, user_id)
    if payer := membership.payer:
        payer.charge(shard, sign * membership.size)
        key = payer.class_name, payer.owner, user_id, room_id
        if sign > 0:
            BY_PAYER.put(shard, *key, value=stamp_ms(shard))
        else:
            BY_PAYER.delete(shard, *key)
