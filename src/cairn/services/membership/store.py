"""The shard's side of our own members' handshakes: observations are applied here."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext

from cairn.accounts.memberships import PENDING, record_remote, reject_remote
from cairn.cluster.shard.migrating import finish_migration
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.outbox import post
from cairn.cluster.shard.shard import Shard
from cairn.federation.inbound import joining
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.actions.blocking import refuse_if_blocked
from cairn.rooms.membership import machine, rows
from cairn.rooms.membership.machine import Drafted, Heard, Observation, Outcome, Remedy, Row, Wish
from cairn.rooms.registry import OpenRooms
from cairn.rooms.remote.intents import join_under_way
from cairn.rooms.room import Room
from cairn.runtime.clock import now_ms


def overtaken() -> MatrixError:
    return retry_later("Another change of that membership is under way", 1000)


@contextmanager
def holding(shard: Shard, room_id: str) -> Iterator[Room | None]:
    """The lock under which a room's rows change. Gives the room if this server is in it."""
    finish_migration(shard, rows.MIGRATION)
    room = shard.local(OpenRooms).by_id(room_id)
    with room.writing() if room else nullcontext():
        yield room if room and room.head.tips and room.is_joined else None


@command("membership.make_wish")
def make_wish(shard: Shard, room_id: str, user_id: str, wish: Wish, servers: list[str]) -> int:
    """Gives the wish's number, or 0 if there is nothing to leave."""
    with holding(shard, room_id):
        row, lock = rows.read(shard, room_id, user_id), join_under_way(shard, room_id)
        if wish.membership != "join" and lock and row.has_signed(lock.event_id):
            raise overtaken()
        if wish.membership != "leave":
            rows.refuse_if_crowded(shard, user_id)
        elif wish.held not in PENDING and (
            row.remedy is Remedy.DECLINE or not (row.signed or row.strays)
        ):
            return 0
        wished = machine.Wished(shard.next_position(), wish, tuple(servers))
        rows.advance(shard, room_id, user_id, wished)
        return rows.read(shard, room_id, user_id).number


@operation("membership.look")
def look(shard: Shard, room_id: str, user_id: str) -> tuple[Row, str]:
    """The row, with what our copy of the room says of it, and the join that has the room's lock."""
    with holding(shard, room_id) as room:
        signed = rows.read(shard, room_id, user_id).signed
        if room and (current := room.state_event((MEMBER, user_id))):
            if signed and signed.event.event_id in (current.event_id, *current.auth_events):
                observe(shard, room_id, user_id, Heard(signed.event.event_id, Outcome.STORED))
            in_room = machine.InRoom(current.event_id, current.membership or "")
            observe(shard, room_id, user_id, in_room)
        row, lock = rows.read(shard, room_id, user_id), join_under_way(shard, room_id)
    if not row.is_awaited:
        shard.await_effects()  # Another front may have settled it, and the caller reads the result.
    return row, lock.event_id if lock else ""


@operation("membership.sign")
def sign(shard: Shard, room_id: str, user_id: str, draft: Drafted) -> bool:
    """Whether the event may be signed. A join then has the room's join lock."""
    event = draft.signed.event
    with holding(shard, room_id):
        row, _ = look(shard, room_id, user_id)
        if not machine.step(row, draft)[0].has_signed(event.event_id):
            return False
        if event.membership == "join":
            refuse_if_blocked(shard, room_id)
            if not joining.begin_join(shard, room_id, event.event_id, draft.signed.version):
                return False
        rows.advance(shard, room_id, user_id, draft)
        return rows.read(shard, room_id, user_id).has_signed(event.event_id)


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
        row, effects = machine.step(rows.read(shard, room_id, member), seen)
        for effect in effects:
            if isinstance(effect, machine.Dismiss):
                post(shard, reject_remote, member, room_id, effect.pending_id, now_ms())
                continue
            if room is not None:
                _add_to_room(room, member, effect)
            if isinstance(effect, machine.Show):
                own = effect.signed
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
            rows.retry_now(shard, room_id)
        elif not joining.add_own_event(shard, signed.version, join, signed.server):
            return False
        rows.advance(shard, room_id, join.sender, Heard(join.event_id, Outcome.STORED))
    return True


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
