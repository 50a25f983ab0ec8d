"""One member's handshakes in one room, as a pure function from an observation to effects.

A request that has timed out may still arrive, and no wait proves otherwise. But a copy of an event
that the other server has already is harmless. So safety rests on four rules, and on no clock:

- At most one signed event has an unknown outcome. It is repeated until it is taken or refused.
- A template is signed only if nothing has been wished or signed since it was asked for.
- An event that may stand in the room, though not for the member, is a stray. A stray is remembered
  until a later event replaces it, or the room's server shows that it does not stand.
- A verdict binds nobody: if two requests have carried a join or knock that does not stand, the room
  may yet take the other. So the event is watched, and becomes a stray if it is found standing.

Any number of fronts may drive a row, and any of them may die. An observation may be late or come
twice, but for `Wished` and `Answered`, which count clients.
"""

import enum
from collections.abc import Collection
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

from cairn.accounts.memberships import PENDING, Doubt
from cairn.protocol.events import Event

MAX_LISTED = 10
"""Servers, or strays, in a row."""
MAX_JOINS = 8
"""Each try of a join that cannot be stored leaves an event in the room, so the tries end here."""
UNKNOWN_ID = "?"
"""In place of the ID of a watched event that 0.5.0 signed, and did not keep."""

Turn = tuple[int, int]
"""Changes with each wish and each signature, and never returns to an earlier value."""


class Remedy(enum.IntEnum):
    """What is done about a stray."""

    JOIN = 1
    LEAVE = 2
    """Unless another member's join brings the room here, with this member joined."""
    DECLINE = 3
    """Leave in any case, as the member has been told that they left."""


class Wish(Struct, frozen=True, array_like=True):
    membership: str = "leave"
    content: bytes = b"{}"
    held_id: str = ""
    """The member's own event when they asked."""
    held: str = ""
    """The membership in that event."""


class Signed(Struct, frozen=True, array_like=True):
    """Committed before a front signs it, so that a sealed cluster or a deposed owner signs none."""

    event: Event
    version: str
    server: str
    held_id: str = ""
    is_repeated: bool = False
    """Then one request's failure does not prove that the event was never taken."""


class Clients(Struct, frozen=True, array_like=True):
    """The unanswered requests since the member last asked for another membership.

    They may outlive their wish: any of them may give it up or replace it, and it may age.
    """

    membership: str
    first_number: int
    count: int = 1


class Row(Struct, frozen=True, array_like=True):
    number: int = 0
    """Of the latest wish."""
    wish: Wish = Wish()
    is_awaited: bool = False
    """A client has yet to be answered, and its front may sign the wish."""
    servers: tuple[str, ...] = ()
    signatures: int = 0
    signed: Signed | None = None
    strays: tuple[str, ...] = ()
    """The newest first."""
    remedy: Remedy = Remedy.LEAVE
    needs_invite: bool = False
    """Leaving would use up the member's invitation."""
    doubt: Doubt | None = None
    watched: tuple[str, ...] = ()
    reminders: tuple[Signed, ...] = ()
    """Withdrawals of refused invites. No request shows a late copy, so each retry sends them."""
    clients: Clients | None = None
    """Kept even when the row is otherwise empty."""

    @property
    def turn(self) -> Turn:
        return self.number, self.signatures

    @property
    def is_settled(self) -> bool:
        return not (self.is_awaited or self.signed or self.strays)

    @property
    def is_empty(self) -> bool:
        return self.is_settled and not (self.doubt or self.watched or self.reminders)

    def has_signed(self, event_id: str) -> bool:
        return self.signed is not None and self.signed.event.event_id == event_id


# Observations.


class Wished(Struct, frozen=True, tag=True):
    number: int
    wish: Wish
    servers: tuple[str, ...]


class GaveUp(Struct, frozen=True, tag=True):
    """No server has granted that wish. It is final if asking again would not help."""

    number: int
    is_final: bool


class Answered(Struct, frozen=True, tag=True):
    """One request with that wish has ended, in whatever way."""

    number: int


class Drafted(Struct, frozen=True, tag=True):
    """An event is ready to be signed. It may be only if the row then `has_signed` it."""

    turn: Turn
    signed: Signed
    is_remedy: bool = False


class NoRemedy(Struct, frozen=True, tag=True):
    """The room's server gave no template for the remedy, or one that cites no stray."""

    turn: Turn
    membership: str
    is_forbidden: bool = False


