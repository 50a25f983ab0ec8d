"""The invites that a new room still owes. They are stored with the room, so no fault loses them."""

from msgspec import Struct

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.rooms.actions.aliases import furnish_room
from cairn.rooms.actions.founding import Setting
from cairn.rooms.actions.listings import set_published
from cairn.rooms.membership import rows
from cairn.rooms.registry import require_room
from cairn.runtime.clock import monotonic_s

FINISH_INVITES = "send a new room's invites"
"""A task, which takes over whatever the request has left."""
HEAD_START_S = 10.0


class Inviter(Struct, array_like=True):
    user_id: str
    is_direct: bool


class Opening(Struct, array_like=True):
    inviter: Inviter
    invitees: list[str]
    is_published: bool


OWED = Records(1202, "first invites", Inviter, Retention(Keep.QUEUE, "Until tried.", (WORKING,)))
"""By room and invitee."""


def _begun_s(shard: Shard) -> dict[tuple[str, str], float]:
    return {}


@command("rooms.furnish_and_open")
def furnish_and_open(
    shard: Shard, room_id: str, settings: list[Setting], alias: str | None, opening: Opening
) -> None:
    furnish_room(shard, room_id, opening.inviter.user_id, settings, alias)
    if opening.is_published:
        set_published(shard, room_id, True)
    for invitee in opening.invitees:
        OWED.put(shard, room_id, invitee, value=opening.inviter)
    if opening.invitees:
        schedule_task(shard, Task(FINISH_INVITES, room_id), HEAD_START_S)


@operation("rooms.owed_invites")
def owed_invites(shard: Shard, room_id: str) -> dict[str, Inviter]:
    return {parts_of(key, str)[0]: inviter for key, inviter in OWED.under(shard, room_id)}


@operation("rooms.awaits_invites")
def awaits_invites(shard: Shard, room_id: str, invitees: list[str]) -> bool:
    """Whether any of these is still owed, or is signed and has no answer from its server."""
    return any(
        OWED.get(shard, room_id, invitee) or rows.read(shard, room_id, invitee).signed
        for invitee in invitees
    )


@operation("rooms.begin_invite")
def begin_invite(shard: Shard, room_id: str, invitee: str) -> bool:
    """False if another front is at it, or the user has had any membership, which must stand."""
    has_come = require_room(shard, room_id).membership(invitee)
    if has_come or rows.read(shard, room_id, invitee).signed:
        end_invites(shard, room_id, [invitee])
    begun, now_s = shard.local(_begun_s), monotonic_s()
    is_taken = (room_id, invitee) in begun and now_s < begun[room_id, invitee] + HEAD_START_S
    if is_taken or OWED.get(shard, room_id, invitee) is None:
        return False
    begun[room_id, invitee] = now_s
    return True


@operation("rooms.end_invites")
def end_invites(shard: Shard, room_id: str, invitees: list[str]) -> None:
    for invitee in invitees:
        OWED.delete(shard, room_id, invitee)
        shard.local(_begun_s).pop((room_id, invitee), None)
