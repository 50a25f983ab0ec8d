"""Finding the targets of redactions that history visibility has hidden from us.

Such a redaction comes in its own redacted form, which before room version 11 names no target. We
may hold that target from an earlier stay in the room. The content hash still covers its ID, so
trying each ID that we hold proves which it was, unless the redaction also gave a reason.
"""

from collections.abc import Iterator
from hashlib import sha256
from itertools import chain, islice, takewhile
from typing import NamedTuple

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, load_event
from cairn.protocol.hashes import encode_pdu
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import REDACTION
from cairn.protocol.signing import decode_base64
from cairn.rooms import pins
from cairn.rooms.gaps.restating import entries_from
from cairn.rooms.model import ACCEPTED, START, Entry
from cairn.rooms.past.past_states import levels_before
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.unverified import blank_copies

AT_ONCE = 256
_MARK = "\0"
"""Stands for the target's ID."""

UNTRIED = Records(
    1301, "redactions with no target", bool, Retention(Keep.QUEUE, "For seconds.", (WORKING,))
)
"""By room and event number."""
UNSURE = Records(
    1302, "rooms with hidden redactions", bool, Retention(Keep.FLOOR, "At most a row a room.")
)
"""Any message that came emptied may have been redacted."""


class _Form(NamedTuple):
    """What a redaction may have been."""

    redaction: Event
    content: JsonObject
    digest: bytes | None
    parts: list[bytes]
    """What its hash would cover, around the target's ID."""


def note(room: Room, entry: Entry) -> None:
    event = entry.event
    if event.type == REDACTION and not event.redacts and not room.version.revised_redaction:
        UNSURE.put(room.shard, room.room_id, value=True)
        if entry.verdict is ACCEPTED and not entry.redacted_by:
            UNTRIED.put(room.shard, room.room_id, entry.number, value=True)


@job(1.0, follows_writes=True, queue=UNTRIED.table)
def find_targets(shard: Shard) -> None:
    for room_id in {parts_of(key, str)[0] for key, _ in islice(UNTRIED.under(shard), 10_000)}:
        try:
            with shard.in_background():
                _search(require_room(shard, room_id))
        except MatrixError:  # A room that takes no writes just now must not hold up the rest.
            continue


def _search(room: Room) -> None:
    shard, by_server = room.shard, dict[str | None, list[_Form]]()
    rows = islice(UNTRIED.under(shard, room.room_id), AT_ONCE)
    numbers = [parts_of(key, int)[0] for key, _ in rows]
    last = START
    for entry in filter(None, map(room.entry, numbers)):
        last = max(last, entry.cursor or START)
        is_moderator = levels_before(room, entry).may(sender := entry.event.sender, "redact")
        forms = by_server.setdefault(None if is_moderator else server_of(sender), [])
        forms += _forms(room, entry.event)
        shard.pause()
    earlier = takewhile(lambda each: (each.cursor or START) < last, entries_from(room, room.cut))
    for held in chain(filter(None, map(room.entry, pins.held(room))), earlier):
        quoted = encode_canonical(target_id := held.event.event_id)
        for form in chain(by_server.get(None, ()), by_server.get(server_of(held.event.sender), ())):
            if sha256(quoted.join(form.parts)).digest() == form.digest:
                _restore(room, form, target_id)
    for number in numbers:
        UNTRIED.delete(shard, room.room_id, number)


def _forms(room: Room, redaction: Event) -> Iterator[_Form]:
    """Some clients send an empty reason, and some servers repeat the target in the content."""
    contents: tuple[JsonObject, ...] = {}, {"reason": ""}, {"redacts": _MARK}
    for content in contents:
        covered = _whole(redaction, content, _MARK)
        digest = decode_base64(covered.pop("hashes").get("sha256"))
        covered.pop("signatures", None)
        parts = encode_pdu(covered, room.version).split(encode_canonical(_MARK))
        if len(parts) == 2 + ("redacts" in content):
            yield _Form(redaction, content, digest, parts)


def _whole(redaction: Event, content: JsonObject, target_id: str) -> JsonObject:
    named = {"redacts": target_id}
    return redaction.pdu() | named | {"content": named if "redacts" in content else content}


def _restore(room: Room, form: _Form, target_id: str) -> None:
    """It then applies like any other, if its sender had the right."""
    json = encode_pdu(_whole(form.redaction, form.content, target_id), room.version)
    with room.writing():
        blank_copies.offer(room, load_event(json, form.redaction.event_id, room.version))
