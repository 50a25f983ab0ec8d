"""The record of shutting a room down. A task makes its local members leave."""

from itertools import islice

from msgspec import field
from msgspec.structs import replace

from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.cluster.tasks.queue import Task, add_task
from cairn.cluster.tasks.statuses import Status, status_table
from cairn.protocol.errors import invalid_param, retry_later
from cairn.rooms.actions.blocking import set_blocked
from cairn.rooms.actions.bulk_redaction import needed_senders
from cairn.rooms.actions.notices import notices_user
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room

SHUT_DOWN = "shut a room down"
"""A task, with the job's ID as its details."""
MEMBERS_PER_PAGE = 32
MAX_LISTED = 1000


class Shutdown(Status):
    room_id: str = ""
    members: list[str] = field(default_factory=list)
    """Noted before they leave, so that a fault loses no name."""
    staying: list[str] = field(default_factory=list)
    """Those whose leave was refused."""
    aliases: list[str] = field(default_factory=list)


SHUTDOWNS = status_table(911, "room shutdowns", Shutdown)


@command("rooms.order_shutdown")
def order_shutdown(shard: Shard, room_id: str, job_id: str, blocked_by: str | None) -> None:
    """A room that we do not know can still be blocked."""
    room = open_room(shard, room_id) if blocked_by else require_room(shard, room_id)
    if room and room.membership(notices_user(shard.server_name)) == "join":
        raise invalid_param("That room is needed for a member's server notices")
    if blocked_by:
        set_blocked(shard, room_id, blocked_by)
    SHUTDOWNS.put(shard, job_id, value=Shutdown(stamp_ms(shard), room_id=room_id))
    add_task(shard, Task(SHUT_DOWN, room_id, job_id.encode()))


@operation("rooms.next_to_leave")
def next_to_leave(
    shard: Shard, room_id: str, job_id: str, membership: str, after: str | None
) -> list[str]:
    """Nobody once the job is done, so a front that repeats it spares those who have come back."""
    if (room := open_room(shard, room_id)) is None:
        return []
    if membership == "join" and after is None and (needed := needed_senders(room)):
        raise retry_later(f"A redaction of a user's events still needs {min(needed)}", 1000)
    return _page_of(room, job_id, membership, after, set())


@operation("rooms.next_unneeded")
def next_unneeded(shard: Shard, room_id: str, job_id: str, after: str | None) -> list[str]:
    """The members who can leave while a redaction needs others. None if it needs nobody."""
    room = open_room(shard, room_id)
    needed = needed_senders(room) if room else None
    return _page_of(room, job_id, "join", after, needed) if room and needed else []


def _page_of(
    room: Room, job_id: str, membership: str, after: str | None, spared: set[str]
) -> list[str]:
    if not room.is_joined:
        return []
    members = room.members(membership, room.shard.server_name, after)
    page = list(islice((each for each, _ in members if each not in spared), MEMBERS_PER_PAGE))
    is_open = note_shutdown(room.shard, room.room_id, job_id, Shutdown(0, members=page))
    return page if is_open else []


@operation("rooms.note_shutdown")
def note_shutdown(shard: Shard, room_id: str, job_id: str, news: Shutdown) -> bool:
    """Add to the record. False if the job had ended."""
    if (known := SHUTDOWNS.get(shard, job_id)) is None or known.is_done:
        return False
    known.members = sorted({*known.members, *news.members})[:MAX_LISTED]
    known.staying = sorted({*known.staying, *news.staying} - {*news.members})[:MAX_LISTED]
    known.aliases = sorted({*known.aliases, *news.aliases})[:MAX_LISTED]
    row = replace(known, changed_ms=stamp_ms(shard), is_done=news.is_done)
    SHUTDOWNS.put(shard, job_id, value=row)
    return True


@operation("rooms.read_shutdown")
def read_shutdown(shard: Shard, index: int, job_id: str) -> Shutdown | None:
    return SHUTDOWNS.get(shard, job_id)


@operation("rooms.shutdowns_of")
def shutdowns_of(shard: Shard, room_id: str) -> dict[str, Shutdown]:
    found = {}
    for key, shutdown in SHUTDOWNS.under(shard):
        if shutdown.room_id == room_id:
            found[parts_of(key, str)[0]] = shutdown
        shard.pause()
    return found
