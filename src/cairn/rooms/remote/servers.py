"""Which servers are in a room, kept so that it can be read without opening the room."""

from cairn.cluster.shard import Shard
from cairn.cluster.tables import Keep, Records, Retention, parts_of

JOINED = Records(143, "room servers", int, Retention(Keep.FLOOR, "A row a room and joined server."))


def joined_servers(shard: Shard, room_id: str) -> list[str]:
    return [parts_of(key, str)[0] for key, _ in JOINED.under(shard, room_id)]
