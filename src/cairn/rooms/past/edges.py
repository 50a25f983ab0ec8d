"""What is known of an event that we lack, and from whose state its children went on.

A state event that cannot be verified is left out of their states. When its key is found, these
rows tell which of those states should have had it. See `past_states`.
"""

from collections.abc import Iterable, Mapping
from hashlib import blake2b

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.store.event_store import FINGERPRINT_BYTES
from cairn.rooms.store.record import PLACED
from cairn.rooms.stored_room import StoredRoom

PAGE_EVENTS = 1000


class Edge(Struct, array_like=True):
    """Either the links of an event that was passed over, or a peer's word for the state there."""

    depth: int = 0
    parents: tuple[str, ...] = ()
    omissions: str | None = None
    """Names the list of events that were left out of the peer's state. Many edges share one."""


_UNTIL_FILLED = Retention(Keep.FLOOR, "Until the missing event arrives.")
EDGES = Records(381, "edges of gaps", Edge, _UNTIL_FILLED)
"""By room and the missing event's ID."""
OMISSIONS = Records(382, "omissions at edges", bytes, _UNTIL_FILLED)
"""By room, the list's name and a page number: sorted fingerprints."""
USES = Records(383, "uses of omissions", int, _UNTIL_FILLED)
"""By room and the list's name."""


def edge_at(room: StoredRoom, event_id: str) -> Edge | None:
    return EDGES.get(room.shard, room.room_id, event_id)


def note(
    room: StoredRoom, left_out: Mapping[str, list[str]], passed_over: Iterable[Event] = ()
) -> None:
    """`left_out` has what a peer's state lacked after each missing event. Pauses."""
    for event_id, omitted in left_out.items():
        if is_new(room, event_id):
            _note_word(room, event_id, omitted)
    for event in passed_over:
        if is_new(room, event.event_id):
            edge = Edge(event.depth, event.prev_events)
            EDGES.put(room.shard, room.room_id, event.event_id, value=edge)
        room.shard.pause()
    room.order.insertions += 1  # Cached walks ended at these.


def _note_word(room: StoredRoom, event_id: str, left_out: list[str]) -> None:
    shard, room_id = room.shard, room.room_id
    prints = sorted(map(room.events.fingerprint, left_out))
    name = blake2b(b"".join(prints), digest_size=12).hexdigest()
    if not (uses := USES.get(shard, room_id, name) or 0):
        for start in range(0, len(prints), PAGE_EVENTS):
            page = b"".join(prints[start : start + PAGE_EVENTS])
            OMISSIONS.put(shard, room_id, name, start // PAGE_EVENTS, value=page)
            shard.pause()
    USES.put(shard, room_id, name, value=uses + 1)
    EDGES.put(shard, room_id, event_id, value=Edge(omissions=name))


def was_left_out(room: StoredRoom, omissions: str, event_id: str) -> bool:
    wanted = room.events.fingerprint(event_id)
    for _, page in OMISSIONS.under(room.shard, room.room_id, omissions):
        if wanted <= page[-FINGERPRINT_BYTES:]:
            return wanted in page
    return False


def forget(room: StoredRoom, event_id: str) -> None:
    """The event has arrived."""
    shard, room_id = room.shard, room.room_id
    if (edge := edge_at(room, event_id)) is None:
        return
    EDGES.delete(shard, room_id, event_id)
    if edge.omissions is None:
        return
    if (uses := USES.get(shard, room_id, edge.omissions) or 0) > 1:
        USES.put(shard, room_id, edge.omissions, value=uses - 1)
    else:
        USES.delete(shard, room_id, edge.omissions)
        OMISSIONS.delete_under(shard, room_id, edge.omissions)


def is_new(room: StoredRoom, event_id: str) -> bool:
    record = room.events.find(event_id)
    return not (record and record.flags & PLACED) and edge_at(room, event_id) is None
