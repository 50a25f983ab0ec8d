"""The shard's side of our own members' handshakes: observations are applied here."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

from cairn.accounts.erasures import erasure_of
from cairn.accounts.memberships import PENDING, record_remote, reject_remote
from cairn.cluster.outbox import post
from cairn.cluster.shard.migrating import finish_migration
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import membership_of
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, forbidden, retry_later
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.actions.blocking import refuse_if_blocked
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.membership import machine, rows
from cairn.rooms.membership.intents import LOCK, joins_under_way, take_lock
from cairn.rooms.membership.machine import Drafted, Heard, Observation, Outcome, Row, Wish
from cairn.rooms.membership.outdated_joins import note_taken_back
from cairn.rooms.membership.roll_calls import call_roll
from cairn.rooms.registry import OpenRooms, require_room
from cairn.rooms.room import Room
from cairn.runtime.clock import now_ms
from cairn.services.membership.shard import joining


def overtaken() -> MatrixError:
    return retry_later("Another change of that membership is under way", 1000)


@contextmanager
def holding(shard: Shard, room_id: str) -> Iterator[Room | None]:
    """The lock under which a room's rows change. Gives the room if this server is in it."""
    finish_migration(shard, rows.MIGRATION)
    room = shard.local(OpenRooms).by_id(room_id)
    with room.writing() if room else nullcontext():
        yield room if room and room.head.tips and room.is_joined else None


@command("membership.make_wish", subject=membership_of("user_id"))
def make_wish(shard: Shard, room_id: str, user_id: str, wish: Wish, servers: list[str]) -> int:
    """Gives the wish's number, or 0 if there is nothing to leave."""
    with holding(shard, room_id):
        if wish.membership != "leave":
            rows.refuse_if_crowded(shard, user_id)
        elif wish.held not in PENDING and not machine.may_enter(rows.read(shard, room_id, user_id)):
            return 0
        wished = machine.Wished(shard.next_position(), wish, tuple(servers))
        rows.advance(shard, room_id, user_id, wished)
        return rows.read(shard, room_id, user_id).number


@command("membership.end_request", subject=None)
def end_request(shard: Shard, room_id: str, user_id: str, number: int) -> bool:
    """Once after each `make_wish`. Whether the member has since asked for another membership."""
    with holding(shard, room_id):
        is_contradicted = machine.is_contradicted(rows.read(shard, room_id, user_id), number)
        rows.advance(shard, room_id, user_id, machine.Answered(number))
    return is_contradicted


@operation("membership.look")
def look(shard: Shard, room_id: str, user_id: str) -> tuple[Row, dict[str, str]]:
    """The row, with what our copy of the room says of it, and the joins under way by server."""
    with holding(shard, room_id) as room:
        signed = rows.read(shard, room_id, user_id).signed
        if room and (current := room.state_event((MEMBER, user_id))):
            if signed and signed.event.event_id in (current.event_id, *current.auth_events):
                observe(shard, room_id, user_id, Heard(signed.event.event_id, Outcome.STORED))
            in_room = machine.InRoom(current.event_id, current.membership or "")
            observe(shard, room_id, user_id, in_room)
        row, joins = rows.read(shard, room_id, user_id), joins_under_way(shard, room_id)
    if not row.is_awaited:
        shard.await_effects()  # Another front may have settled it, and the caller reads the result.
    return row, {server: intent.event_id for server, intent in joins.items()}


@operation("membership.sign")
def sign(
    shard: Shard, room_id: str, user_id: str, draft: Drafted, may_race: bool, front: str
) -> bool:
    """Whether the event may be signed. With `may_race`, a join waits for no other server."""
    event, server = draft.signed.event, draft.signed.server
    with holding(shard, room_id):
        row, joins = look(shard, room_id, user_id)
        if not machine.step(row, draft)[0].has_signed(event.event_id):
            return False
        if event.membership != "leave" and erasure_of(shard, user_id, event.origin_server_ts):
            raise forbidden("The account has been erased")
        if event.membership == "join":
            refuse_if_blocked(shard, room_id)
            if is_held_up(joins, server, may_race):
                return False
            joining.begin_join(shard, room_id, event.event_id, draft.signed.version, server, front)
        rows.advance(shard, room_id, user_id, draft)
        return rows.read(shard, room_id, user_id).has_signed(event.event_id)


