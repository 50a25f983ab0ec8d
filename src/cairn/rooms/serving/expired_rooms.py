"""The rooms that an unknown event could be from, for a server whose request names none."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.model import Checkpoint
from cairn.rooms.registry import OpenRooms
from cairn.rooms.servers import is_allowed
from cairn.rooms.store.horizon import HORIZONS
from cairn.rooms.store.schema import SERVERS


@operation("federation.latest_checkpoints")
def latest_checkpoints(shard: Shard, index: int, server: str, limit: int) -> list[Checkpoint]:
    """Of the rooms that the server is in, and in which anchors have expired."""
    found: list[Checkpoint] = []
    with shard.in_background():
        for prefix, _ in HORIZONS.under(shard):
            if SERVERS.get(shard, prefix + server.encode()) is not None:
                room = shard.local(OpenRooms).by_prefix(prefix)
                if is_allowed(room, server) and (checkpoint := room.checkpoint):
                    found.append(checkpoint)
            if len(found) == limit:
                break
            shard.pause()
    return found
