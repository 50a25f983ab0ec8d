"""Finding the targets of redactions that history visibility has hidden from us.

Such a redaction comes in its own redacted form, which before room version 11 names no target. We
may hold that target from an earlier stay in the room. The content hash still covers its ID, so
trying each ID that we hold proves which it was, unless the redaction also gave a reason.
A device may hold one that we have compacted. `front.compacted_targets` fetches those IDs again.
"""

from collections.abc import Iterable, Iterator
from hashlib import sha256
from itertools import chain, islice, takewhile
from typing import NamedTuple

import msgspec
from msgspec import Struct

from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS, HISTORY, WORKING
from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, finish_task, schedule_task
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, load_event
from cairn.protocol.hashes import encode_pdu
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER, REDACTION
from cairn.protocol.signing import decode_base64
from cairn.protocol.versions import EventIds
from cairn.rooms import pins
from cairn.rooms.gaps.restating import entries_from
from cairn.rooms.model import ACCEPTED, END, REJECTED, START, Entry
from cairn.rooms.past.past_states import levels_before
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.store import checkpoints
from cairn.rooms.sync import unplaced_redactions
from cairn.rooms.unverified import blank_copies
from cairn.rooms.write.redactions import claims_power

AT_ONCE = 256
SEEK_TARGETS = "seek compacted targets"
"""A task, with a `Sought` as its details."""
LONGEST_SEARCH_MS = 30 * DAY_MS
_MARK = "\0"
"""Stands for the target's ID."""

UNTRIED = Records(
    1301, "redactions with no target", bool, Retention(Keep.QUEUE, "For seconds.", (WORKING,))
)
"""By room and event number."""
MODERATORS = Records(
    1500,
    "senders of hidden redactions",
    str,
    Retention(Keep.FLOOR, "Until the room's next one finds it compacted, or its target known."),
)
"""By room and event number: the server of a moderator, whose redaction can have any target."""

UNPLACED = Records(
    2162,
    "hidden redactions with no place",
    tuple[int, Event],
    Retention(
        Keep.EXPIRES,
        "Until its target is found, or for 30 days.",
        (HISTORY,),
        Lifetime(LONGEST_SEARCH_MS, lambda row: row[0]),
    ),
)
"""By room and event number: since when, and the event, so that no cut ends the search."""


class Sought(Struct, array_like=True):
    numbers: list[int]
    since_ms: int


class Search(Struct):
    """Where compacted history ends, and whom to ask for it first."""

    redactors: list[str]
    starts: list[str]
    has_chosen_ids: bool
    first_depth: int
    """Where our first member came. Devices hold older events only as far as they paged back."""


class _Form(NamedTuple):
    """What a redaction may have been."""

    number: int
    redaction: Event
    content: JsonObject
    digest: bytes | None
    parts: list[bytes]
    """What its hash would cover, around the target's ID."""


def note(room: Room, entry: Entry) -> None:
    """Pauses."""
    if _is_hidden(room, entry):
        if _is_moderators(room, entry):
            next(_of_moderators(room), None)  # So that the oldest rows go.
            server = server_of(entry.event.sender)
            MODERATORS.put(room.shard, room.room_id, entry.number, value=server)
        if entry.verdict is ACCEPTED and not entry.redacted_by:
            UNTRIED.put(room.shard, room.room_id, entry.number, value=True)


def note_unplaced(room: Room, number: int, event: Event) -> None:
    """For an accepted outlier that precedes our join."""
    if _is_hidden(room, unplaced_redactions.entry_of(number, event)):
        UNPLACED.put(room.shard, room.room_id, number, value=(stamp_ms(room.shard), event))
        UNTRIED.put(room.shard, room.room_id, number, value=True)


def moderators_after(room: Room, number: int) -> set[str]:
    """The servers whose moderators' hidden redactions follow an event. Pauses."""
    place = room.order.cursor_of(number)
    return {server for entry, server in _of_moderators(room) if (entry.cursor or START) > place}


def _of_moderators(room: Room) -> Iterator[tuple[Entry, str]]:
    """It forgets those that it finds compacted or restored."""
    for key, server in MODERATORS.under(room.shard, room.room_id):
        if (entry := room.entry(number := parts_of(key, int)[0])) and _is_hidden(room, entry):
            yield entry, server
        else:
            MODERATORS.delete(room.shard, room.room_id, number)
        room.shard.pause()


def _is_hidden(room: Room, entry: Entry) -> bool:
    event = entry.event
    if event.type != REDACTION or event.redacts or room.version.revised_redaction:
        return False
    return entry.verdict is not REJECTED and blank_copies.is_blank(event, room.version)


def _is_moderators(room: Room, redaction: Entry) -> bool:
    if redaction.cursor is None:
        return claims_power(room, redaction)
    return levels_before(room, redaction).may(redaction.event.sender, "redact")


@job(1.0, follows_writes=True, queue=UNTRIED.table)
def find_targets(shard: Shard) -> None:
    for room_id in {parts_of(key, str)[0] for key, _ in islice(UNTRIED.under(shard), 10_000)}:
        try:
            with shard.in_background():
                _search(require_room(shard, room_id))
        except MatrixError:  # A room that takes no writes just now must not hold up the rest.
            continue


