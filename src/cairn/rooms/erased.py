"""Which events an erasure hides from the users and servers that join a room after it."""

from cairn.accounts.erasures import Erasure, erasure_of
from cairn.protocol.events import Event, redact_event
from cairn.protocol.names import AUTH_TYPES, HISTORY_VISIBILITY, MEMBER, SERVER_ACL
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.write.redactions import is_plain_member_event


def erasure_over(room: Room, entry: Entry) -> Erasure | None:
    event = entry.event
    erasure = erasure_of(room.shard, event.sender, event.origin_server_ts)
    return None if erasure is None or is_needed_whole(room, entry) else erasure


def erased_state(room: Room, number: int, sender: str, sent_ms: int) -> Event | None:
    """The redacted form of an erased event, for lists of past state, which all readers share."""
    entry = room.entry(number) if erasure_of(room.shard, sender, sent_ms) else None
    if entry is None or is_needed_whole(room, entry):
        return None
    return redact_event(entry.event, room.version)


def is_needed_whole(room: Room, entry: Entry) -> bool:
    """True of current state, and of state that other events are judged by."""
    event = entry.event
    if event.state_key is None:
        return False
    is_plain = event.type == MEMBER and is_plain_member_event(event)
    is_rule = event.type in (*AUTH_TYPES, HISTORY_VISIBILITY, SERVER_ACL) and not is_plain
    return is_rule or room.state_number(event.key) == entry.number
