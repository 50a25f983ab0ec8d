"""Edges of gaps at which format 5 did not note what a peer's state had to do without.

The room's servers are asked for that state again. See `rooms.past.edges`.
"""

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.federation.fetch.shard.gaps import Survey, survey_of
from cairn.rooms.inbox.inbox import NO_ORIGIN, Inbox
from cairn.rooms.model import END, StateVersion
from cairn.rooms.past import edges
from cairn.rooms.past.past_states import restored_keys
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.unverified.late_auth import PASSED_OVER

EDGES_AT_ONCE = 10


class OldEdge(Struct, array_like=True):
    missing: str
    child: str
    attempts: int = 0


OLD_EDGES = Records(
    514,
    "edges to ask about",
    OldEdge,
    Retention(Keep.FLOOR, "Until a peer answers or the gap closes."),
)
"""By room and the missing event's ID."""


def list_old_edges(room: Room) -> None:
    """Only those of fetched history count, and only where some event was unverified. Pauses."""
    shard, head, start = room.shard, room.head, room.cut
    if not (head.has_left_out or head.restorations or any(PASSED_OVER.under(shard, room.room_id))):
        return
    while gaps := room.order.gaps(start, END):
        for gap in gaps:
            for event_id in gap.missing if gap.cursor[NUMBER_BYTES:] != LIVE else ():
                _list_edge(room, event_id)
            shard.pause()
        start = gaps[-1].cursor + b"\0"


def _list_edge(room: Room, event_id: str) -> None:
    children = room.order.waiting_children(room.events.fingerprint(event_id))
    child = next(filter(None, map(room.entry, children)), None)
    if child and edges.is_new(room, event_id):
        edge = OldEdge(event_id, child.event.event_id)
        OLD_EDGES.put(room.shard, room.room_id, event_id, value=edge)
        room.shard.local(Inbox).ask_to_verify(room.room_id, NO_ORIGIN)


def rooms_with_old_edges(shard: Shard) -> set[str]:
    return {parts_of(key, str)[0] for key, _ in OLD_EDGES.under(shard)}


@operation("federation.plan_old_edges")
def plan_old_edges(shard: Shard, room_id: str) -> tuple[Survey, list[OldEdge]] | None:
    """Whom to ask, and the edges that have been asked about least."""
    if not any(OLD_EDGES.under(shard, room_id)):
        return None
    room, due = require_room(shard, room_id), []
    for _, edge in OLD_EDGES.under(shard, room_id):
        if edges.is_new(room, edge.missing):
            due.append(edge)
        else:
            OLD_EDGES.delete(shard, room_id, edge.missing)
        shard.pause()
    due = sorted(due, key=lambda edge: edge.attempts)[:EDGES_AT_ONCE] if room.is_joined else []
    for edge in due:
        edge.attempts += 1
        OLD_EDGES.put(shard, room_id, edge.missing, value=edge)
    return survey_of(room), due


@operation("federation.note_old_edge")
def note_old_edge(
    shard: Shard, room_id: str, event_id: str, state: StateVersion, lacking: list[str]
) -> None:
    """`state` is a peer's at the missing event. `lacking` has that event, and the unverified."""
    with (room := require_room(shard, room_id)).writing():
        held = ((room.state_number(key, state), late) for key, late in restored_keys(room).items())
        verified = [room.event_id(number) for number, late in held if number in late]
        edges.note(room, {event_id: [*lacking, *verified]})
        OLD_EDGES.delete(shard, room_id, event_id)
