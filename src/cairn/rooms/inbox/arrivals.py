"""Where this server last entered each remote room."""

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import MEMBER
from cairn.rooms.model import Entry, StateVersion
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room

RELAYED = "A message from before this server joined is taken only from its sender's server"


class Arrival(msgspec.Struct, array_like=True):
    """What lies deeper than our join is history, not a gap to close."""

    depth: int = 0
    parent_states: dict[str, StateVersion] = {}
    """The state after the join's parent, if it had only one."""
    user_id: str = ""


ARRIVALS = Records(153, "room arrivals", Arrival, Retention(Keep.FLOOR, "A row a remote room."))


def arrival_in(room: Room) -> Arrival:
    return ARRIVALS.get(room.shard, room.room_id) or Arrival()


def is_relayed_history(room: Room, event: Event, origin: str) -> bool:
    """Whether a third server sends us a message that may precede our join.

    Only scrollback may bring that, since it meets the message's redaction first.
    """
    if origin == server_of(event.sender) or event.state_key is not None or event.redacts:
        return False
    if event.depth >= arrival_in(room).depth:
        return False
    return (record := room.events.find(event.event_id)) is None or not record.has_place


def own_join(room: Room) -> Entry | None:
    arrival = arrival_in(room)
    newest = room.state_event((MEMBER, arrival.user_id)) if arrival.user_id else None
    if newest is None:
        return None
    for number in [room.state_number(newest.key), *reversed(room.auth_chain([newest]))]:
        entry = room.entry(number) if room.graph.node(number).key == newest.key else None
        if entry and entry.event.depth == arrival.depth and entry.state_before is not None:
            return entry
    return None


@operation("federation.precede_join")
def precede_join(shard: Shard, room_id: str, missing: list[str]) -> bool:
    """Whether each of these events is a missing parent of that join, or of an event before it.

    The timeline tells, since a sender chooses depths and dates but earns no place ahead of it.
    """
    room = require_room(shard, room_id)
    if (join := own_join(room)) is None:
        return False
    order, fingerprint = room.order, room.events.fingerprint
    limit = order.cursor_of(join.number)
    children = [order.waiting_children(fingerprint(event_id)) for event_id in missing]
    return all(any(order.earned_place(child) <= limit for child in each) for each in children)
