"""Comparing parents with the hashes that their children cite, in room versions 1 and 2.

Senders choose IDs there, so only a hash shows that a late parent is older than its child. A link is
doubtful if its hash differs or cannot be compared, and a false parent can bring any ancestors. So
once a room has such a link, descent alone no longer proves an event's age there.

What does is `known_since`: the first stored event that leads to the event by no doubtful link.
See `latecomers.may_be_backdated`.
"""

from collections.abc import Iterable, Mapping, Sequence

from cairn.protocol.events import Event
from cairn.protocol.versions import EventIds
from cairn.rooms.store.record import Record
from cairn.rooms.store.schema import ANCHORS, KNOWN_SINCE, NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import kept_hashes, links
from cairn.rooms.write.kept_hashes import Hashes


def compare(room: StoredRoom, events: Iterable[Event]) -> None:
    """With each other, and with their stored parents and children. Pauses."""
    if room.version.event_ids is not EventIds.CHOSEN or room.head.has_doubtful_parent:
        return
    batch = _hash_all(room, events)
    for fingerprint, hashes in batch.items():
        matching = _matching_children(room, fingerprint, hashes)
        fits_children = len(matching) == len(room.order.waiting_children(fingerprint))
        if not (fits_children and _fits_parents(room, hashes, batch)):
            note_doubt(room)
            return
        room.shard.pause()


def note_doubt(room: StoredRoom) -> None:
    """Pauses."""
    if room.version.event_ids is EventIds.CHOSEN and not room.head.has_doubtful_parent:
        room.head.has_doubtful_parent = True
        room.save_head()
        room.shard.pause()


def known_since(room: StoredRoom, number: int) -> int:
    """The event number by which a stored event had been written."""
    row = KNOWN_SINCE.get(room.shard, room.events.key(number))
    return number if row is None else int.from_bytes(row)


def date_page(room: StoredRoom, oldest_first: Sequence[Event]) -> dict[bytes, int]:
    """`known_since` by fingerprint, for events that have yet to be stored. Pauses."""
    if room.version.event_ids is not EventIds.CHOSEN:
        return {}
    return _date(room, _hash_all(room, oldest_first))


def date_waiting(room: StoredRoom, oldest_first: Iterable[Event]) -> dict[str | None, int]:
    """Like `date_page`, but by hash, as several bodies can wait under one ID. Pauses."""
    batch = _hash_all(room, oldest_first)
    return {batch[fingerprint].own: since for fingerprint, since in _date(room, batch).items()}


def _date(room: StoredRoom, batch: dict[bytes, Hashes]) -> dict[bytes, int]:
    proofs = dict[bytes, list[int]]()
    for fingerprint, hashes in reversed(batch.items()):
        own = proofs.setdefault(fingerprint, [])
        own += (known_since(room, each) for each in _matching_children(room, fingerprint, hashes))
        record = _stored(room, fingerprint)  # A peer's state may have brought it as an outlier.
        if record and kept_hashes.of_stored(room, record.number).own == hashes.own:
            own.append(known_since(room, record.number))
        for parent in hashes.cited if own else ():
            if parent in batch and hashes.cites(parent, batch[parent]):
                proofs.setdefault(parent, []).append(min(own))
        room.shard.pause()
    return {fingerprint: min(numbers) for fingerprint, numbers in proofs.items() if numbers}


def date_ancestors(room: StoredRoom, children: Iterable[int]) -> None:
    """Pass each one's `known_since` on to the ancestors that came after it. Pauses."""
    if room.version.event_ids is not EventIds.CHOSEN:
        return
    for since, child in sorted((known_since(room, each), each) for each in children):
        reached, seen = [child], {child}
        for number in reached:
            hashes = kept_hashes.of_stored(room, number)
            for fingerprint in hashes.cited:
                parent = _stored(room, fingerprint)
                if not parent or parent.number in seen or known_since(room, parent.number) <= since:
                    continue
                if hashes.cites(fingerprint, kept_hashes.of_stored(room, parent.number)):
                    reached.append(parent.number)
                    seen.add(parent.number)
            room.shard.pause()
        for number in reversed(reached[1:]):  # So that a repeat after a crash finds the rest.
            KNOWN_SINCE.put(room.shard, room.events.key(number), since.to_bytes(NUMBER_BYTES))
            room.shard.pause()


def _hash_all(room: StoredRoom, events: Iterable[Event]) -> dict[bytes, Hashes]:
    batch = {}
    for event in events:
        batch[room.events.fingerprint(event.event_id)] = kept_hashes.of_event(room, event)
        room.shard.pause()
    return batch


def _matching_children(room: StoredRoom, fingerprint: bytes, hashes: Hashes) -> list[int]:
    matching = []
    for number in room.order.waiting_children(fingerprint):
        if kept_hashes.of_stored(room, number).cites(fingerprint, hashes):
            matching.append(number)
        room.shard.pause()
    return matching


def _fits_parents(room: StoredRoom, hashes: Hashes, batch: Mapping[bytes, Hashes]) -> bool:
    for fingerprint, cited in hashes.cited.items():
        if fingerprint in batch and not hashes.cites(fingerprint, batch[fingerprint]):
            return False
        if cited is not None and (record := _stored(room, fingerprint)):
            own = kept_hashes.of_stored(room, record.number).own
            if own != cited if own else links.are_needed(record):
                return False
    return True


def _stored(room: StoredRoom, fingerprint: bytes) -> Record | None:
    return room.events.anchored(ANCHORS.get(room.shard, fingerprint))
