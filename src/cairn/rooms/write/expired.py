"""Messages that come back after their anchors have expired.

A late event's parents are fetched until a known one is reached, which past the anchor horizon is a
state event. The messages on the way cannot be told from ones that we never had. So each gets an
anchor and a state, for its descendants' sake, and counts as compacted from the start: showing it
could repeat it out of order, and undo its redaction. So does one that is sent to us again.
"""

from collections.abc import Iterable

from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import Cursor
from cairn.rooms.store import checkpoints
from cairn.rooms.store.schema import FETCHED_AGAIN, NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import last_heard
from cairn.rooms.write.arrival import Arrival

CLOCK_ERROR_MS = 3_600_000
"""How far ahead of ours a sender's clock may have been."""
REPLAYED = "A message this old is taken only from its sender's server"


def note_fetched(room: StoredRoom, events: Iterable[Event]) -> None:
    """For events that we asked for, and that will wait in the inbox among those that were sent."""
    if room.head.horizon:
        for event in events:
            if _is_old_message(room, event):
                key = room.prefix + room.events.fingerprint(event.event_id)
                FETCHED_AGAIN.put(room.shard, key, room.head.last.to_bytes(NUMBER_BYTES))


def is_history(room: StoredRoom, arrival: Arrival, origin: str | None) -> bool:
    """Whether we fetched it, or its own server sends it after later messages that have gone."""
    if FETCHED_AGAIN.get(room.shard, room.prefix + arrival.fingerprint) is not None:
        return True
    event = arrival.event
    return origin == server_of(event.sender) and last_heard.is_covered(room, event)


def is_replayed(room: StoredRoom, arrival: Arrival, origin: str) -> bool:
    """A message that is only late comes from its sender's server, which alone can speak for it."""
    is_relayed = origin != server_of(arrival.event.sender)
    return is_relayed and place_of(room, arrival) is not None


def place_of(room: StoredRoom, arrival: Arrival) -> Cursor | None:
    """A place behind the horizon, if it may have had one there before."""
    slot = room.head.horizon.to_bytes(NUMBER_BYTES)
    slots = (room.order.cursor_of(parent.number)[:NUMBER_BYTES] for parent in arrival.parents)
    if _is_old_message(room, arrival.event) and all(each <= slot for each in slots):
        return slot
    return None


def _is_old_message(room: StoredRoom, event: Event) -> bool:
    """Whatever has expired had arrived before the next event did, and before it was cut off."""
    arrived_ms = checkpoints.covering(room, room.head.horizon).created_ts
    if (following := room.events.record(room.head.horizon + 1)) is not None:
        arrived_ms = min(arrived_ms, following.received_s * 1000)
    return event.state_key is None and event.origin_server_ts <= arrived_ms + CLOCK_ERROR_MS
