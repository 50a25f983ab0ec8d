"""Restored rooms whose lost future no other server has told of, and who is asked about them.

See `services.history.later_servers`.
"""

import msgspec
from msgspec.structs import replace

from cairn.cluster.outbox import post
from cairn.cluster.restores import unused_from
from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.names import CREATE_KEY, MEMBER
from cairn.rooms.store.schema import KNOWN_SERVERS
from cairn.rooms.stored_room import StoredRoom

ASK_SERVER = "ask about restored rooms"
STRANGERS_A_DAY, STRANGERS_KEPT = 256, 4096
"""For each shard, of the servers that the backup does not name. Anyone can make more."""
PAGE_REST_S = 6 * 3600
"""Between two pages of rooms, since every server is asked, and most are in none of them."""


class Unwitnessed(msgspec.Struct, array_like=True, frozen=True, order=True):
    active_s: int
    room_id: str
    event_id: str
    """Of a member's join. Whoever joined later has it, in the state or in an auth chain."""


class Asking(msgspec.Struct, array_like=True, frozen=True):
    restored_ms: int
    is_known: bool
    page: bytes = b""
    """The details of its newest task: the last room of the page before, if there was one."""


UNWITNESSED = Records(
    1380, "restored rooms with no witness", Unwitnessed, Retention(Keep.FLOOR, "A row a room.")
)
ASKED = Records(
    1381,
    "servers asked after a restore",
    Asking,
    Retention(Keep.FLOOR, "A row for each known server, and each stranger that is kept."),
)
STRANGERS = Records(
    1382,
    "strangers asked after a restore",
    tuple[str, int],
    Retention(Keep.FLOOR, "The last 4,096 of a shard."),
)
"""By a rising number: which, and when."""


def note_unwitnessed(room: StoredRoom) -> None:
    shard = room.shard
    member = next(iter(room.members("join", server=shard.server_name)), None)
    create = room.state_event(CREATE_KEY) if member else None
    if member and create and create.content.get("m.federate", True) is True:
        join_id = room.event_id(room.state_number((MEMBER, member[0])))
        row = Unwitnessed(room.head.received_s, room.room_id, join_id)
        UNWITNESSED.put(shard, room.room_id, value=row)


def ask_known_servers(shard: Shard) -> None:
    for name, _ in KNOWN_SERVERS.under(shard):
        post(shard, ask_server, name.decode(), True)
        shard.pause()


@operation("history.ask_server", is_postable=True)
def ask_server(shard: Shard, server: str, is_known: bool) -> None:
    """Once after each restore. A stranger for which there is no place must be named again."""
    restored_ms, asking = unused_from(shard), ASKED.get(shard, server)
    if server == shard.server_name or not restored_ms:
        return
    if asking and asking.restored_ms == restored_ms:
        if is_known and not asking.is_known:
            ASKED.put(shard, server, value=replace(asking, is_known=True))
    elif is_known or _admit_stranger(shard, server):
        ASKED.put(shard, server, value=Asking(restored_ms, is_known))
        schedule_task(shard, Task(ASK_SERVER, server))


def _admit_stranger(shard: Shard, server: str) -> bool:
    last = STRANGERS.table.scan(shard, b"", None, 1, reverse=True)
    number = parts_of(last[0][0], int)[0] + 1 if last else STRANGERS_KEPT
    earlier = STRANGERS.get(shard, number - STRANGERS_A_DAY)
    if earlier and earlier[1] > ago_ms(shard, DAY_MS):
        return False
    if oldest := STRANGERS.get(shard, number - STRANGERS_KEPT):
        STRANGERS.delete(shard, number - STRANGERS_KEPT)
        forget_stranger(shard, oldest[0])
    STRANGERS.put(shard, number, value=(server, stamp_ms(shard)))
    return True


@operation("history.forget_stranger")
def forget_stranger(shard: Shard, server: str) -> bool:
    """Its next request has it asked afresh. False for a known server, which is never given up."""
    if (asking := ASKED.get(shard, server)) and asking.is_known:
        return False
    ASKED.delete(shard, server)
    return True


@operation("history.turn_page")
def turn_page(shard: Shard, server: str, page: bytes, next_page: bytes) -> None:
    if (asking := ASKED.get(shard, server)) and asking.page == page:
        ASKED.put(shard, server, value=replace(asking, page=next_page))
        schedule_task(shard, Task(ASK_SERVER, server, next_page), PAGE_REST_S)
