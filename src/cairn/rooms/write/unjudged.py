"""What each stranded message waits for, and which of them can be judged now. See `stranded`.

The room keeps this itself, so a verdict does not depend on the message being in the inbox still.
"""

from collections.abc import Callable

from cairn.cluster.shard.tables import Keep, Records, Retention, Table
from cairn.protocol.events import Event, redact_event
from cairn.rooms.store.record import PLACED
from cairn.rooms.stored_room import StoredRoom

_UNTIL_JUDGED = Retention(Keep.COMPACTED, "Until the message is judged, or its anchor expires.")
AWAITED = Table(179, "needs of stranded messages", _UNTIL_JUDGED)
"""By room, the fingerprint of a parent or auth event, and the message's number."""
DUE = Table(180, "stranded messages to judge", _UNTIL_JUDGED)
"""By room and the fingerprint of an event that has come: the number of the next message to try."""
COPIES = Records(511, "stranded messages without content", Event, _UNTIL_JUDGED)
"""By room and event number. Its descendants get no verdict until a message has had its own."""


def note_needs(room: StoredRoom, event: Event, number: int) -> None:
    """The caller saves the head."""
    find = room.events.find
    needs = [each for each in event.auth_events if find(each) is None]
    needs += [each for each in event.prev_events if not (r := find(each)) or ~r.flags & PLACED]
    for event_id in needs:
        _note(room, room.events.fingerprint(event_id), number)
    if COPIES.get(room.shard, room.room_id, number) is None:
        COPIES.put(room.shard, room.room_id, number, value=redact_event(event, room.version))


def note_due(room: StoredRoom, event: Event, number: int) -> None:
    """For a message that format 5 showed, and which may lack nothing by now."""
    note_needs(room, event, number)
    _note(room, fingerprint := room.events.fingerprint(event.event_id), number)
    note_arrival(room, fingerprint)
    room.save_head()


def note_arrival(room: StoredRoom, fingerprint: bytes) -> None:
    """One row, however many messages waited for the event."""
    if _is_awaited(room, fingerprint):
        DUE.put(room.shard, room.prefix + fingerprint, bytes(8))


def is_needed(room: StoredRoom, event_id: str) -> bool:
    """Whether the event is a stranded message, or one waits for it."""
    record = room.events.find(event_id)
    is_stranded = record is not None and record.is_stranded
    return is_stranded or _is_awaited(room, room.events.fingerprint(event_id))


def try_next(room: StoredRoom, due: bytes, judge: Callable[[Event], None]) -> None:
    """For a key of `DUE`. A message that gets no verdict waits for whatever it still lacks."""
    if (start := DUE.get(room.shard, due)) is None:
        return
    if (row := next(AWAITED.under(room.shard, due, due + start, page_rows=1), None)) is None:
        DUE.delete(room.shard, due)
        return
    number = int.from_bytes(row[0][-8:])
    if event := _unjudged(room, number):
        judge(event)
    _forget(room, row[0])
    if event := _unjudged(room, number):
        note_needs(room, event, number)
    room.save_head()
    if DUE.get(room.shard, due) == start:
        DUE.put(room.shard, due, (number + 1).to_bytes(8))


def note_judged(room: StoredRoom, number: int) -> None:
    COPIES.delete(room.shard, room.room_id, number)


def forget_expired(room: StoredRoom) -> None:
    """Pauses."""
    for key, _ in AWAITED.under(room.shard, room.prefix) if room.head.stranded_needs else ():
        if room.events.record(number := int.from_bytes(key[-8:])) is None:
            _forget(room, key)
            note_judged(room, number)
            room.save_head()
        room.shard.pause()


def _unjudged(room: StoredRoom, number: int) -> Event | None:
    """The message, unless it has had its verdict or has expired."""
    if (record := room.events.record(number)) is None or not record.is_stranded:
        note_judged(room, number)
        return None
    entry = room.entry(number)
    return entry.event if entry else COPIES.get(room.shard, room.room_id, number)


def _is_awaited(room: StoredRoom, fingerprint: bytes) -> bool:
    return any(AWAITED.under(room.shard, room.prefix + fingerprint, page_rows=1))


def _note(room: StoredRoom, fingerprint: bytes, number: int) -> None:
    if AWAITED.get(room.shard, key := room.prefix + fingerprint + number.to_bytes(8)) is None:
        AWAITED.put(room.shard, key, b"\1")
        room.head.stranded_needs += 1


def _forget(room: StoredRoom, key: bytes) -> None:
    if AWAITED.get(room.shard, key) is not None:
        AWAITED.delete(room.shard, key)
        room.head.stranded_needs -= 1
