"""Indexing each event under the one it relates to, and summing up what relates to an event."""

from collections.abc import Callable, Iterator
from functools import partial
from hashlib import blake2b

import msgspec

from cairn.cluster.sealed import SealedTable
from cairn.cluster.sealed.packing import RowTest
from cairn.cluster.sealed.rewriting import limits_of, seal
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Retention, Table
from cairn.protocol.events import Event
from cairn.protocol.identifiers import fits_identifier, is_event_id, server_of
from cairn.rooms.hooks import Hook
from cairn.rooms.model import END, START, Checkpoint, Compacted, Cursor, Entry, Found
from cairn.rooms.pins import is_for_members
from cairn.rooms.room import Room
from cairn.rooms.store.record import REDACTED
from cairn.rooms.store.schema import CUT_REPLIES, NUMBER_BYTES, PREFIX_BYTES
from cairn.rooms.write.redactions import has_effect

THREAD, REPLACE, REFERENCE, ANNOTATION = "m.thread", "m.replace", "m.reference", "m.annotation"
MAX_REFERENCES = 50
KEEPS_RESPONSES_FROM_LEVEL = 8
_NUMBER_BYTES = 5


class Relation(msgspec.Struct, gc=False):
    rel_type: str
    event_id: str
    key: object = None


class Child(msgspec.Struct, array_like=True, omit_defaults=True, gc=False):
    rel_type: str
    type: str
    sender: str
    kept: int = 0
    """Its number, if it outlasts a cut. The row then starts with one that is past that cut."""


class Bundle(msgspec.Struct, array_like=True, gc=False):
    """What an event shows of its children. Events are named by number."""

    edit: int = 0
    edit_rank: tuple[int, str] = (0, "")
    replies: int = 0
    last_reply: Cursor = START
    local_repliers: list[str] = []
    references: list[str] = []
    is_redacted: bool = False
    """The event was redacted after it was compacted, so its own record does not say so."""
    counts_from: int = 0
    """The first reply that `replies` includes. Earlier ones went with an earlier bundle."""


def _is_behind_cut(cuts: dict[bytes, int], key: bytes, value: bytes) -> bool:
    return int.from_bytes(value[:_NUMBER_BYTES]) <= cuts.get(key[:PREFIX_BYTES], 0)


def _dead_rows(shard: Shard) -> RowTest:
    return partial(_is_behind_cut, {room: int.from_bytes(cut) for room, cut in CUTS.under(shard)})


_WITH_EVENTS = Retention(Keep.COMPACTED, "Until the events that it indexes are compacted.")
CUTS = Table(195, "relation cuts", Retention(Keep.FLOOR, "A row for each compacted room."))
# Each value in these starts with the number of the newest event that it depends on.
CHILDREN = SealedTable(196, "relations", _WITH_EVENTS, dead_rows=_dead_rows)
BUNDLES = SealedTable(197, "bundles", _WITH_EVENTS, is_filtered=True, dead_rows=_dead_rows)
THREADS = SealedTable(198, "threads", _WITH_EVENTS, dead_rows=_dead_rows)
REACTIONS = SealedTable(
    199, "local reactions", _WITH_EVENTS, is_filtered=True, dead_rows=_dead_rows
)

THREAD_OF = SealedTable(
    1400, "threads of edits and reactions", _WITH_EVENTS, is_filtered=True, dead_rows=_dead_rows
)
OLDER_RECEIPTS = SealedTable(1401, "receipts in older threads", _WITH_EVENTS, dead_rows=_dead_rows)
SEALED_WITH_EVENTS = CHILDREN, BUNDLES, THREADS, REACTIONS, THREAD_OF, OLDER_RECEIPTS

on_bundle_change: Hook[Callable[[Room, str], None]] = Hook()
"""Given the ID of the event that shows the bundle."""
on_children_change: Hook[Callable[[Room, str, Cursor | None], None]] = Hook()
"""Given the parent's ID, and the place of its new child, or None for any other change."""

_decode_child = msgspec.msgpack.Decoder(Child).decode
_decode_bundle = msgspec.msgpack.Decoder(Bundle).decode


def relation_of(event: Event) -> Relation | None:
    return relation_in(event.content) if event.json.find(b'"m.relates_to":') >= 0 else None


def relation_in(content: dict[str, object]) -> Relation | None:
    try:
        relation = msgspec.convert(content.get("m.relates_to"), Relation)
    except msgspec.ValidationError:
        return None
    return relation if fits_identifier(relation.rel_type) else None


def bundle_of(room: Room, event_id: str) -> Bundle | None:
    value = BUNDLES.get(room.shard, subject_key(room, event_id))
    return None if value is None else _decode_bundle(value[_NUMBER_BYTES:])