def is_held_up(joins: dict[str, str], server: str, may_race: bool) -> bool:
    return LOCK in joins or server in joins if may_race else bool(joins)


@operation("membership.take_answer")
def take_answer(shard: Shard, room_id: str, user_id: str, join_id: str) -> bool:
    """Whether the join's answer is to be stored, under the room's lock. If not, it is a receipt."""
    with holding(shard, room_id):
        row = rows.read(shard, room_id, user_id)
        is_wanted = row.has_signed(join_id) and row.wish.membership != "leave"
        if is_wanted and take_lock(shard, room_id, join_id):
            return True
        rows.advance(shard, room_id, user_id, Heard(join_id, Outcome.TAKEN))
    return False


@operation("membership.observe")
def observe(
    shard: Shard,
    room_id: str,
    member: str,
    seen: Observation,
    preview: list[JsonObject] | None = None,
) -> Row:
    """`preview` is what the answer to a knock shows of the room."""
    with holding(shard, room_id) as room:
        before = rows.read(shard, room_id, member)
        row, effects = machine.step(before, seen)
        for effect in effects:
            if isinstance(effect, machine.Dismiss):
                post(shard, reject_remote, member, room_id, effect.pending_id, now_ms())
                continue
            if room is not None:
                _add_to_room(room, member, effect)
            if isinstance(effect, machine.Show):
                own = effect.signed
                if room is None:
                    _tell_other_joins(shard, own, before.strays)
                post(
                    shard, record_remote, member, own.event, own.version, preview or [], own.held_id
                )
        rows.save(shard, room_id, member, row)
    return row


@operation("membership.store_join")
def store_join(shard: Shard, room_id: str, join: Event, ancestors: list[str] | None) -> bool:
    """Finish the import, or with no `ancestors` add the join to the room. False if it must wait."""
    with holding(shard, room_id) as room:
        signed = rows.read(shard, room_id, join.sender).signed
        if signed is None or signed.event.event_id != join.event_id:
            if room is None or room.membership(join.sender) != "join":
                raise overtaken()
            shard.await_effects()
        elif ancestors is not None:
            joining.finish_import(shard, room_id, signed.version, join, ancestors)
            call_roll(require_room(shard, room_id), signed.server)
            rows.retry_now(shard, room_id)
        elif not joining.add_own_event(shard, signed.version, join, signed.server):
            return False
        rows.advance(shard, room_id, join.sender, Heard(join.event_id, Outcome.STORED))
    return True


def _tell_other_joins(shard: Shard, own: machine.Signed, strays: tuple[str, ...]) -> None:
    """Their templates may predate this event, so their state would bring back what it ends.

    No server sends us our own event, so a quiet room would never get it.
    """
    room_id = own.event.room_id
    rows.outdate_join_templates(shard, room_id)
    if joins_under_way(shard, room_id):
        if strays:
            note_taken_back(shard, own.event, strays)
        shard.local(Inbox).store(own.server, own.event)
        shard.local(Inbox).ask_to_sort(room_id)


def _add_to_room(room: Room, member: str, effect: machine.Show | machine.LeaveHere) -> None:
    """If the room's rules refuse the event, the membership has changed already."""
    try:
        if isinstance(effect, machine.LeaveHere):
            room.send(member, MEMBER, {"membership": "leave"}, member)
        else:
            own = effect.signed
            joining.add_own_event(room.shard, own.version, own.event, own.server)
    except MatrixError as refusal:
        if refusal.status != 403:
            raise
