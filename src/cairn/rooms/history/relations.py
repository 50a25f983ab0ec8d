"""Showing a user what relates to an event."""

from collections.abc import Iterator
from heapq import merge
from itertools import chain
from operator import itemgetter

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.rooms import relations as index
from cairn.rooms.history.cursors import cursor_from, cursor_token
from cairn.rooms.history.descendants import descendants
from cairn.rooms.history.pages import MAX_PAGE_BYTES, Absent, find_visible
from cairn.rooms.model import END, START, Checkpoint, Compacted, Cursor, Entry, Found, Unknown
from cairn.rooms.pins import is_for_members
from cairn.rooms.relations import ANNOTATION, REFERENCE, REPLACE, THREAD, Bundle, children_of
from cairn.rooms.room import Room
from cairn.rooms.store.record import REDACTED
from cairn.rooms.views.gists import has_always_been_open
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import Sight, annotate, look_into


class Query(msgspec.Struct, array_like=True):
    start: str | None
    stop: str | None
    backwards: bool
    limit: int
    rel_type: str | None = None
    type: str | None = None
    recurse: bool = False


class LostRoot(msgspec.Struct, array_like=True):
    """A thread that has gone on after its root was compacted."""

    event_id: str
    cut: Checkpoint
    thread: bytes
    """The JSON of its `m.thread` bundle."""


class Listed(msgspec.Struct, array_like=True):
    events: list[bytes | LostRoot]
    next: str | None
    cut: Checkpoint | None
    """Set if compaction may have shortened the list."""


@operation("rooms.read_relations")
def read_relations(
    shard: Shard, room_id: str, viewer: Viewer, event_id: str, query: Query
) -> tuple[Listed | None, Absent | None]:
    sight, _ = look_into(shard, room_id, viewer)
    room, parent = sight.room, find_visible(sight, event_id)
    if isinstance(parent, Entry):
        cut = room.checkpoint if parent.number <= room.head.cut else None
    elif parent.checkpoint and any(children_of(room, event_id, room.cut)):
        cut = room.checkpoint
    else:
        return None, parent
    has_lost_votes = cut is not None and _has_lost_votes(sight, event_id, parent)
    if has_lost_votes and query.rel_type == REFERENCE:
        return None, sight.absent(Unknown(True, cut)) if isinstance(parent, Entry) else parent
    tokens = (query.stop, query.start) if query.backwards else (query.start, query.stop)
    low = cursor_from(room, tokens[0]) if tokens[0] else START
    high = cursor_from(room, tokens[1]) if tokens[1] else END
    if query.recurse:
        found = descendants(room, event_id, low, high, query.backwards, _children)
    else:
        found = _children(room, event_id, low, high, query.backwards)
    listed, size = Listed([], None, sight.checkpoint(cut)), 0
    for cursor, number, child in found:
        shard.pause()
        if query.rel_type not in (None, child.rel_type) or query.type not in (None, child.type):
            continue
        is_left_out = child.sender in viewer.ignored
        is_left_out |= has_lost_votes and child.rel_type == REFERENCE
        entry = None if is_left_out else room.entry(number)
        if entry is not None and sight.sees(entry) and not sight.is_erased(entry):
            if len(listed.events) == query.limit or size > MAX_PAGE_BYTES:
                listed.next = cursor_token(entry.after if query.backwards else cursor)
                break
            listed.events.append(shown := sight.render(entry))
            size += len(shown)
    return listed, None


def _has_lost_votes(sight: Sight, event_id: str, parent: Entry | Absent) -> bool:
    """Clients count a poll from its references, and would take some of them for all."""
    if not isinstance(parent, Entry):
        return True
    room, bundle = sight.room, index.bundle_of(sight.room, event_id)
    if parent.event.state_key is not None or bundle is None:
        return False

    def is_kept(number: int) -> bool:
        if not (vote := room.entry(number)) or not vote.cursor:
            return False
        return any(index.responses_to(room, event_id, room.head.cut, vote.cursor, vote.after))

    records = map(room.events.find, bundle.references)
    return any(not r or (r.number <= room.head.cut and not is_kept(r.number)) for r in records)


@operation("rooms.read_threads")
def read_threads(
    shard: Shard, room_id: str, viewer: Viewer, only_own: bool, start: str | None, limit: int
) -> Listed:
    sight, _ = look_into(shard, room_id, viewer)
    room, events, size = sight.room, list[bytes | LostRoot](), 0
    for cursor, root_id in _threads_as_seen(sight, cursor_from(room, start) if start else END):
        shard.pause()
        if cursor < room.cut:
            break
        if (root := _show_root(sight, root_id, only_own)) is not None:
            if len(events) == limit or size > MAX_PAGE_BYTES:
                return Listed(events, cursor_token(cursor + b"\0"), None)
            events.append(root)
            size += len(root.thread if isinstance(root, LostRoot) else root)
    return Listed(events, None, sight.checkpoint(room.checkpoint))


def _threads_as_seen(sight: Sight, before: Cursor) -> Iterator[tuple[Cursor, str]]:
    """Newest first. For one who is outside, that is by the last reply that they may see."""
    room, seen = sight.room, {}
    if sight.is_joined:
        return index.threads_of(room, before)
    for cursor, root_id in index.threads_of(room, END, backwards=False):
        latest = _latest_reply(sight, root_id) if cursor >= room.cut else None
        if latest and latest.cursor and latest.cursor < before:
            seen[root_id] = latest.cursor, root_id
        room.shard.pause()
    return iter(sorted(seen.values(), reverse=True))