def keep_bundle(room: Room, event_id: str, cut: int) -> int:
    """Let an event's bundle outlast a cut. Gives the number of its latest edit, or 0."""
    if (value := BUNDLES.get(room.shard, key := subject_key(room, event_id))) is None:
        return 0
    if int.from_bytes(value[:_NUMBER_BYTES]) <= cut:
        BUNDLES.put(room.shard, key, (cut + 1).to_bytes(_NUMBER_BYTES) + value[_NUMBER_BYTES:])
    return _decode_bundle(value[_NUMBER_BYTES:]).edit


def keep_replies(room: Room, root_id: str, cut: int) -> None:
    """Before a cut that a thread outlasts, so that a later redaction still lowers its count.

    It writes faster than the shard's upkeep would pack, so it packs as it goes.
    """
    shard, high = room.shard, (cut + 1).to_bytes(NUMBER_BYTES)
    if cut <= room.head.cut or not is_event_id(root_id):
        return
    for cursor, number, child in children_of(room, root_id, high=high, backwards=False):
        is_cut = child.rel_type == THREAD and room.head.cut < number <= cut
        is_new = is_cut and not CUT_REPLIES.get(shard, room.events.key(number))
        # It may have been redacted in a pause.
        if is_new and CHILDREN.get(shard, subject_key(room, root_id) + cursor):
            CUT_REPLIES.put(shard, room.events.key(number), root_id.encode())
        shard.pause()
        if CUT_REPLIES.tree(shard).hot_bytes > limits_of(shard).hot_bytes:
            seal(CUT_REPLIES.tree(shard))
    shard.pause()


def responses_to(
    room: Room,
    event_id: str,
    cut: int,
    low: Cursor = START,
    high: Cursor = END,
    backwards: bool = False,
) -> Iterator[tuple[Cursor, int, Child]]:
    """Its votes, reactions and the like that this cut would pass, or that the last kept. Pauses."""
    if level_of(room.shard) >= KEEPS_RESPONSES_FROM_LEVEL:
        high = min(high, (cut + 1).to_bytes(NUMBER_BYTES))
        for cursor, number, child in children_of(room, event_id, low, high, backwards):
            if child.rel_type not in (THREAD, REPLACE) and is_for_members(room, number):
                yield cursor, number, child
            room.shard.pause()


def keep_responses(room: Room, event_id: str, cut: int) -> list[int]:
    """Let their rows outlast a cut, and give their numbers. Pauses."""
    shard, numbers, stamp = room.shard, [], (cut + 1).to_bytes(_NUMBER_BYTES)
    for cursor, number, child in responses_to(room, event_id, cut) if cut > room.head.cut else ():
        is_own = child.rel_type == ANNOTATION and server_of(child.sender) == shard.server_name
        entry, key = room.entry(number) if is_own else None, subject_key(room, event_id) + cursor
        if number <= cut and CHILDREN.get(shard, key):  # It may have been redacted in a pause.
            child.kept = number
            CHILDREN.put(shard, key, stamp + msgspec.msgpack.encode(child))
            if entry and (relation := relation_of(entry.event)):
                REACTIONS.put(shard, _reaction_key(room, child.sender, child.type, relation), stamp)
            numbers.append(number)
    return numbers


def children_of(
    room: Room, event_id: str, low: Cursor = START, high: Cursor = END, backwards: bool = True
) -> Iterator[tuple[Cursor, int, Child]]:
    """In timeline order, with their numbers. Some may have been compacted."""
    for cursor, number, value in scan_rows(
        room, CHILDREN, subject_key(room, event_id), low, high, backwards
    ):
        child = _decode_child(value)
        yield cursor, child.kept or number, child


def threads_of(room: Room, before: Cursor, backwards: bool = True) -> Iterator[tuple[Cursor, str]]:
    """Roots, by their last reply."""
    for cursor, _, root in scan_rows(room, THREADS, room.prefix, START, before, backwards):
        yield cursor, root.decode()


def thread_of(room: Room, event: Event) -> str | None:
    """The root's ID. An edit of, or a reaction to, an event in a thread is in that thread too."""
    relation = relation_of(event)
    if relation and relation.rel_type != THREAD:
        if not isinstance(found := room.lookup(relation.event_id), Found):
            row = THREAD_OF.get(room.shard, subject_key(room, event.event_id))
            return row[_NUMBER_BYTES:].decode() if row else None
        relation = relation_of(found.entry.event)
    if relation and relation.rel_type == THREAD and is_event_id(relation.event_id):
        return relation.event_id
    return None


def until_cut(room: Room, value: bytes) -> bytes:
    """A row that lasts until all of the room's present events are compacted."""
    return room.last_number.to_bytes(_NUMBER_BYTES) + value


