"""Fetched messages that came without their content, though we may see them.

They leave no gap, so nothing else would ask for them again. Each stays listed until its sender's
server has given its own copy, or for 30 days. `front.true_copies` asks.
"""

from collections.abc import Iterable

from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, HISTORY
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, finish_task, schedule_task
from cairn.federation.judge.shard import hidden_redactions
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import ACCEPTED, Entry
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.serving.viewer import Viewer
from cairn.rooms.unverified import blank_copies

ASK_AGAIN = "ask for emptied messages"
"""A task, with a server's name as its details."""
AT_ONCE = 30
LONGEST_WAIT_MS = 30 * DAY_MS

EMPTIED = Records(
    1303, "emptied messages", int, Retention(Keep.EXPIRES, "For up to 30 days.", (HISTORY,))
)
"""By room, the sender's server and event number: since when. Each such server has one task."""


def note(room: Room, numbers: Iterable[int]) -> None:
    """For events that have been fetched. Harmless to repeat. Pauses."""
    shard, viewer = room.shard, Viewer(room, room.shard.server_name)
    for entry in filter(None, map(room.entry, numbers)):
        hidden_redactions.note(room, entry)
        server = server_of(entry.event.sender)
        if server != shard.server_name and _is_emptied(room, entry) and viewer.may_see(entry):
            if not any(EMPTIED.under(shard, room.room_id, server)):
                schedule_task(shard, Task(ASK_AGAIN, room.room_id, server.encode()))
            EMPTIED.put(shard, room.room_id, server, entry.number, value=stamp_ms(shard))
        shard.pause()


def has_no_content(event: Event) -> bool:
    return b'"content":{}' in event.json


def _is_emptied(room: Room, entry: Entry) -> bool:
    event = entry.event
    is_shown = event.state_key is None and entry.verdict is ACCEPTED and not entry.redacted_by
    is_blank = is_shown and has_no_content(event) and blank_copies.is_blank(event, room.version)
    return is_blank and not blank_copies.stays_empty(room, entry)


@operation("federation.list_emptied")
def list_emptied(shard: Shard, room_id: str, server: str, after: int) -> dict[str, int]:
    """A page of IDs and rising numbers. It forgets those that are no longer wanted."""
    room, found = require_room(shard, room_id), dict[str, int]()
    for key, since_ms in EMPTIED.under(shard, room_id, server, start=(after + 1,)):
        entry = room.entry(number := parts_of(key, int)[0])
        is_due = since_ms > ago_ms(shard, LONGEST_WAIT_MS) and is_allowed(room, server)
        if entry and is_due and _is_emptied(room, entry):
            found[entry.event.event_id] = number
        else:
            EMPTIED.delete(shard, room_id, server, number)
        if len(found) == AT_ONCE:
            break
        shard.pause()
    return found


@operation("federation.take_true_copies")
def take_true_copies(
    shard: Shard, room_id: str, server: str, copies: dict[int, Event], whole_at: dict[str, set[str]]
) -> dict[str, list[str]]:
    """By event number. One that its own server gives emptied has been redacted.

    So may one be that a hidden redaction follows, unless the redactor's server gives it whole too.
    `whole_at` has what each such server has so given. Gives what each has yet to.
    """
    doubted = dict[str, list[str]]()
    with (room := require_room(shard, room_id)).writing():
        for number, copy in sorted(copies.items(), key=lambda each: not each[1].redacts):
            is_clear = copy.redacts or blank_copies.is_blank(copy, room.version)
            redactors = () if is_clear else hidden_redactions.moderators_after(room, number)
            silent = [
                r for r in redactors if r != server and copy.event_id not in whole_at.get(r, ())
            ]
            for redactor in silent:
                doubted.setdefault(redactor, []).append(copy.event_id)
            if not silent:
                blank_copies.offer(room, copy)
                EMPTIED.delete(shard, room_id, server, number)
            shard.pause()
    return doubted


@operation("federation.end_asking_again")
def end_asking_again(shard: Shard, room_id: str, server: str, task: int) -> bool:
    """False while any is listed."""
    if any(EMPTIED.under(shard, room_id, server)):
        return False
    finish_task(shard, room_id, task)
    return True