class Outcome(enum.Enum):
    REPEATING = "about to be sent again"
    UNSENT = "this request cannot have had an effect"
    REFUSED = "refused"
    TAKEN = "taken. For a join, with no answer from which to store the room"
    STORED = "in our copy of the room"
    UNSTORABLE = "a join whose answer cannot be stored"
    UNSTORABLE_BY_INVITE = "the same, where the member could not come back after a leave"


class Heard(Struct, frozen=True, tag=True):
    event_id: str
    outcome: Outcome


class Failed(Struct, frozen=True, tag=True):
    """The invitee's server may have that invite, and the room will never have it."""

    event_id: str
    withdrawal: Event | None
    is_refused: bool = False


class Ended(Struct, frozen=True, tag=True):
    """That invite or knock has ended here, by an event that may not end it on the other server."""

    event_id: str


class Standing(Struct, frozen=True, tag=True):
    """The room's server has a watched event, which is one of these, as the member's own."""

    turn: Turn
    event_ids: tuple[str, ...]


class InRoom(Struct, frozen=True, tag=True):
    """This server is in the room, and this is the member's event there."""

    event_id: str
    membership: str


class ChangedHere(Struct, frozen=True, tag=True):
    """The member has changed their membership with no handshake."""

    membership: str


class Doubted(Struct, frozen=True, tag=True):
    doubt: Doubt
    is_resolved: bool = False
    has_ended: bool = False


class Aged(Struct, frozen=True, tag=True):
    """A day has passed since the wish. Saying so early would also be safe."""


_FromFront = Wished | GaveUp | Drafted | NoRemedy | Heard | Standing | Doubted
Observation = _FromFront | Answered | Failed | Ended | InRoom | ChangedHere | Aged


# Effects, which are committed with the row.


@dataclass(frozen=True, slots=True)
class Show:
    """Give the member, and our copy of the room, their knock or leave."""

    signed: Signed


@dataclass(frozen=True, slots=True)
class Dismiss:
    """End this invite or knock for the member alone."""

    pending_id: str


@dataclass(frozen=True, slots=True)
class LeaveHere:
    """Make the member's leave in our copy of the room."""


Effect = Show | Dismiss | LeaveHere


@dataclass(frozen=True, slots=True)
class Draft:
    """Ask for a template. A remedy's must cite one of the strays."""

    membership: str
    is_remedy: bool


def next_move(row: Row, number: int | None) -> Signed | Draft | None:
    """For the front that serves the wish with this number, or else for a retry."""
    if number is not None:
        is_open = row.is_awaited and row.number == number
        return (row.signed or Draft(row.wish.membership, False)) if is_open else None
    if row.signed or not row.strays:
        return row.signed
    if row.remedy is not Remedy.JOIN:
        return Draft("leave", True)
    return Draft("join", True) if row.signatures < MAX_JOINS else None


def needs_handshake(row: Row, current_id: str) -> bool:
    """Whether the room may have a later event of the member's than our copy's current one."""
    return row.signed is not None or row.strays[:1] not in ((), (current_id,))


def open_leave(row: Row) -> Event | None:
    """Of the events that a row may hold, only a leave can void a join that is made beside it."""
    return row.signed.event if row.signed and row.signed.event.membership == "leave" else None


def is_taking_back(row: Row, join_id: str) -> bool:
    """Whether that join is sure to be followed by a leave."""
    is_leaving = row.remedy is Remedy.DECLINE or open_leave(row) is not None
    is_wanted = row.is_awaited and row.wish.membership == "join"
    return is_leaving and not is_wanted and (join_id in row.strays or row.has_signed(join_id))


def due_reminders(row: Row) -> tuple[Signed, ...]:
    """None beside a new invite: a late copy that has replaced it must stay shown in its place."""
    return () if row.signed else row.reminders


def may_enter(row: Row) -> bool:
    """Whether a handshake may yet put the member in the room, so that they can leave."""
    if row.clients and row.clients.membership != "leave":
        return True
    return row.is_awaited or (row.remedy is not Remedy.DECLINE and bool(row.signed or row.strays))


def is_contradicted(row: Row, number: int) -> bool:
    """For an unanswered request: whether the member has since asked for another membership."""
    return row.clients is None or number < row.clients.first_number


def may_be_shown(invite: Signed, outcome: Outcome) -> bool:
    """After a final answer: whether the invitee's server may have taken the invite."""
    return outcome is Outcome.TAKEN or (outcome is Outcome.REFUSED and invite.is_repeated)


