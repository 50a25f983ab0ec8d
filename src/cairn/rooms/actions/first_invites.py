"""The invites that a new room owes other servers. Stored with the room, they outlast any fault."""

from http import HTTPStatus

from msgspec import Struct

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.protocol.names import CREATE_KEY, POWER_LEVELS
from cairn.protocol.power import LenientLevels
from cairn.rooms.actions.aliases import furnish_room
from cairn.rooms.actions.founding import SETTINGS_PER_STEP, STEP_BYTES, Setting, apply_settings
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
UNFINISHED = Records(
    1560,
    "unfinished first states",
    tuple[list[Setting], Opening],
    Retention(Keep.QUEUE, "Until the room has it.", (WORKING,)),
)
"""By room, for a first state that takes more than one step."""


def _begun_s(shard: Shard) -> dict[tuple[str, str], float]:
    return {}


@command("rooms.furnish_and_open")
def furnish_and_open(
    shard: Shard, room_id: str, settings: list[Setting], alias: str | None, opening: Opening
) -> None:
    creator, size = opening.inviter.user_id, sum(len(each.content) for each in settings)
    if len(settings) < SETTINGS_PER_STEP and size < STEP_BYTES:
        furnish_room(shard, room_id, creator, settings, alias)
        _open(shard, room_id, opening)
        if opening.invitees:
            schedule_task(shard, Task(FINISH_INVITES, room_id), HEAD_START_S)
        return
    with require_room(shard, room_id).writing():
        furnish_room(shard, room_id, creator, settings[:1], alias)
        UNFINISHED.put(shard, room_id, value=(settings, opening))
        schedule_task(shard, Task(FINISH_INVITES, room_id), HEAD_START_S)
        _finish(shard, room_id)


@operation("rooms.finish_opening")
def finish_opening(shard: Shard, room_id: str) -> None:
    """If a fault has cut the first state short."""
    if UNFINISHED.get(shard, room_id):
        try:
            _finish(shard, room_id)
        except MatrixError as refusal:
            if refusal.status == HTTPStatus.TOO_MANY_REQUESTS:
                raise
            UNFINISHED.delete(shard, room_id)


def _finish(shard: Shard, room_id: str) -> None:
    """A value that the room already has may be newer."""
    room = require_room(shard, room_id)
    with room.writing():
        if (row := UNFINISHED.get(shard, room_id)) is None:
            return
        settings, opening = row
        missing = [each for each in settings if not room.state_number((each.type, each.state_key))]
        apply_settings(shard, room_id, opening.inviter.user_id, missing)
        UNFINISHED.delete(shard, room_id)
        _open(shard, room_id, opening)


def _open(shard: Shard, room_id: str, opening: Opening) -> None:
    if opening.is_published:
        set_published(shard, room_id, True)
    for invitee in opening.invitees:
        OWED.put(shard, room_id, invitee, value=opening.inviter)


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


@operation("rooms.count_invited")
def count_invited(shard: Shard, room_id: str, invitees: list[str]) -> int:
    return sum(map(bool, map(require_room(shard, room_id).membership, invitees)))


@operation("rooms.stops_inviter")
def stops_inviter(shard: Shard, room_id: str, user_id: str, levels: JsonObject) -> bool:
    """Whether these power levels would take their sender's power to invite."""
    room = require_room(shard, room_id)
    with room.writing():
        event = room.build(user_id, POWER_LEVELS, levels, "")
        create = room.event(room.state_number(CREATE_KEY))
    return not LenientLevels(room.version, create, event).may(user_id, "invite")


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