def check_relation(room: Room, sender: str, type: str, content: JsonObject) -> None:
    """Refuse a local event whose relation no client could show."""
    if "m.relates_to" not in content or (relation := index.relation_in(content)) is None:
        return
    if relation.rel_type == ANNOTATION and index.has_reacted(room, sender, type, relation):
        raise MatrixError(400, "M_DUPLICATE_ANNOTATION", "You have already sent this reaction")
    if relation.rel_type == THREAD and room.membership(sender) == "join":
        root = room.lookup(relation.event_id)
        if isinstance(root, Found) and index.relation_of(root.entry.event):
            raise MatrixError(400, "M_UNKNOWN", "A thread cannot start at a related event")


@annotate
def _bundle(sight: Sight, entry: Entry, unsigned: JsonObject) -> None:
    room, event = sight.room, entry.event
    if event.state_key is not None or (bundle := index.bundle_of(room, event.event_id)) is None:
        return
    shown: JsonObject = {}
    edit = room.entry(bundle.edit) if bundle.edit and not entry.redacted_by else None
    if edit is not None and not edit.redacted_by and sight.sees(edit) and not sight.is_erased(edit):
        shown["m.replace"] = msgspec.Raw(sight.render(edit))
    if references := [each for each in bundle.references if _shows_reference(sight, each)]:
        shown["m.reference"] = {"chunk": [{"event_id": each} for each in references]}
    # Only a root shows a thread, which also bounds the nesting of bundles.
    is_root = bundle.replies and index.relation_of(event) is None
    if is_root and (thread := _thread(sight, event.event_id, event.sender, bundle)):
        shown["m.thread"] = thread
    if shown:
        unsigned["m.relations"] = shown


def _show_root(sight: Sight, root_id: str, only_own: bool) -> bytes | LostRoot | None:
    room, viewer = sight.room, sight.viewer
    root, bundle = find_visible(sight, root_id), index.bundle_of(room, root_id)
    sender = root.event.sender if isinstance(root, Entry) else room.sender_of(root_id)
    if bundle is None or sender in viewer.ignored:
        return None
    if only_own and not _took_part(viewer.user_id, sender, bundle):
        return None
    if isinstance(root, Entry):
        return sight.render(root) if _latest_reply(sight, root_id) else None
    if (cut := root.checkpoint) and (thread := _thread(sight, root_id, sender, bundle)):
        return LostRoot(root_id, cut, msgspec.json.encode(thread))
    return None


def _thread(sight: Sight, root_id: str, sender: str | None, bundle: Bundle) -> JsonObject | None:
    if (latest := _latest_reply(sight, root_id)) is None:
        return None
    return {
        "latest_event": msgspec.Raw(sight.render(latest)),
        "count": max(bundle.replies - _hidden_replies(sight, root_id), 1),
        "current_user_participated": _took_part(sight.viewer.user_id, sender, bundle),
    }


def _children(
    room: Room, event_id: str, low: Cursor, high: Cursor, backwards: bool
) -> Iterator[tuple[Cursor, int, index.Child]]:
    """Behind the cut there are only those that stay with the event: see `compaction.relied_on`.

    A redacted event has no edits, as they would give its text.
    """
    bundle = index.bundle_of(room, event_id)
    if bundle is None and not any(children_of(room, event_id, low, high)):
        return iter(())  # As for most replies, whose anchors are spread over the whole shard.
    listed = children_of(room, event_id, max(low, room.cut), high, backwards)
    record = room.events.find(event_id)
    is_spared = record and record.number <= room.head.cut and is_for_members(room, record.number)
    responses = index.responses_to(room, event_id, room.head.cut, low, high, backwards)
    edits = []
    edit = room.entry(bundle.edit) if bundle and bundle.edit else None
    if (bundle and bundle.is_redacted) or (record and record.flags & REDACTED):
        listed, edit = (row for row in listed if row[2].rel_type != REPLACE), None
    if edit and edit.cursor and not edit.redacted_by and low <= edit.cursor < min(high, room.cut):
        child = index.Child(REPLACE, edit.event.type, edit.event.sender)
        edits.append((edit.cursor, edit.number, child))
    kept = merge(responses if is_spared else (), edits, key=itemgetter(0), reverse=backwards)
    return chain(listed, kept) if backwards else chain(kept, listed)


def _shows_reference(sight: Sight, event_id: str) -> bool:
    if _seen_from(sight) == START and not sight.viewer.ignored:
        return True
    if isinstance(found := find_visible(sight, event_id), Entry):
        return found.event.sender not in sight.viewer.ignored
    return isinstance(found, Compacted)


def _latest_reply(sight: Sight, root_id: str) -> Entry | None:
    for _, number, child in children_of(sight.room, root_id):
        is_wanted = child.rel_type == THREAD and child.sender not in sight.viewer.ignored
        is_wanted = is_wanted and is_for_members(sight.room, number)
        if is_wanted and (entry := sight.room.entry(number)) is not None and sight.sees(entry):
            return entry
        sight.room.shard.pause()
    return None


def _hidden_replies(sight: Sight, root_id: str) -> int:
    """Those that the viewer ignores or may not see. Most readers have none to look for."""
    room, ignored, seen_from, count = sight.room, sight.viewer.ignored, _seen_from(sight), 0
    if ignored or seen_from != START:
        for cursor, number, child in children_of(room, root_id, high=END if ignored else seen_from):
            if child.rel_type == THREAD:
                entry = room.entry(number) if cursor < seen_from else None
                count += child.sender in ignored or (entry is not None and not sight.sees(entry))
            room.shard.pause()
    return count


def _seen_from(sight: Sight) -> Cursor:
    """The place from which the viewer may see everything."""
    if not sight.is_joined:
        return END
    room = sight.room
    return START if has_always_been_open(room) else room.cursor_at(sight.standing.position)


def _took_part(user_id: str, root_sender: str | None, bundle: Bundle) -> bool:
    return user_id == root_sender or user_id in bundle.local_repliers
