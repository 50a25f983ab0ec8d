"""Whom a lasting row is charged to. Its key says so, which leaves no list of tables to keep."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping

from cairn.accounts import devices, profiles
from cairn.accounts.pool import KIND_OF, ByMember, Tally
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Table, key_of, parts_of
from cairn.rooms.compaction.measuring import Size
from cairn.rooms.notifications import earlier_marks, mentions, tallies
from cairn.rooms.outbox import debts
from cairn.rooms.registry import peek_head
from cairn.rooms.store.doubted import DOUBTED
from cairn.rooms.store.schema import PREFIX_BYTES, ROOM_PREFIXES

_PREFIX, _ROOM_ID, _USER_ID = b"\0", key_of("!")[:1], key_of("@")[:1]
WITH_MESSAGES = earlier_marks.MARKS, earlier_marks.BY_POSITION, tallies.TALLIES, mentions.EARLIER
"""They come and go with a room's messages. As its floor, they would freeze it for mere talk."""
OF_MESSAGES, IN_DOUBT = "messages", "doubted messages"
OWED_TO_SERVERS = [
    each.table for each in (debts.DEBTS, debts.REPLAYS, debts.VERSIONS, debts.OFFERS)
]
"""These cost no history. But they last while a server is away, and a room can gain any number of
servers, so they count towards freezing it."""

Owner = tuple[bytes, str]
"""The start of a key, and the kind of row, unless it is a room's floor."""


def owner_of(shard: Shard, table: Table, key: bytes) -> Owner | None:
    """A room, by its prefix or its ID, or else a member."""
    if table in WITH_MESSAGES:
        return key[:PREFIX_BYTES], OF_MESSAGES
    if table is DOUBTED.table:
        return key[: key.find(0) + 1], IN_DOUBT
    if table is debts.DOUBTS.table and (prefix := _room_if_uncut(shard, key)):
        return prefix, OF_MESSAGES
    if table is profiles.WORDS.table:
        key = key[key.find(0) + 1 :]
    if (first := key[:1]) == _PREFIX:
        return (key[:PREFIX_BYTES], "") if any(key[:PREFIX_BYTES]) else None
    name = key[: key.find(0) + 1]
    if first == _ROOM_ID and name:
        return name, ""
    if first == _USER_ID and name.endswith(shard.local(_own_suffix)):
        return name, KIND_OF.get(table, "")
    return None


def _room_if_uncut(shard: Shard, key: bytes) -> bytes | None:
    """A doubt behind the cut is floor, as no cut frees it, and a room can gain any servers."""
    room_id, number = parts_of(key, str, int)
    head = peek_head(shard, room_id)
    return ROOM_PREFIXES.get(shard, room_id.encode()) if head and number > head.cut else None


def _own_suffix(shard: Shard) -> bytes:
    return key_of(f":{shard.server_name}")


def by_room(shard: Shard, sizes: Mapping[Owner, Size]) -> dict[bytes, Size]:
    """Their floors, by prefix. Pauses."""
    rooms = defaultdict[bytes, Size](Size)
    for (name, kind), size in sizes.items():
        prefix = name if name[:1] == _PREFIX and kind != OF_MESSAGES else None
        if name[:1] == _ROOM_ID and kind != IN_DOUBT:
            prefix = ROOM_PREFIXES.get(shard, parts_of(name, str)[0].encode())
        if prefix:
            rooms[prefix].plain += size.plain
            rooms[prefix].compressed += size.compressed
        shard.pause()
    return rooms


def charge_members(
    shard: Shard, sizes: Mapping[Owner, Size], cost: Callable[[Size], float]
) -> None:
    """`cost` gives bytes on disk. Pauses."""
    held, signed_in = ByMember(Counter), 0
    for (name, kind), size in sizes.items():
        if name[:1] == _USER_ID:
            held[parts_of(name, str)[0]][kind] = int(cost(size) / ROW_COST)
            signed_in += kind == devices.KIND.name
        shard.pause()
    shard.local(Tally).end_measuring(held, signed_in)
