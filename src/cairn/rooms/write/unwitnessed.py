"""Restored rooms whose lost future no other server has told of, and who is asked about them.

See `services.history.later_servers`.
"""

import msgspec

from cairn.cluster.outbox import post
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.level import take_up_level
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.names import CREATE_KEY, MEMBER
from cairn.rooms.store.schema import KNOWN_SERVERS
from cairn.rooms.stored_room import StoredRoom

ASK_SERVER = "ask about restored rooms"
MAX_STRANGERS = 256
"""For each shard and restore, of the servers that share no room with us. Anyone can make more."""


class Unwitnessed(msgspec.Struct, array_like=True, frozen=True, order=True):
    active_s: int
    room_id: str
    event_id: str
    """Of a member's join. Whoever joined later has it, in the state or in an auth chain."""


UNWITNESSED = Records(
    1380, "restored rooms with no witness", Unwitnessed, Retention(Keep.FLOOR, "A row a room.")
)
ASKED = Records(
    1381, "servers asked after a restore", int, Retention(Keep.FLOOR, "A row for each that is.")
)
"""The `restored_ms` of the last such restore."""
STRANGERS_ASKED = Records(
    1382, "strangers asked after a restore", int, Retention(Keep.FLOOR, "A row for each restore.")
)


def note_unwitnessed(room: StoredRoom) -> None:
    shard = room.shard
    member = next(iter(room.members("join", server=shard.server_name)), None)
    create = room.state_event(CREATE_KEY) if member and take_up_level(shard) >= 7 else None
    if member and create and create.content.get("m.federate", True) is True:
        join_id = room.event_id(room.state_number((MEMBER, member[0])))
        row = Unwitnessed(room.head.received_s, room.room_id, join_id)
        UNWITNESSED.put(shard, room.room_id, value=row)


def ask_known_servers(shard: Shard) -> None:
    if take_up_level(shard) >= 7:
        for name, _ in KNOWN_SERVERS.under(shard):
            post(shard, ask_server, name.decode(), True)
            shard.pause()


@operation("history.ask_server", is_postable=True)
def ask_server(shard: Shard, server: str, is_known: bool) -> None:
    """Once after each restore."""
    restored_ms = unused_from(shard)
    if server == shard.server_name or (ASKED.get(shard, server) or 0) == restored_ms:
        return
    if not is_known:
        if (count := STRANGERS_ASKED.get(shard, restored_ms) or 0) >= MAX_STRANGERS:
            return
        STRANGERS_ASKED.put(shard, restored_ms, value=count + 1)
    ASKED.put(shard, server, value=restored_ms)
    schedule_task(shard, Task(ASK_SERVER, server))