def _search(room: Room) -> None:
    shard = room.shard
    rows = islice(UNTRIED.under(shard, room.room_id), AT_ONCE)
    hidden = _still_hidden(room, numbers := [parts_of(key, int)[0] for key, _ in rows])
    last = max((entry.cursor or END for entry in hidden), default=START)
    earlier = takewhile(lambda each: (each.cursor or START) < last, entries_from(room, room.cut))
    held = chain(filter(None, map(room.entry, pins.held(room))), earlier)
    _try(room, hidden, ((each.event.event_id, each.event.sender) for each in held))
    if room.head.cut and (left := [entry.number for entry in _still_hidden(room, numbers)]):
        details = msgspec.msgpack.encode(Sought(left, stamp_ms(shard)))
        schedule_task(shard, Task(SEEK_TARGETS, room.room_id, details))
    for number in numbers:
        UNTRIED.delete(shard, room.room_id, number)


@operation("federation.plan_target_search")
def plan_target_search(shard: Shard, room_id: str, task: int, sought: Sought) -> Search | None:
    """None if that has ended the task."""
    room = require_room(shard, room_id)
    hidden, last = _still_hidden(room, sought.numbers), checkpoints.latest(room)
    if not (hidden and last) or sought.since_ms < ago_ms(shard, LONGEST_SEARCH_MS):
        finish_task(shard, room_id, task)
        return None
    redactors = dict.fromkeys(server_of(entry.event.sender) for entry in hidden)
    allowed = [each for each in redactors if each != shard.server_name and is_allowed(room, each)]
    has_chosen_ids = room.version.event_ids is EventIds.CHOSEN
    return Search(allowed, list(last.extremities), has_chosen_ids, first_depth(room))


def first_depth(room: Room) -> int:
    """Where our first member came. Pauses."""
    for number, (kind, user_id) in room.graph.keys(0):
        if kind == MEMBER and server_of(user_id) == room.shard.server_name:
            return room.event(number).depth
        room.shard.pause()
    return 0


@operation("federation.try_targets")
def try_targets(
    shard: Shard, room_id: str, numbers: list[int], senders: dict[str, str]
) -> tuple[bool, bool]:
    """By event ID. Whether any redaction is left, and whether any of those events has been here."""
    room = require_room(shard, room_id)
    _try(room, _still_hidden(room, numbers), senders.items())
    return bool(_still_hidden(room, numbers)), len(room.unknown_among(senders)) < len(senders)


def _still_hidden(room: Room, numbers: list[int]) -> list[Entry]:
    def entry_of(number: int) -> Entry | None:
        row = UNPLACED.get(room.shard, room.room_id, number)
        return unplaced_redactions.entry_of(number, row[1]) if row else room.entry(number)

    entries = filter(None, map(entry_of, numbers))
    return [entry for entry in entries if not (entry.event.redacts or entry.redacted_by)]


def _try(room: Room, redactions: list[Entry], targets: Iterable[tuple[str, str]]) -> None:
    """Each target is an event's ID and its sender. Pauses."""
    by_server = dict[str | None, list[_Form]]()
    for entry in redactions:
        server = None if _is_moderators(room, entry) else server_of(entry.event.sender)
        by_server.setdefault(server, []).extend(_forms(room, entry.number, entry.event))
        room.shard.pause()
    for target_id, sender in targets:
        quoted = encode_canonical(target_id)
        for form in chain(by_server.get(None, ()), by_server.get(server_of(sender), ())):
            if sha256(quoted.join(form.parts)).digest() == form.digest:
                _restore(room, form, target_id)
        room.shard.pause()


def _forms(room: Room, number: int, redaction: Event) -> Iterator[_Form]:
    """Some clients send an empty reason, and some servers repeat the target in the content."""
    contents: tuple[JsonObject, ...] = {}, {"reason": ""}, {"redacts": _MARK}
    for content in contents:
        covered = _whole(redaction, content, _MARK)
        digest = decode_base64(covered.pop("hashes").get("sha256"))
        covered.pop("signatures", None)
        parts = encode_pdu(covered, room.version).split(encode_canonical(_MARK))
        if len(parts) == 2 + ("redacts" in content):
            yield _Form(number, redaction, content, digest, parts)


def _whole(redaction: Event, content: JsonObject, target_id: str) -> JsonObject:
    named = {"redacts": target_id}
    return redaction.pdu() | named | {"content": named if "redacts" in content else content}


def _restore(room: Room, form: _Form, target_id: str) -> None:
    """It then applies like any other, if its sender had the right."""
    json = encode_pdu(_whole(form.redaction, form.content, target_id), room.version)
    with room.writing():
        whole = load_event(json, form.redaction.event_id, room.version)
        blank_copies.offer(room, whole)
        if UNPLACED.get(room.shard, room.room_id, form.number):
            room.shard.atomically(_apply_unplaced, room, form.number, whole)


def _apply_unplaced(room: Room, number: int, whole: Event) -> None:
    if room.entry(number):
        room.events.replace_body(room.events.kept_record(number), whole)
    unplaced_redactions.apply(room, number, whole)
    UNPLACED.delete(room.shard, room.room_id, number)