def has_reacted(room: Room, sender: str, type: str, relation: Relation) -> bool:
    value = REACTIONS.get(room.shard, _reaction_key(room, sender, type, relation))
    return value is not None and int.from_bytes(value) > room.head.cut


def is_valid_edit(edit: Event, original: Event) -> bool:
    earlier = relation_of(original)
    return (
        (edit.sender, edit.type) == (original.sender, original.type)
        and edit.state_key is None
        and original.state_key is None
        and (earlier is None or earlier.rel_type != REPLACE)
        and (edit.type == "m.room.encrypted" or "m.new_content" in edit.content)
    )


def add_relation(room: Room, entry: Entry) -> None:
    event = entry.event
    if event.redacts:
        _note_redaction(room, entry, event.redacts)
    if entry.cursor is None or (relation := relation_of(event)) is None:
        return
    number = entry.number.to_bytes(_NUMBER_BYTES)
    child = msgspec.msgpack.encode(Child(relation.rel_type, event.type, event.sender))
    CHILDREN.put(room.shard, subject_key(room, relation.event_id) + entry.cursor, number + child)
    if relation.rel_type != THREAD and (root_id := thread_of(room, event)):
        THREAD_OF.put(room.shard, subject_key(room, event.event_id), number + root_id.encode())
    if relation.rel_type == ANNOTATION and server_of(event.sender) == room.shard.server_name:
        REACTIONS.put(room.shard, _reaction_key(room, event.sender, event.type, relation), number)
    elif relation.rel_type in (THREAD, REPLACE, REFERENCE):
        bundle = bundle_of(room, relation.event_id) or Bundle()
        last_reply = bundle.last_reply
        _add(room, bundle, relation, entry)
        _store(room, relation.event_id, bundle, last_reply)
    _tell_of_children(room, relation.event_id, entry.cursor)


def adopt_edits(room: Room, entry: Entry) -> None:
    """Across a gap, edits come before their originals, when they cannot yet be judged."""
    if (bundle := bundle_of(room, entry.event.event_id)) is not None:
        _choose_edit(room, bundle, entry.event.event_id)
        _store(room, entry.event.event_id, bundle, bundle.last_reply)
        _tell_of_children(room, entry.event.event_id)


def adopt_early_edits(room: Room, entry: Entry) -> None:
    """An event that joins the end may belong in a gap, and be moved there later."""
    if room.head.gaps:
        adopt_edits(room, entry)


def follow_move(room: Room, entry: Entry) -> None:
    """Places behind the cut are not distinct, so a row stays put if its event goes there."""
    relation, cursor = relation_of(entry.event), entry.cursor
    if relation is None or cursor is None or room.order.is_behind_cut(cursor):
        return
    if (row := _take_child(room, entry, relation)) is not None:
        CHILDREN.put(room.shard, subject_key(room, relation.event_id) + cursor, row)
        _tell_of_children(room, relation.event_id)
        if relation.rel_type == THREAD and (bundle := bundle_of(room, relation.event_id)):
            old, bundle.last_reply = bundle.last_reply, _last_reply(room, relation.event_id)
            _store(room, relation.event_id, bundle, old)


def remove_relation(room: Room, target: Entry, redaction: Entry) -> None:
    event = target.event
    _tell_of_children(room, event.event_id)  # Its edits are no longer listed.
    if target.cursor is None or (relation := relation_of(event)) is None:
        return
    if _take_child(room, target, relation) is None:
        _uncount_cut_reply(room, target.number)
        return
    _tell_of_children(room, relation.event_id)
    if relation.rel_type == THREAD:
        _take_cut_reply(room, target.number)
    if relation.rel_type == ANNOTATION:
        REACTIONS.delete(room.shard, _reaction_key(room, event.sender, event.type, relation))
    elif (bundle := bundle_of(room, relation.event_id)) is not None:
        last_reply = bundle.last_reply
        if relation.rel_type == THREAD:
            bundle.replies -= 1
            bundle.last_reply = _last_reply(room, relation.event_id)
        elif bundle.edit == target.number:
            _choose_edit(room, bundle, relation.event_id)
        elif event.event_id in bundle.references:
            bundle.references.remove(event.event_id)
        _store(room, relation.event_id, bundle, last_reply)


def hide_edits(room: Room, event_id: str) -> None:
    """For a redacted event. One whose body is held needs no mark, as its record says so."""
    if (record := room.events.find(event_id)) is None or not record.flags & REDACTED:
        bundle = bundle_of(room, event_id) or Bundle()
        bundle.is_redacted = True
        _store(room, event_id, bundle, bundle.last_reply)
    _tell_of_children(room, event_id)
    if record and room.entry(record.number) is None:
        _uncount_cut_reply(room, record.number)


