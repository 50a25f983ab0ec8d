"""Before format 6, unfinished handshakes were kept in four tables and three kinds of task."""

from collections.abc import Iterator
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from cairn.accounts.joins import BEGUN
from cairn.accounts.memberships import Membership, declined_id, is_in_any, membership_in
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.cluster.tasks.queue import Task, add_task
from cairn.cluster.tasks.runner import runs
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.events import Event, load_event
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.protocol.names import MEMBER
from cairn.protocol.versions import RoomVersion
from cairn.rooms.actions.members import other_servers
from cairn.rooms.membership import rows
from cairn.rooms.membership.machine import MAX_LISTED, UNKNOWN_ID, Remedy, Row, Signed, Wish
from cairn.rooms.registry import open_room
from cairn.services.membership.shard.admission import withdrawal_of
from cairn.services.membership.shard.store import holding

T = TypeVar("T")


class Intent(msgspec.Struct, array_like=True):
    event_id: str
    version: str
    expires_ms: int
    knocker: tuple[str, str] | None = None
    joiner: str = ""


class Unfinished(msgspec.Struct, array_like=True):
    join_id: str
    server: str
    since_ms: int
    left_ms: int = 0


class SentInvite(msgspec.Struct, array_like=True):
    room_id: str
    event_id: str
    invitee: str
    depth: int
    sent_ms: int
    sender: str = ""
    event: Event | None = None
    open_requests: int = 0
    is_resent: bool = False
    is_declined: bool = False


class SentDecline(msgspec.Struct, array_like=True):
    leave: Event
    version: str
    pending_id: str
    sent_ms: int


class OwedDecline(msgspec.Struct, array_like=True):
    room_id: str
    pending_id: str
    via: list[str]


_GONE = Retention(Keep.EXPIRES, "Until this release first opens the shard.", (WORKING,))
INTENTS = Records(148, "handshake intents", Intent, _GONE)
UNFINISHED = Records(241, "unfinished joins", Unfinished, _GONE)
SENT = Records(242, "invites that await a signature", SentInvite, _GONE)
DECLINES = Records(243, "declines that were sent", SentDecline, _GONE)
SENT_DECLINE, OWED_DECLINE = "adopt a sent decline", "deliver a decline"
UNANSWERED = "adopt an unanswered handshake"


@migration(rows.MIGRATION)
def adopt_handshakes(shard: Shard, progress: Progress) -> None:
    for key, intent in _drain(shard, INTENTS):
        if intent.knocker:
            room_id = parts_of(key, str, str)[0]
            add_task(shard, Task(UNANSWERED, room_id, key_of(intent.knocker[0], room_id)))
    for key, _begun in BEGUN.table.under(shard, start=progress.cursor):
        user_id, room_id = parts_of(key, str, str)
        if not is_in_any(shard, user_id, [room_id], ("join",)):
            add_task(shard, Task(UNANSWERED, user_id, key))
        progress.save(key)
        shard.pause()
    for key, join in _drain(shard, UNFINISHED):
        room_id, user_id = parts_of(key, str, str)
        rows.save(shard, room_id, user_id, Row(servers=(join.server,), strays=(join.join_id,)))
    for _, invite in _drain(shard, SENT):
        _adopt_invite(shard, invite)
    for _, sent in _drain(shard, DECLINES):
        # Only the user's shard knows whether it was confirmed, and which servers to ask.
        add_task(shard, Task(SENT_DECLINE, sent.leave.room_id, msgspec.msgpack.encode(sent)))


def _drain(shard: Shard, records: Records[T]) -> Iterator[tuple[bytes, T]]:
    for key, value in records.under(shard):
        yield key, value
        records.table.delete(shard, key)
        shard.pause()


def _adopt_invite(shard: Shard, old: SentInvite) -> None:
    """It is finished if its event was kept, and otherwise withdrawn. The newest counts."""
    if old.is_declined or (room := open_room(shard, old.room_id)) is None:
        return
    event = old.event or withdrawal_of(room, _outline(old, room.version))
    other = rows.read(shard, old.room_id, old.invitee).signed
    if event and (other is None or other.event.origin_server_ts < event.origin_server_ts):
        signed = Signed(event, room.version.identifier, server_of(old.invitee), is_repeated=True)
        rows.save(shard, old.room_id, old.invitee, Row(signed=signed))


def _outline(old: SentInvite, version: RoomVersion) -> Event:
    """As much of an invite as its withdrawal needs."""
    pdu = {
        "type": MEMBER,
        "room_id": old.room_id,
        "sender": old.sender,
        "state_key": old.invitee,
        "content": {"membership": "invite"},
        "depth": old.depth,
        "origin_server_ts": old.sent_ms,
        "auth_events": [],
        "prev_events": [],
        "hashes": {"sha256": ""},
    }
    return load_event(encode_canonical(pdu), old.event_id, version)


