"""Before format 6, unfinished handshakes were kept in four tables and three kinds of task."""

from collections.abc import Iterator
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from cairn.accounts.memberships import declined_id, membership_in
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, add_task
from cairn.cluster.tasks.runner import runs
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.membership import rows
from cairn.rooms.membership.machine import Remedy, Row, Signed
from cairn.rooms.registry import open_room
from cairn.services.membership.shard.admission import withdrawal_of
from cairn.services.membership.shard.store import holding

T = TypeVar("T")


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
INTENTS = Records(148, "handshake intents", msgspec.Raw, _GONE)
UNFINISHED = Records(241, "unfinished joins", Unfinished, _GONE)
SENT = Records(242, "invites that await a signature", SentInvite, _GONE)
DECLINES = Records(243, "declines that were sent", SentDecline, _GONE)
SENT_DECLINE, OWED_DECLINE = "adopt a sent decline", "deliver a decline"


@migration(rows.MIGRATION)
def adopt_handshakes(shard: Shard, progress: Progress) -> None:
    for _ in _drain(shard, INTENTS):
        pass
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
    event = old.event or withdrawal_of(
        room, old.sender, old.invitee, old.event_id, old.depth, old.sent_ms
    )
    other = rows.read(shard, old.room_id, old.invitee).signed
    if event and (other is None or other.event.origin_server_ts < event.origin_server_ts):
        signed = Signed(event, room.version.identifier, server_of(old.invitee), is_repeated=True)
        rows.save(shard, old.room_id, old.invitee, Row(signed=signed))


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
