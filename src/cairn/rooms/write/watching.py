"""Where overtaken extremities are kept: the newest in the head, and any others in rows.

So an event costs the same however many there are. Our events cite only those in the head. See
`overtaking`.
"""

from collections.abc import Collection, Iterable, Iterator

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.store.head import Tip
from cairn.rooms.stored_room import StoredRoom

FROM_LEVEL = 8
"""Before it, those that the head cannot hold are taken to be ancestors for good."""
MAX_IN_HEAD = 64

OLDER = Records(
    2143,
    "older overtaken extremities",
    Tip,
    Retention(Keep.COMPACTED, "Until it counts or is followed, or the anchor horizon passes it."),
)
"""By room and event number."""


def watch(room: StoredRoom, overtaken: Iterable[Tip], gone: Collection[int] = ()) -> None:
    """The caller saves the head."""
    shard, head = room.shard, room.head
    for number in older_among(room, gone):
        OLDER.delete(shard, room.room_id, number)
    tips = [*(tip for tip in head.overtaken if tip.number not in gone), *overtaken]
    head.overtaken = tips[-MAX_IN_HEAD:]
    if level_of(shard) >= FROM_LEVEL:
        for tip in tips[:-MAX_IN_HEAD]:
            OLDER.put(shard, room.room_id, tip.number, value=tip)
        if not head.overtaken and (first := next(older(room), None)):
            OLDER.delete(shard, room.room_id, first.number)
            head.overtaken = [first]  # An empty list says that there is none.


def older_among(room: StoredRoom, numbers: Iterable[int]) -> list[int]:
    numbers = numbers if room.head.overtaken else ()
    return [each for each in numbers if OLDER.get(room.shard, room.room_id, each)]


def older(room: StoredRoom) -> Iterator[Tip]:
    return (tip for _, tip in OLDER.under(room.shard, room.room_id))


def every(room: StoredRoom) -> Iterator[Tip]:
    """Pauses."""
    yield from room.head.overtaken
    for tip in older(room) if room.head.overtaken else ():
        yield tip
        room.shard.pause()


def forget_through(room: StoredRoom, last: int) -> None:
    """Those up to that event number are taken to be ancestors. Needs the lock, and pauses."""
    for tip in [each for each in every(room) if each.number <= last]:
        watch(room, (), [tip.number])
        if room.head.own_tip is not None and room.head.own_tip.number == tip.number:
            room.head.own_tip = None
        room.save_head()
        room.shard.pause()
