"""Messages that come back after their anchors have expired.

A late event's parents are fetched until a known one is reached, which past the anchor horizon is a
state event. Each message on the way is judged alone, by `last_heard`. One that may have been here
gets an anchor and a state, for its descendants' sake, and counts as compacted from the start:
showing it could repeat it out of order, and undo its redaction. So does one that is sent to us
again, and its sender gets an error, since it may be one that we never had. `doubts` then finds out.
"""

from collections.abc import Iterable

from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.gaps import last_heard
from cairn.rooms.model import REJECTED, Cursor
from cairn.rooms.store import checkpoints
from cairn.rooms.store.record import DISPLACED, PLACED
from cairn.rooms.store.schema import FETCHED_AGAIN, NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival

REPLAYED = "A message this old is taken only from its sender's server"
NOT_SHOWN = (
    "This message cannot be told from an old one that has expired, so it is not shown"
    " unless other servers show that it was never here"
)


def note_fetched(room: StoredRoom, events: Iterable[Event]) -> None:
    """For events that we asked for, and that will wait in the inbox among those that were sent."""
    if room.head.horizon:
        for event in events:
            if _may_have_expired(room, event):
                key = room.prefix + room.events.fingerprint(event.event_id)
                FETCHED_AGAIN.put(room.shard, key, room.head.last.to_bytes(NUMBER_BYTES))


def is_history(room: StoredRoom, arrival: Arrival, origin: str | None) -> bool:
    """Whether we fetched it, or its own server sends it after later messages that have gone."""
    if FETCHED_AGAIN.get(room.shard, room.prefix + arrival.fingerprint) is not None:
        return True
    event = arrival.event
    return origin == server_of(event.sender) and _may_have_expired(room, event, True)


def is_replayed(room: StoredRoom, arrival: Arrival, origin: str) -> bool:
    """A message that is only late comes from its sender's server, which alone can speak for it."""
    is_relayed = origin != server_of(arrival.event.sender)
    return is_relayed and place_of(room, arrival) is not None


def is_hidden(room: StoredRoom, event: Event, origin: str) -> bool:
    """Whether a message that a server sends us counts as expired, or will once it is judged."""
    if not _may_have_expired(room, event):
        return False
    if (record := room.events.find(event.event_id)) is not None and record.flags & PLACED:
        return bool(record.flags & DISPLACED) and room.order.cursor_of(record.number) <= _horizon(
            room
        )
    is_fetched = FETCHED_AGAIN.get(
        room.shard, room.prefix + room.events.fingerprint(event.event_id)
    )
    is_relayed = origin != server_of(event.sender)
    return is_relayed or is_fetched is not None or _may_have_expired(room, event, True)


def place_of(room: StoredRoom, arrival: Arrival) -> Cursor | None:
    """A place behind the horizon, if it may have had one there before."""
    return _horizon(room) if _may_have_expired(room, arrival.event) else None


def _horizon(room: StoredRoom) -> Cursor:
    return room.head.horizon.to_bytes(NUMBER_BYTES)


def _may_have_expired(room: StoredRoom, event: Event, is_from_sender: bool = False) -> bool:
    if event.state_key is not None or not last_heard.is_covered(room, event, is_from_sender):
        return False
    # Whatever has expired had arrived before the next event did, and before it was cut off.
    arrived_ms = checkpoints.covering(room, room.head.horizon).created_ts
    if (following := room.events.record(room.head.horizon + 1)) is not None:
        arrived_ms = min(arrived_ms, following.received_s * 1000)
    is_old = event.origin_server_ts <= arrived_ms + last_heard.CLOCK_ERROR_MS
    if not (is_old or last_heard.may_be_dated_ahead(room, event)):
        return False
    return not _has_newer_parent(room, event, arrived_ms)


def _has_newer_parent(room: StoredRoom, event: Event, arrived_ms: int) -> bool:
    """Whether a parent was written after everything that has expired had arrived.

    A place after the horizon does not show that alone: an old parent that we had missed gets one
    too. So unless we wrote the parent, both dates must agree.
    """
    for event_id in event.prev_events:
        record = room.events.find(event_id)
        if record is None or not record.flags & PLACED or record.verdict is REJECTED:
            continue
        if room.order.cursor_of(record.number)[:NUMBER_BYTES] <= _horizon(room):
            continue
        if (entry := room.entry(record.number)) is not None and (
            server_of(entry.event.sender) == room.shard.server_name
            or min(entry.event.origin_server_ts, event.origin_server_ts) > arrived_ms
        ):
            return True
    return False
