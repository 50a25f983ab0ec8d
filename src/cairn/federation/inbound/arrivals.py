"""Where this server last entered each remote room."""

import msgspec

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.model import StateVersion
from cairn.rooms.room import Room


class Arrival(msgspec.Struct, array_like=True):
    """What lies deeper than our join is history, not a gap to close."""

    depth: int = 0
    parent_states: dict[str, StateVersion] = {}
    """The state after the join's parent, if it had only one."""
    user_id: str = ""


ARRIVALS = Records(153, "room arrivals", Arrival, Retention(Keep.FLOOR, "A row a remote room."))


def arrival_in(room: Room) -> Arrival:
    return ARRIVALS.get(room.shard, room.room_id) or Arrival()
