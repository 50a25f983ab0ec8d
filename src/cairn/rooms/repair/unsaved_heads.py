"""Undoing what a half-done write left, in releases to 0.3.1.

If a room's `notifications` power levels were malformed, an event that mentioned the whole room was
stored but the room's head was not. What a restart then left depends on what came next:

- Nothing yet. The event's rows are whole, and the head is moved on to cover them.
- Another event, which took its number and overwrote it. The rows that still name it are removed.
"""

from collections import Counter

from cairn.protocol.identifiers import server_of
from cairn.protocol.names import CREATE_KEY, MEMBER, POWER_LEVELS_KEY, StateKey
from cairn.protocol.power import MalformedLevelsError, PowerLevels
from cairn.rooms import relations
from cairn.rooms.model import END, Entry
from cairn.rooms.room import Room
from cairn.rooms.store import schema
from cairn.rooms.store.head import Tip
from cairn.rooms.store.history import LAST_TRUNK_VERSION
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.record import AUTH, KEPT, KIND, MARK, OTHER
from cairn.rooms.store.schema import NUMBER_BYTES, unpack_numbers
from cairn.rooms.store.timeline import MAX_PAGE
from cairn.storage.engine import prefix_end

_SUBJECT_BYTES = 14
"""Keys of relations start with the room and a hash of the event that is related to."""


def was_at_risk(room: Room) -> bool:
    if room.version.integer_levels or (create := room.state_event(CREATE_KEY)) is None:
        return False
    for number in room.history.values_of(POWER_LEVELS_KEY):
        room.shard.pause()
        try:
            PowerLevels(room.version, create, room.event(number)).needed_to_notify()
        except MalformedLevelsError:
            return True
    return False


def cover_unsaved_events(room: Room) -> None:
    """Run it atomically, with the room locked, and then `recount`."""
    shard, head, events = room.shard, room.head, room.events
    unsaved = room.order.rows(room.end, END, MAX_PAGE, backwards=False)
    for cursor, number in unsaved:
        slot = events.kept_record(int.from_bytes(cursor[:NUMBER_BYTES]))
        head.last, head.last_slot = max(head.last, slot.number), slot.number
        head.current, head.position = slot.current, slot.position
        known = {tip.number: tip for tip in head.tips}
        tips = unpack_numbers(schema.PAST_TIPS.get(shard, events.key(slot.number))) or [number]
        head.tips = [known.get(each) or _tip(room, each) for each in tips]
        event = room.event(number)
        follows_ours = head.own_tip is not None and head.own_tip.event_id in event.prev_events
        if follows_ours or server_of(event.sender) == shard.server_name:
            head.own_tip = _tip(room, number)
    for key, _ in schema.LINES.scan(shard, room.prefix, prefix_end(room.prefix), 1, reverse=True):
        head.lines = max(head.lines, int.from_bytes(key[-8:]))
    if unsaved:
        room.ground.forget()
        room.resolvers.forget()
        head.servers_version += 1
    room.save_head()


def overwritten_state(room: Room) -> list[StateKey]:
    """Keys whose current value is an event that has lost its number. Pauses."""
    keys = []
    for key, _ in room.state_items(LAST_TRUNK_VERSION):
        room.shard.pause()
        if not _is_recorded(room, key):
            keys.append(key)
    return keys


def restore_state(room: Room, key: StateKey) -> None:
    """Give a key its value from before. Run it atomically, locked, and then `recount`."""
    if not _is_recorded(room, key):
        change = room.history.retract(key, room.event_id)
        room.roster.apply(change)
        room.ground.forget()
        room.resolvers.forget()
        room.head.position = room.shard.next_position()
        room.events.save(room.events.new_record(MARK))
        INDEXERS.state_changed.run(room, [change])
        room.save_head()


def recount(room: Room) -> None:
    """Work out again what the head and the auth graph count. Needs the lock, and pauses."""
    shard, head, members, current = room.shard, room.head, Counter[str](), []
    for (kind, _), number in room.state_items():
        shard.pause()
        current.append(number)
        if kind == MEMBER and (membership := room.graph.node(number).membership):
            members[membership] += 1
    room.graph.count_afresh(current)
    gaps = sum(1 for _ in schema.WANTED.under(shard, room.prefix))
    waiting = sum(1 for _ in schema.WAITING_REDACTIONS.under(shard, room.prefix))
    head.member_counts, head.gaps, head.waiting_redactions = dict(members), gaps, waiting
    room.save_head()


def forget_overwritten(room: Room, number: int, fingerprint: bytes) -> None:
    """Remove the rows of the event that had this number first. Needs the lock, and pauses."""
    _reindex_relations(room, number)
    shard, key, record = room.shard, room.events.key(number), room.events.record(number)
    flags = MARK if record is None else record.flags
    for kind, bodies in ((AUTH, schema.AUTH_EVENTS), (OTHER, schema.OTHER_STATE)):
        if flags & KIND != kind and bodies.get(shard, key) is not None:
            bodies.delete(shard, key)
    if not flags & KEPT:
        schema.NODES.delete(shard, key)
        schema.CITATIONS.delete(shard, key)
    schema.ANCHORS.delete(shard, fingerprint)
    room.events.forget_numbers()


def _tip(room: Room, number: int) -> Tip:
    event = room.event(number)
    return Tip(number, event.event_id, event.depth, room.events.kept_record(number).after)


def _is_recorded(room: Room, key: StateKey) -> bool:
    """Whether the trunk's list of changes, which the next event overwrote, has the key's value."""
    newest = room.history.newest(key)
    return not newest.number or (
        newest.since <= room.current
        and newest.number in room.history.change_at(newest.since)[1::2]
        and room.graph.node(newest.number).key == key
    )


def _reindex_relations(room: Room, number: int) -> None:
    subjects = set()
    for key, value in relations.CHILDREN.under(room.shard, room.prefix):
        room.shard.pause()
        if int.from_bytes(value[:NUMBER_BYTES]) == number:
            subjects.add(key[:_SUBJECT_BYTES])
    for subject in subjects:
        room.shard.atomically(_rebuild_relations, room, subject, number)


def _rebuild_relations(room: Room, subject: bytes, overwritten: int) -> None:
    """Index again everything that relates to one event."""
    shard, rows = room.shard, list(relations.CHILDREN.under(room.shard, subject))
    relations.BUNDLES.delete(shard, subject)
    for key, _ in rows:
        relations.CHILDREN.delete(shard, key)
        relations.THREADS.delete(shard, room.prefix + key[_SUBJECT_BYTES:])
    for _, value in rows:
        entry = room.entry(number := int.from_bytes(value[:NUMBER_BYTES]))
        if entry is not None and (number != overwritten or not _is_indexed(room, entry)):
            relations.add_relation(room, entry)


def _is_indexed(room: Room, entry: Entry) -> bool:
    relation = relations.relation_of(entry.event)
    children = relations.children_of(room, relation.event_id) if relation else ()
    return any(number == entry.number for _, number, _ in children)
