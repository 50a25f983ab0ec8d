"""The ancestors that an event shows to be too late in the timeline."""

from math import inf

from cairn.protocol.events import Event
from cairn.protocol.versions import EventIds
from cairn.rooms.gaps.cited_hashes import known_since
from cairn.rooms.model import END, START, Cursor
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.record import DISPLACED, VERDICT, Record
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.store.timeline import uncut
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import kept_hashes, links, unjudged


def ancestors_after(
    room: StoredRoom, event: Event, cursor: Cursor, compacted: list[Record] | None = None
) -> list[int]:
    """Those that looked unrelated until this event came, and must be pulled ahead of `cursor`.

    They move oldest first, so the order is causal at every pause. If the event goes behind the
    cut, so do they: anywhere else they would follow a descendant that some reader holds.

    So that no member can hide the room's history in that way, nothing moves to where a date
    alone can put a child, past the anchor horizon. And where senders choose IDs, a child can
    name a parent that is written later. So unless hashes lead to it, nothing moves that is dated
    after the child came.

    `compacted` is given those that cannot move, because the cut has passed them.
    """
    slot = int.from_bytes(cursor[:NUMBER_BYTES])
    if slot <= room.head.horizon:
        return []
    latest_ms, is_chosen = inf, room.version.event_ids is EventIds.CHOSEN
    if is_chosen:
        latest_ms = (room.events.kept_record(slot).received_s + 1) * 1000
    floor, crosses_cut = max(cursor, room.cut), _follows_compacted_children(room, cursor)
    late, seen = dict[int, Cursor](), set[int]()
    proven, unproven = list[Record](), list[Record]()

    def visit_parents(child: Event, is_proven: bool) -> None:
        for event_id in child.prev_events:
            if parent := room.events.find(event_id):
                is_led_to = is_proven and _cites_hash(room, child, event_id, parent)
                (proven if is_led_to else unproven).append(parent)

    visit_parents(event, is_chosen and _is_cited_by_hash(room, event))
    while proven or unproven:
        room.shard.pause()
        is_proven, record = bool(proven), (proven or unproven).pop()
        if record.number in seen:
            continue
        seen.add(record.number)
        if (place := room.events.cursor(record) or START) >= floor:
            late[record.number], ancestor = place, room.event(record.number)
            is_too_new = ancestor.origin_server_ts > latest_ms and not is_proven
            if is_too_new or event.event_id in ancestor.prev_events:
                return []
            visit_parents(ancestor, is_proven)
        elif crosses_cut and place < room.cut and not place <= cursor < room.cut:
            # Behind the cut, a run of late events shares a place, and each has been looked at.
            unproven += _parents_behind_cut(room, record, place > uncut(cursor))
            if compacted is not None and place > uncut(cursor):
                compacted.append(record)
    return sorted(late, key=late.__getitem__)


def _follows_compacted_children(room: StoredRoom, cursor: Cursor) -> bool:
    """Whether late parents of compacted events may have been put in this slot, or after it."""
    slot = cursor[:NUMBER_BYTES]
    first = room.order.rows(room.cut, END, 1, backwards=False) if room.head.cut else ()
    if room.order.is_behind_cut(cursor):
        return any(uncut(place) != place for place, _ in first)
    return any(place[:NUMBER_BYTES] == slot and place != slot + LIVE for place, _ in first)


def _parents_behind_cut(room: StoredRoom, record: Record, is_misplaced: bool) -> list[Record]:
    """Only an event that was stranded, refused or late can have a parent that the cut has left.

    One that `is_misplaced` would have been pulled, with its ancestors, but for the cut.
    """
    if record.is_stranded:
        copy = unjudged.COPIES.get(room.shard, room.room_id, record.number)
        return list(filter(None, map(room.events.find, copy.prev_events))) if copy else []
    is_unusual = is_misplaced or record.flags & (DISPLACED | VERDICT)
    return links.parents_of(room, record) if is_unusual else []


def _is_cited_by_hash(room: StoredRoom, event: Event) -> bool:
    """By a child that is known to be as old as the slot that it lies in."""
    fingerprint = room.events.fingerprint(event.event_id)
    for child in room.order.waiting_children(fingerprint):
        slot = int.from_bytes(room.order.cursor_of(child)[:NUMBER_BYTES])
        cited = kept_hashes.of_stored(room, child).cited.get(fingerprint)
        if known_since(room, child) > slot or cited != kept_hashes.of_event(room, event).own:
            return False
    return bool(room.order.waiting_children(fingerprint))


def _cites_hash(room: StoredRoom, child: Event, event_id: str, parent: Record) -> bool:
    cited = kept_hashes.of_event(room, child).cited.get(room.events.fingerprint(event_id))
    return cited is not None and cited == kept_hashes.of_stored(room, parent.number).own
