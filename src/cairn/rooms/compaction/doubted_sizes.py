"""Weighing the bodies of `gaps.doubts` with their rooms' messages, as only a cut frees them."""

from collections.abc import Mapping

from cairn.cluster.sealed.groups import Run
from cairn.cluster.shard.shard import Shard
from cairn.rooms.gaps import doubts
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room

MOST_RUNS = 1000
"""For a room. Each covers as many event numbers as the others."""


class _Runs(dict[str, list[Run]]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


def measure_doubted(shard: Shard, prices: Mapping[str, int]) -> None:
    """`prices` is by room: the sealed bytes that would take as much disk as its bodies. Pauses."""
    rooms = filter(None, (open_room(shard, room_id) for room_id in prices))
    measured = {room.room_id: _spread(room, prices[room.room_id]) for room in rooms}
    shard.local(_Runs).clear()
    shard.local(_Runs).update(measured)


def doubted_runs(room: Room) -> list[Run]:
    """As last measured, without those that a cut has passed since."""
    return [run for run in room.shard.local(_Runs).get(room.room_id, ()) if run[1] > room.head.cut]


def _spread(room: Room, price: int) -> list[Run]:
    first, runs = room.head.cut + 1, dict[int, Run]()
    width, total = (room.head.last - room.head.cut) // MOST_RUNS + 1, 0
    for _, number, size in doubts.bodies(room):
        number, total = max(number, first), total + size
        low, high, before = runs.get(number // width) or (number, number, 0)
        runs[number // width] = min(low, number), max(high, number), before + size
    return [(low, high, size * price // total) for low, high, size in runs.values()]
