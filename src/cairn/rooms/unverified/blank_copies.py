"""Events that came without their content, though no redaction of ours took it.

A server gives an event redacted to one that may not see it, and a copy that was altered on the way
is redacted when it is parsed. So whichever copy comes first, the one whose hash matches is kept.
"""

from cairn.protocol.events import Event
from cairn.protocol.hashes import content_hash
from cairn.protocol.identifiers import server_of
from cairn.protocol.signing import decode_base64
from cairn.protocol.versions import RoomVersion
from cairn.rooms.model import EMPTY_STATE, Entry
from cairn.rooms.store.imported_expiry import had_expired
from cairn.rooms.store.imported_places import was_imported
from cairn.rooms.store.record import KEPT, REDACTED, Record
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import failures
from cairn.rooms.write.arrival import Arrival, identify
from cairn.rooms.write.provisional import GIVEN, Word
from cairn.rooms.write.revising import announce

RELAYED = "A state event without its content is taken only from its sender's server"


def is_blank(event: Event, version: RoomVersion) -> bool:
    pdu = event.pdu()
    return decode_base64(pdu["hashes"].get("sha256")) != content_hash(pdu, version)


def is_relayed_blank(event: Event, version: RoomVersion, origin: str) -> bool:
    """Any server can make such a copy, and an empty ACL or encryption event acts at once."""
    is_relayed = event.state_key is not None and origin != server_of(event.sender)
    return is_relayed and is_blank(event, version)


def offer(room: StoredRoom, event: Event) -> None:
    """For a copy that is not going to be judged."""
    if (arrival := identify(room, event)) is not None:
        keep_the_better(room, arrival)


def keep_the_better(room: StoredRoom, arrival: Arrival) -> None:
    """Of the stored copy and the arriving one. A redacted body is never given back."""
    record, event = arrival.record, arrival.event
    if record is None or record.flags & REDACTED:
        return
    held = room.entry(record.number)
    if held is None or held.event.json == event.json:
        return
    if not is_blank(held.event, room.version) or stays_empty(room, held):
        arrival.event = held.event
    elif (record.flags & KEPT or record.has_place) and not is_blank(event, room.version):
        if record.flags & KEPT and _may_be_redacted(room, record, event):
            return
        if not failures.is_hopeless(write := failures.write_of(event)):
            with failures.guarded(room.shard, write):
                room.shard.atomically(_replace, room, record, event)


def stays_empty(room: StoredRoom, held: Entry) -> bool:
    """Synapse empties events with no redaction: when they expire, at a ban and at an erasure."""
    place = room.room_id, room.prefix, held.number, held.cursor
    return had_expired(room.shard, held.event) or was_imported(room.shard, *place)


def _may_be_redacted(room: StoredRoom, record: Record, event: Event) -> bool:
    """A peer's state has redacted events without their redactions. A join's withholds no others."""
    if record.current == EMPTY_STATE or room.membership(event.sender) == "ban":
        return True
    later = GIVEN.under(room.shard, room.room_id, start=(record.number + 1,))
    return any(given.word is Word.JOIN for _, given in later)


def _replace(room: StoredRoom, record: Record, event: Event) -> None:
    room.events.replace_body(record, event)
    if record.flags & KEPT:
        room.ground.forget()
        room.resolvers.forget()
    announce(room, record)