@operation("migrations.adopt_unanswered")
def adopt_unanswered(shard: Shard, room_id: str, user_id: str, held: Membership | None) -> None:
    """Of a join with no answer, 0.5.0 kept only that it had begun. So the room's server is asked.

    As for any other join, one by invitation is then finished, and the rest are taken back.
    """
    with holding(shard, room_id) as joined:
        row, room = rows.read(shard, room_id, user_id), open_room(shard, room_id)
        inviter = server_of(held.sender) if held else ""
        named = *row.servers, inviter, server_of(room_id), *(other_servers(room) if room else ())
        servers = [n for n in dict.fromkeys(named) if is_server_name(n) and n != shard.server_name]
        is_only_ours = not servers and (room or server_of(room_id) == shard.server_name)
        if joined or is_only_ours or UNKNOWN_ID in row.watched:
            return
        if row.is_empty and held and held.membership == "invite":
            wish = Wish("join", held_id=held.event_id, held="invite")
            row = Row(wish=wish, remedy=Remedy.JOIN, needs_invite=True)
        row = replace(row, servers=tuple(servers[:MAX_LISTED]), watched=(*row.watched, UNKNOWN_ID))
        rows.save(shard, room_id, user_id, row)


@runs(UNANSWERED, in_order=False)
async def hand_over_unanswered(front: Front, pending: Task) -> None:
    user_id, room_id = parts_of(pending.details, str, str)
    held = await front.cluster.call(membership_in, user_id, room_id)
    await front.cluster.call(adopt_unanswered, room_id, user_id, held)


@operation("migrations.adopt_withdrawal")
def adopt_withdrawal(shard: Shard, room_id: str, old: SentInvite) -> None:
    with holding(shard, room_id):
        _adopt_invite(shard, old)


@operation("migrations.adopt_decline")
def adopt_decline(
    shard: Shard, room_id: str, user_id: str, owed: OwedDecline, sent: SentDecline | None
) -> None:
    """A decline may come as a task, as a signed leave, or as both in either order.

    A signed leave that comes first has no server yet. If it was refused, none follows.
    """
    with holding(shard, room_id):
        row, early = rows.read(shard, room_id, user_id), shard.local(_early_leaves)
        named = dict.fromkeys((*row.servers, *owed.via))
        if not (servers := tuple(name for name in named if name != shard.server_name)):
            early[owed.pending_id] = sent
            return
        if (sent := sent or early.pop(owed.pending_id, None)) and row.signed is None:
            signed = Signed(sent.leave, sent.version, servers[0], owed.pending_id, is_repeated=True)
            row = replace(row, signed=signed)
        strays = tuple(dict.fromkeys((*row.strays, owed.pending_id)))
        remedy = row.remedy if row.number else Remedy.DECLINE
        rows.save(
            shard, room_id, user_id, replace(row, servers=servers, strays=strays, remedy=remedy)
        )


def _early_leaves(shard: Shard) -> dict[str, SentDecline | None]:
    return {}


async def _hand_over(
    front: Front, user_id: str, owed: OwedDecline, sent: SentDecline | None
) -> None:
    held = await front.cluster.call(membership_in, user_id, owed.room_id)
    if held and held.event_id in (owed.pending_id, declined_id(owed.pending_id)):
        owed.via.append(server_of(held.sender))
        await front.cluster.call(adopt_decline, owed.room_id, user_id, owed, sent)


@runs(SENT_DECLINE, in_order=False)
async def hand_over_sent_decline(front: Front, pending: Task) -> None:
    sent = msgspec.msgpack.decode(pending.details, type=SentDecline)
    owed = OwedDecline(sent.leave.room_id, sent.pending_id, [])
    await _hand_over(front, sent.leave.sender, owed, sent)


@runs(OWED_DECLINE, in_order=False)
async def hand_over_owed_decline(front: Front, pending: Task) -> None:
    owed = msgspec.msgpack.decode(pending.details, type=OwedDecline)
    await _hand_over(front, pending.subject, owed, None)


@runs("withdraw an invite", in_order=False)
async def hand_over_withdrawal(front: Front, pending: Task) -> None:
    old = msgspec.msgpack.decode(pending.details, type=SentInvite)
    old.sender = old.sender or pending.subject
    await front.cluster.call(adopt_withdrawal, old.room_id, old)


@runs("take back a join", in_order=False)
async def end_take_back(front: Front, pending: Task) -> None:
    """The task held nothing that its row in `UNFINISHED` did not."""