def step(row: Row, seen: Observation) -> tuple[Row, list[Effect]]:
    match seen:
        case Wished():
            return _with_client(_on_wish(row, seen)), []
        case Answered() if row.clients and not is_contradicted(row, seen.number):
            others = replace(row.clients, count=row.clients.count - 1)
            return replace(row, clients=others if others.count else None), []
        case GaveUp() if row.is_awaited and row.number == seen.number:
            return _on_giving_up(row, seen.is_final)
        case Drafted() if seen.turn == row.turn:
            return _on_draft(row, seen), []
        case NoRemedy() if seen.turn == row.turn and next_move(row, None) == Draft(
            seen.membership, True
        ):
            if row.remedy is Remedy.JOIN:
                return replace(row, remedy=Remedy.LEAVE), []
            row = replace(row, strays=())
            return _dismiss(row, row.wish.held_id) if seen.is_forbidden else (row, [])
        case Heard() if row.signed and row.has_signed(seen.event_id):
            return _on_outcome(row, row.signed, seen.outcome)
        case Failed() if row.signed and row.has_signed(seen.event_id):
            owed = seen.withdrawal and replace(row.signed, event=seen.withdrawal, is_repeated=True)
            if owed and seen.is_refused:
                row = replace(row, reminders=(*row.reminders, owed))
            return replace(row, signed=owed, is_awaited=False), []
        case Ended():
            return _with_stray(_backwards(row) if row.is_settled else row, seen.event_id), []
        case Standing() if seen.turn == row.turn and row.is_settled and row.watched:
            return _on_standing(row, seen.event_ids), []
        case InRoom() if row.signed is None:
            return _on_being_in_room(row, seen)
        case ChangedHere():
            row = replace(row, clients=_clients_for(row, seen.membership))
            if seen.membership == "join" and open_leave(row):  # The join outranks that leave.
                row = replace(row, signed=None)
            remedy = Remedy.DECLINE if seen.membership == "leave" else Remedy.LEAVE
            return replace(row, is_awaited=False, strays=(), remedy=remedy), []
        case Doubted() if not seen.is_resolved or seen.doubt == row.doubt:
            row = replace(row, doubt=None if seen.is_resolved else seen.doubt)
            return row, [Dismiss(seen.doubt.invite_id)] if seen.has_ended else []
        case Aged():
            aged = replace(row, is_awaited=False)
            # Only an invite stays on the member's devices, to remind them of the join.
            is_expected = row.wish.held == "invite" and row.signatures < MAX_JOINS
            return aged if is_expected else _backwards(aged), []
    return row, []


def _on_wish(row: Row, seen: Wished) -> Row:
    if row.is_settled:
        row = replace(row, remedy=Remedy.LEAVE, needs_invite=False)
    row = replace(row, servers=_first_of(*seen.servers, *row.servers))
    if row.is_awaited and row.wish == seen.wish:
        return row
    row = replace(row, number=seen.number, wish=seen.wish, is_awaited=True, signatures=0)
    if seen.wish.membership != "join":
        return _backwards(row)
    return replace(row, needs_invite=row.needs_invite or seen.wish.held == "invite")


def _with_client(row: Row) -> Row:
    membership = row.wish.membership
    if membership == "invite":  # Its answer depends on its own event alone.
        return row
    if others := _clients_for(row, membership):
        return replace(row, clients=replace(others, count=others.count + 1))
    return replace(row, clients=Clients(membership, row.number))


def _clients_for(row: Row, membership: str) -> Clients | None:
    return row.clients if row.clients and row.clients.membership == membership else None


def _on_giving_up(row: Row, is_final: bool) -> tuple[Row, list[Effect]]:
    """A leave succeeds for the member all the same, or a dead server's invite would never end."""
    row = replace(row, is_awaited=False)
    if row.wish.membership != "leave":
        return row, []
    row = replace(row, remedy=Remedy.DECLINE)
    if row.wish.held not in PENDING:
        return row, []
    if not is_final:
        row = replace(row, strays=_first_of(*row.strays, row.wish.held_id))
    return _dismiss(row, row.wish.held_id)


def _dismiss(row: Row, pending_id: str) -> tuple[Row, list[Effect]]:
    is_doubted = row.doubt and row.doubt.invite_id == pending_id
    return replace(row, doubt=None) if is_doubted else row, [Dismiss(pending_id)]