def _tell_of_children(room: Room, event_id: str, added: Cursor | None = None) -> None:
    for observer in on_children_change.observers:
        observer(room, event_id, added)


def _take_cut_reply(room: Room, number: int) -> str | None:
    if root := CUT_REPLIES.get(room.shard, key := room.events.key(number)):
        CUT_REPLIES.delete(room.shard, key)
    return root.decode() if root else None


def _uncount_cut_reply(room: Room, number: int) -> None:
    root_id = _take_cut_reply(room, number)
    bundle = bundle_of(room, root_id) if root_id else None
    if root_id and bundle and bundle.replies and number >= bundle.counts_from:
        bundle.replies -= 1
        _store(room, root_id, bundle, bundle.last_reply)


def note_cut(room: Room, checkpoint: Checkpoint) -> None:
    CUTS.put(room.shard, room.prefix, checkpoint.cut.to_bytes(_NUMBER_BYTES))


def _note_redaction(room: Room, redaction: Entry, target_id: str) -> None:
    if isinstance(room.lookup(target_id), Compacted) and has_effect(room, redaction):
        hide_edits(room, target_id)


def _take_child(room: Room, entry: Entry, relation: Relation) -> bytes | None:
    """Delete and return an event's row, which may be under a place that it has left."""
    left = [cursor for _, cursor in room.order.moves_of(entry.number)] if room.head.moves else []
    for cursor in [entry.cursor or START, *left]:
        key = subject_key(room, relation.event_id) + cursor
        if (row := CHILDREN.get(room.shard, key)) is not None:
            CHILDREN.delete(room.shard, key)
            return row
    return None


def _last_reply(room: Room, root_id: str) -> Cursor:
    return next((at for at, _, c in children_of(room, root_id) if c.rel_type == THREAD), START)


def _add(room: Room, bundle: Bundle, relation: Relation, entry: Entry) -> None:
    event = entry.event
    if relation.rel_type == THREAD:
        if not bundle.replies:
            bundle.counts_from = entry.number
        bundle.replies += 1
        bundle.last_reply = max(bundle.last_reply, entry.cursor or START)
        is_local = server_of(event.sender) == room.shard.server_name
        if is_local and event.sender not in bundle.local_repliers:
            bundle.local_repliers.append(event.sender)
    elif relation.rel_type == REFERENCE:
        bundle.references = [*bundle.references, event.event_id][:MAX_REFERENCES]
    elif (rank := (event.origin_server_ts, event.event_id)) > bundle.edit_rank:
        original = room.lookup(relation.event_id)
        if isinstance(original, Found) and is_valid_edit(event, original.entry.event):
            bundle.edit, bundle.edit_rank = entry.number, rank


def _choose_edit(room: Room, bundle: Bundle, event_id: str) -> None:
    bundle.edit, bundle.edit_rank = 0, (0, "")
    for _, number, child in children_of(room, event_id):
        if child.rel_type == REPLACE and (entry := room.entry(number)):
            _add(room, bundle, Relation(REPLACE, event_id), entry)


def _store(room: Room, event_id: str, bundle: Bundle, old_last_reply: Cursor) -> None:
    number = room.last_number.to_bytes(_NUMBER_BYTES)
    BUNDLES.put(room.shard, subject_key(room, event_id), number + msgspec.msgpack.encode(bundle))
    for observer in on_bundle_change.observers:
        observer(room, event_id)
    if bundle.last_reply != old_last_reply:
        if old_last_reply:
            THREADS.delete(room.shard, room.prefix + old_last_reply)
        if bundle.last_reply:
            THREADS.put(room.shard, room.prefix + bundle.last_reply, number + event_id.encode())


def scan_rows(
    room: Room, table: SealedTable, stem: bytes, low: Cursor, high: Cursor, backwards: bool
) -> Iterator[tuple[Cursor, int, bytes]]:
    start, end, limit = stem + low, stem + high, 8
    while rows := table.scan(room.shard, start, end, limit, backwards):
        for key, value in rows:
            yield key[len(stem) :], int.from_bytes(value[:_NUMBER_BYTES]), value[_NUMBER_BYTES:]
        if len(rows) < limit:
            return
        start, end = (start, rows[-1][0]) if backwards else (rows[-1][0] + b"\0", end)
        limit = min(limit * 4, PAGE_ROWS)


def subject_key(room: Room, text: str) -> bytes:
    return room.prefix + blake2b(text.encode(), digest_size=10).digest()


def _reaction_key(room: Room, sender: str, type: str, relation: Relation) -> bytes:
    return subject_key(room, repr((sender, type, relation.event_id, relation.key)))
