"""Showing checkpoints to those entitled to them, and checks that span a shard."""

from msgspec import Struct

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.upkeep import LEAST_QUIET_BYTES, free_dropped
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import forbidden
from cairn.rooms.compaction.digest import digest_of
from cairn.rooms.past.past_states import PastState
from cairn.rooms.registry import in_storage_order, open_room, peek_head, require_room, room_ids
from cairn.rooms.servers import shared_room
from cairn.rooms.store.record import PLACED
from cairn.rooms.store.schema import RECORDS


class StateBefore(Struct):
    event_id: str
    digest: str
    state_events: int


@operation("compaction.require_present")
def require_present(shard: Shard, room_id: str, asker: str) -> None:
    """Refuse a user, or a server, that is not in the room."""
    if not asker.startswith("@"):
        shared_room(shard, room_id, asker)
    elif (room := open_room(shard, room_id)) is None or room.membership(asker) != "join":
        raise forbidden("You are not in this room")


@operation("compaction.states_at_cut")
def states_at_cut(shard: Shard, room_id: str, server: str) -> list[StateBefore] | None:
    """What a peer's `/state_ids` should give at the last cut, and at the present extremities.

    None unless both the peer and this server are in the room.
    """
    room = require_room(shard, room_id)
    if server not in room.joined_servers or shard.server_name not in room.joined_servers:
        return None
    states = []
    at_cut = room.checkpoint.extremities if room.checkpoint else []
    for event_id in dict.fromkeys([*at_cut, *room.extremities]):
        if (record := room.events.find(event_id)) is not None and record.flags & PLACED:
            state = PastState.at_event(room, record.before, record.number)
            amended = {key: new for key, (_, new) in state.amendments(room).items()}
            states.append(StateBefore(event_id, *digest_of(room, state.version, amended)))
    return states


@operation("compaction.rooms_on")
def rooms_on(shard: Shard, index: int) -> list[str]:
    """In the order that they are stored."""
    found = []
    with shard.in_background():
        for room_id in room_ids(shard):
            if (head := peek_head(shard, room_id)) is not None and head.tips:
                found.append(room_id)
            shard.pause()
        return in_storage_order(shard, found, str)


@operation("compaction.records_written")
def records_written(shard: Shard, index: int) -> int:
    """It moves with every event that the shard's present owner stores."""
    return RECORDS.tree(shard).write_count


@operation("compaction.free_space_now")
def free_space_now(shard: Shard, index: int, written_before: int) -> None:
    """Where events are still arriving, sealing the newest would free space only for a moment."""
    with shard.in_background():
        if records_written(shard, index) > written_before:
            free_dropped(shard)
        else:
            settle(shard, LEAST_QUIET_BYTES)
