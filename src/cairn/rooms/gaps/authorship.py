"""Which of our members sent a compacted message, so that they can redact it at any age.

Devices keep a message long after its anchor, which names its sender, has expired.
"""

from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.tables import Keep, Retention
from cairn.rooms.stored_room import StoredRoom

KEY_BYTES = 8

AUTHORSHIP = SealedTable(
    206,
    "senders of compacted messages",
    Retention(Keep.FLOOR, "Eight bytes for each compacted message of our own members."),
)
"""A keyed hash of a room, a sender and an event ID."""


def note(room: StoredRoom, sender: str, event_id: str) -> None:
    AUTHORSHIP.put(room.shard, _key(room, sender, event_id), b"")


def has_sent(room: StoredRoom, member: str, event_id: str) -> bool:
    if (sender := room.sender_of(event_id)) is not None:
        return sender == member
    return AUTHORSHIP.get(room.shard, _key(room, member, event_id)) is not None


def _key(room: StoredRoom, sender: str, event_id: str) -> bytes:
    return room.events.fingerprint(f"{room.room_id}\0{sender}\0{event_id}")[:KEY_BYTES]
