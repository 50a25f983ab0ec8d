"""Which events an erasure hides from the users and servers that join a room after it."""

from cairn.accounts.erasures import Erasure, erasure_of, outdate_rendered
from cairn.cluster.shard.shard import Shard
from cairn.protocol.events import Event, redact_event
from cairn.protocol.names import AUTH_TYPES, HISTORY_VISIBILITY, MEMBER, SERVER_ACL
from cairn.rooms.model import Entry, StateChange
from cairn.rooms.room import Room
from cairn.rooms.write.redactions import is_plain_member_event

MAX_RENDERED = 50_000


class _Rendered:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self.events: set[tuple[bytes, int]] = set()
        """By room and number, the erased members' state events that caches may hold."""

    def outdate(self) -> None:
        self.events.clear()
        outdate_rendered(self._shard)


def erasure_over(room: Room, entry: Entry) -> Erasure | None:
    event = entry.event
    erasure = erasure_of(room.shard, event.sender, event.origin_server_ts)
    return None if erasure is None or is_needed_whole(room, entry) else erasure


def erased_state(room: Room, number: int, sender: str, sent_ms: int) -> Event | None:
    """The redacted form of an erased event, for lists of past state, which all readers share."""
    entry = room.entry(number) if erasure_of(room.shard, sender, sent_ms) else None
    if entry is None:
        return None
    if len((rendered := room.shard.local(_Rendered)).events) >= MAX_RENDERED:
        rendered.outdate()
    rendered.events.add((room.prefix, number))
    return None if is_needed_whole(room, entry) else redact_event(entry.event, room.version)


def follow_state(room: Room, changes: list[StateChange]) -> None:
    """An erased event is whole only while it is current, so its cached form ends with that."""
    if (rendered := room.shard.local(_Rendered)).events:
        moved = ((room.prefix, number) for change in changes for number in (change.old, change.new))
        if not rendered.events.isdisjoint(moved):
            rendered.outdate()


def is_needed_whole(room: Room, entry: Entry) -> bool:
    """True of current state, and of state that other events are judged by."""
    event = entry.event
    if event.state_key is None:
        return False
    is_rule = event.type in (*AUTH_TYPES, HISTORY_VISIBILITY, SERVER_ACL)
    if (
        event.type == MEMBER
    ):  # Only in old room versions does a redaction take a membership's proof.
        bare = redact_event(event, room.version)
        is_rule = is_plain_member_event(event) != is_plain_member_event(bare)
    return is_rule or room.state_number(event.key) == entry.number
