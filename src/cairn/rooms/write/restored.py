"""State events that a join of ours left out, and that were verified later.

The states between the join and then were stored without them, and are not rewritten. An event that
is built on such a state is given the ones that it cites, before it is rejected for their lack.
"""

import msgspec

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.names import MEMBER
from cairn.rooms.model import StateVersion, Verdict
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival, check_state


class Join(msgspec.Struct, array_like=True):
    """The join of ours whose state should have held an event."""

    user_id: str
    depth: int


RESTORED = Records(
    156,
    "events restored to joins",
    Join,
    Retention(Keep.FLOOR, "A row for each state event that a join left out and later verified."),
)


def reconsider(room: StoredRoom, arrival: Arrival) -> None:
    """For an event that its auth events allow, but the state before it has just rejected."""
    lacking = {
        key: number
        for key, number in arrival.auth.items()
        if (join := RESTORED.get(room.shard, room.room_id, number))
        and not room.state_number(key, arrival.before)
        and _follows(room, arrival.before, join)
    }
    if lacking:
        arrival.before, arrival.lag = room.history.derive(arrival.before, lacking), None
        arrival.verdict, arrival.reason = Verdict.ACCEPTED, None
        check_state(room, arrival, arrival.before, Verdict.REJECTED)


def _follows(room: StoredRoom, state: StateVersion, join: Join) -> bool:
    """A state from before the join may rightly lack the event. Only our own word is taken."""
    member = room.state_event((MEMBER, join.user_id), state)
    return member is not None and member.sender == join.user_id and member.depth >= join.depth