def _on_draft(row: Row, seen: Drafted) -> Row:
    membership = seen.signed.event.membership or ""
    if seen.is_remedy:
        if next_move(row, None) != Draft(membership, True):
            return row
        row = row if row.needs_invite else _backwards(row)
    elif row.signed or not row.is_awaited:
        return row
    elif membership == "join":
        row = replace(row, remedy=Remedy.JOIN)
    return replace(
        row,
        signed=replace(seen.signed, held_id=row.wish.held_id),
        signatures=row.signatures + 1,
        servers=_first_of(seen.signed.server, *row.servers),
    )


def _on_outcome(row: Row, signed: Signed, outcome: Outcome) -> tuple[Row, list[Effect]]:
    event, after = signed.event, replace(row, signed=None)
    if outcome is Outcome.REPEATING:
        return replace(row, signed=replace(signed, is_repeated=True)), []
    if outcome is Outcome.UNSENT:
        return row if signed.is_repeated else after, []
    if event.sender != event.state_key:
        return _on_invitees_answer(after, event, outcome), []
    if signed.is_repeated and event.membership != "leave":
        after = replace(after, watched=(*row.watched, event.event_id))
    if event.membership == "join":
        return _on_join(after, signed, outcome), []
    # An invite that came after this event was signed, and was declined since, still needs a leave.
    is_newer = row.wish.held == "invite" and row.wish.held_id != signed.held_id
    declined = tuple(each for each in row.strays if is_newer and each == row.wish.held_id)
    if outcome is Outcome.REFUSED:
        return replace(after, strays=declined) if event.membership == "leave" else after, []
    is_granted = (event.membership, signed.held_id) == (row.wish.membership, row.wish.held_id)
    after = replace(after, is_awaited=row.is_awaited and not is_granted, strays=declined)
    after = replace(after, watched=_without(after.watched, event.auth_events))
    if event.membership == "knock" and row.wish.membership == "leave":
        return _with_stray(after, event.event_id), []
    if event.membership == "knock":  # Synapse tells nobody that it has refused one.
        doubt = Doubt(event.room_id, event.event_id, "", 0, signed.server)
        after = replace(after, doubt=doubt)
    return after, [Show(signed)]


def _on_invitees_answer(row: Row, event: Event, outcome: Outcome) -> Row:
    """A withdrawal ends only the invite that it cites. A new invite replaces every other."""
    if event.membership == "leave":
        return replace(row, strays=_without(row.strays, event.auth_events))
    if outcome is Outcome.REFUSED:
        return row
    return replace(row, is_awaited=False, strays=tuple({event.event_id} & {*row.strays}))


def _on_join(row: Row, join: Signed, outcome: Outcome) -> Row:
    if outcome is Outcome.REFUSED and not join.is_repeated:
        return _backwards(row)
    if outcome is Outcome.STORED and row.remedy is not Remedy.DECLINE:
        return replace(row, is_awaited=False, strays=(), watched=())
    row = _with_stray(row, join.event.event_id)
    if outcome is Outcome.UNSTORABLE_BY_INVITE:
        return replace(row, needs_invite=True)
    return row if outcome is Outcome.TAKEN else _backwards(row)


def _on_standing(row: Row, event_ids: tuple[str, ...]) -> Row:
    row = replace(row, watched=_without(row.watched, event_ids))
    if row.doubt and row.doubt.invite_id in event_ids:  # The member is shown that knock.
        return row
    row = replace(row, strays=_first_of(*row.strays, *event_ids))
    return row if UNKNOWN_ID in event_ids else _backwards(row)


def _on_being_in_room(row: Row, seen: InRoom) -> tuple[Row, list[Effect]]:
    if seen.membership == "join" and row.remedy is not Remedy.DECLINE:
        return replace(row, is_awaited=False, strays=(), watched=()), []
    if seen.event_id in row.watched:
        row = _on_standing(row, (seen.event_id,))
    if seen.event_id in row.strays[:1] and not (row.is_awaited and row.wish.membership == "join"):
        return replace(row, strays=(), signatures=row.signatures + 1), [LeaveHere()]
    return row, []


def _with_stray(row: Row, event_id: str) -> Row:
    return replace(row, strays=_first_of(event_id, *row.strays))


def _backwards(row: Row) -> Row:
    return replace(row, remedy=max(row.remedy, Remedy.LEAVE))


def _first_of(*names: str) -> tuple[str, ...]:
    return tuple(dict.fromkeys(names))[:MAX_LISTED]


def _without(names: tuple[str, ...], unwanted: Collection[str]) -> tuple[str, ...]:
    return tuple(name for name in names if name not in unwanted)
