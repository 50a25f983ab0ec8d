"""Settling whether messages have been here before, and showing those that have not.

See `rooms.gaps.doubts`. `front.doubts` walks other servers' history.
"""

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.judge.shard import emptied
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.gaps import last_heard, loose_ends
from cairn.rooms.intake.places import pull_ancestors
from cairn.rooms.intake.stranded import parents_without_place
from cairn.rooms.model import END, Cursor
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.store import checkpoints
from cairn.rooms.store.doubted import ASKED, DOUBTED, Doubt
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.store.timeline import GapFiller
from cairn.rooms.sync.missed_redactions import targets_in
from cairn.rooms.write.revising import announce

ANY_TIME = 2**62


class Question(Struct, array_like=True, order=True):
    depth: int
    dated_ms: int
    event_id: str
    since_ms: int
    """No earlier checkpoint can stand for it."""


class Inquiry(Struct, array_like=True):
    questions: list[Question]
    """Parents first."""
    starts: dict[str, int]
    """The extremities of the checkpoints that may stand for one, each with its latest date."""
    senders: list[str]


@operation("federation.plan_inquiry")
def plan_inquiry(shard: Shard, room_id: str, asked_ms: int) -> Inquiry | None:
    """None if the task is over."""
    room, questions, senders = require_room(shard, room_id), list[Question](), set[str]()
    with room.writing():
        if ASKED.get(shard, room_id) != asked_ms:
            return None
        if not any(DOUBTED.under(shard, room_id)):
            ASKED.delete(shard, room_id)
            return None
    for _, doubt in DOUBTED.under(shard, room_id):
        dated_ms = (event := doubt.event).origin_server_ts
        is_ahead = last_heard.may_be_dated_ahead(room, event)
        since_ms = 0 if is_ahead else dated_ms - last_heard.CLOCK_ERROR_MS
        questions.append(Question(event.depth, dated_ms, event.event_id, since_ms))
        senders.add(server_of(event.sender))
        shard.pause()
    since_ms = min((each.since_ms for each in questions), default=ANY_TIME)
    last, starts = checkpoints.covering(room, room.head.horizon), dict[str, int]()
    for checkpoint in checkpoints.chain(room):
        if checkpoint.cut < last.cut and checkpoint.created_ts >= since_ms:
            starts |= dict.fromkeys(checkpoint.extremities, checkpoint.created_ts)
        shard.pause()
    starts |= dict.fromkeys(last.extremities, ANY_TIME)
    return Inquiry(sorted(questions), starts, [s for s in sorted(senders) if is_allowed(room, s)])


@operation("federation.missing_links")
def missing_links(
    shard: Shard, room_id: str, links: list[tuple[str, str]]
) -> list[tuple[str, str]]:
    """Those children and parents between which the room has a gap."""
    room, found = require_room(shard, room_id), []
    for link in links if room.head.gaps else ():
        if loose_ends.came_without(room, *link):
            found.append(link)
        shard.pause()
    return found


@operation("federation.settle_doubts")
def settle_doubts(shard: Shard, room_id: str, old: list[str], new: list[str]) -> None:
    room = require_room(shard, room_id)
    redacted = set(new).intersection(targets_in(room)) if new else set()
    for at, event_id in enumerate([*old, *new]):
        with room.writing():
            doubt = DOUBTED.get(shard, room_id, event_id)
            if doubt and at >= len(old) and event_id not in redacted:
                _show(room, doubt)
            DOUBTED.delete(shard, room_id, event_id)
        shard.pause()


def _show(room: Room, doubt: Doubt) -> None:
    """In the place that it would have had. Readers have passed that, so their syncs are limited."""
    record = room.events.find((event := doubt.event).event_id)
    if record is None or record.number <= room.head.cut or room.entry(record.number):
        return
    ceiling = doubt.ahead_of or record.number.to_bytes(NUMBER_BYTES) + LIVE
    if room.order.is_behind_cut(ceiling):
        return
    filler = GapFiller(room.order, room.events)
    place = filler.reserve(END, ceiling)
    pull_ancestors(room, event, filler, place)
    room.shard.atomically(_restore, room, record.number, event, place)
    emptied.note(room, [record.number])


def _restore(room: Room, number: int, event: Event, place: Cursor) -> None:
    room.events.replace_body(room.events.kept_record(number), event)
    room.head.message_bytes += len(event.json)
    room.order.place(record := room.events.kept_record(number), place, is_displaced=True)
    room.events.save(record)
    if missing := parents_without_place(room, event):
        room.order.open_gap(number, event.depth, place, missing)
    announce(room, record)
