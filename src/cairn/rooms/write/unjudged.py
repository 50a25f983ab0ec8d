"""What each stranded message waits for, and which of them can be judged now. See `stranded`.

The room keeps this itself, so a verdict does not depend on the message being in the inbox still.
"""

from collections.abc import Iterable

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.protocol.events import Event
from cairn.rooms.store.record import PLACED
from cairn.rooms.store.schema import PREFIX_BYTES
from cairn.rooms.stored_room import StoredRoom

_UNTIL_JUDGED = Retention(Keep.COMPACTED, "Until the message is judged, or the cut passes it.")
AWAITED = Table(179, "needs of stranded messages", _UNTIL_JUDGED)
"""By room, the fingerprint of a parent or auth event, and the message's number."""
DUE = Table(180, "stranded messages to judge", _UNTIL_JUDGED)
"""By room and number."""


def note_needs(room: StoredRoom, event: Event, number: int) -> None:
    """The caller saves the head."""
    find = room.events.find
    needs = [each for each in event.auth_events if find(each) is None]
    needs += [each for each in event.prev_events if not (r := find(each)) or ~r.flags & PLACED]
    for event_id in needs:
        key = room.prefix + room.events.fingerprint(event_id) + number.to_bytes(8)
        if AWAITED.get(room.shard, key) is None:
            AWAITED.put(room.shard, key, b"\1")
            room.head.stranded_needs += 1


def note_arrival(room: StoredRoom, fingerprint: bytes) -> None:
    """Queue the messages that waited for an event. The caller saves the head."""
    for key, _ in AWAITED.under(room.shard, room.prefix + fingerprint):
        queue(room, [int.from_bytes(key[-8:])])
        _forget(room, key)


def queue(room: StoredRoom, numbers: Iterable[int]) -> None:
    for number in numbers:
        DUE.put(room.shard, room.events.key(number), b"\1")


def next_due(shard: Shard) -> tuple[bytes, int] | None:
    """A room's prefix, and a message's number."""
    for key, _ in DUE.scan(shard, b"", None, 1):
        return key[:PREFIX_BYTES], int.from_bytes(key[PREFIX_BYTES:])
    return None


def note_tried(room: StoredRoom, number: int) -> None:
    """If the message has no verdict yet, it waits for whatever it still lacks."""
    entry, record = room.entry(number), room.events.record(number)
    if entry and record and record.is_stranded:
        note_needs(room, entry.event, number)
        room.save_head()
    DUE.delete(room.shard, room.events.key(number))


def forget_through(room: StoredRoom, cut: int) -> None:
    """Pauses."""
    for key, _ in AWAITED.under(room.shard, room.prefix) if room.head.stranded_needs else ():
        if int.from_bytes(key[-8:]) <= cut and AWAITED.get(room.shard, key) is not None:
            _forget(room, key)
            room.save_head()
        room.shard.pause()


def _forget(room: StoredRoom, key: bytes) -> None:
    AWAITED.delete(room.shard, key)
    room.head.stranded_needs -= 1
