"""What to send to a server that has missed some of a room."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.rooms.model import Found
from cairn.rooms.registry import open_room
from cairn.rooms.remote.outbound_log import Pdu
from cairn.rooms.remote.reading import Viewer

TIP_PIN_S = 3600


@operation
def tips_for(shard: Shard, room_id: str, server: str) -> list[Pdu]:
    """The newest extremities. They descend from all that we owe, and the server pulls the rest."""
    room = open_room(shard, room_id)
    if room is None or server not in room.joined_servers:
        return []
    tips = room.extremities[-MAX_CITED_PARENTS:]
    viewer, found = Viewer(room, server), map(room.lookup, tips)
    pdus = [
        Pdu(viewer.show(f.entry), room.version.identifier) for f in found if isinstance(f, Found)
    ]
    with room.writing():
        room.pin(tips, TIP_PIN_S)
    return pdus
