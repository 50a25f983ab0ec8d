"""Rooms that the budget governor has frozen, as their growth would stop all the others."""

from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.cluster.tasks.queue import Task, add_task

AFTER_THAW = "catch up after a thaw"
"""A task. Its details are the time of the thaw."""

FROZEN = Table(169, "frozen rooms", Retention(Keep.FLOOR, "Until the room thaws."))


class FrozenRooms(set[str]):
    def __init__(self, shard: Shard) -> None:
        super().__init__(key.decode() for key, _ in FROZEN.under(shard))


def is_frozen(shard: Shard, room_id: str) -> bool:
    return room_id in shard.local(FrozenRooms)


def save_frozen(shard: Shard, room_id: str, frozen: bool) -> None:
    if frozen:
        FROZEN.put(shard, room_id.encode(), b"\1")
        shard.local(FrozenRooms).add(room_id)
    elif is_frozen(shard, room_id):
        add_task(shard, Task(AFTER_THAW, room_id, b"%d" % aged_ms(shard)))
        FROZEN.delete(shard, room_id.encode())
        shard.local(FrozenRooms).discard(room_id)
