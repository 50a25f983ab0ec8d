"""Comparing parents with the hashes that their children cite, in room versions 1 and 2.

Senders choose IDs there, so only a hash shows that a late parent is older than its child. A false
parent can bring any ancestors with it. So after one hash that differs, or that can no longer be
compared, the whole room stops taking descent as proof of age. See `latecomers.may_be_backdated`.
"""

from collections.abc import Iterable, Mapping
from hashlib import sha256

from cairn.protocol.events import Event, parent_hashes
from cairn.protocol.hashes import reference_bytes
from cairn.protocol.signing import encode_base64
from cairn.protocol.versions import EventIds
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import links, provisional, unjudged


def compare(room: StoredRoom, events: Iterable[Event]) -> None:
    """With each other, and with their stored parents and children. Pauses."""
    if room.version.event_ids is not EventIds.CHOSEN or room.head.has_doubtful_parent:
        return
    batch = {event.event_id: event for event in events}
    for event in batch.values():
        if not (_fits_children(room, event) and _fits_parents(room, event, batch)):
            note_doubt(room)
            return
        room.shard.pause()


def note_doubt(room: StoredRoom) -> None:
    """Pauses."""
    if room.version.event_ids is EventIds.CHOSEN and not room.head.has_doubtful_parent:
        room.head.has_doubtful_parent = True
        room.save_head()
        room.shard.pause()


def _fits_children(room: StoredRoom, event: Event) -> bool:
    children = room.order.waiting_children(room.events.fingerprint(event.event_id))
    own = _hash_of(room, event) if children else None
    for number in children:
        cited = _cited_by_child(room, number)
        if cited is None or cited.get(event.event_id, own) != own:
            return False
        room.shard.pause()
    return True


def _fits_parents(room: StoredRoom, event: Event, batch: Mapping[str, Event]) -> bool:
    for parent_id, cited in parent_hashes(event).items():
        if parent_id in batch and _hash_of(room, batch[parent_id]) != cited:
            return False
        if record := room.events.find(parent_id):
            entry = room.entry(record.number)
            if _hash_of(room, entry.event) != cited if entry else links.are_needed(record):
                return False
    return True


def _cited_by_child(room: StoredRoom, number: int) -> dict[str, str] | None:
    """None if a release before format 6 kept no hashes, and the child has been compacted."""
    entry = room.entry(number)
    if child := entry.event if entry else unjudged.COPIES.get(room.shard, room.room_id, number):
        return parent_hashes(child)
    given = provisional.given_for(room, number)
    return given.hashes if given else None


def _hash_of(room: StoredRoom, event: Event) -> str:
    return encode_base64(sha256(reference_bytes(event.pdu(), room.version)).digest())
