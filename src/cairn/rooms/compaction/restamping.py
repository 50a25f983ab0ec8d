"""Taking back the times of arrival that a clock gave while it was ahead.

Each event is stamped no earlier than the one before, so such a time would pass to every later one,
and none could be cut by age. They get the present time, which is the latest that they can have.
"""

from cairn.cluster.shard.ages import is_false_stamp, stamp_ms
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.rooms.compaction.operations import compacting
from cairn.rooms.registry import OpenRooms
from cairn.rooms.room import Room
from cairn.rooms.store import schema
from cairn.rooms.store.head import save_head
from cairn.rooms.store.milestones import MILESTONES

BATCH = 64


@job(0.5, queue=schema.STAMPED_AHEAD)
def restamp_rooms(shard: Shard) -> None:
    for prefix, _ in schema.STAMPED_AHEAD.under(shard):
        if schema.HEADS.get(shard, prefix):
            room = shard.local(OpenRooms).by_prefix(prefix)
            with compacting(room):
                _restamp(room)
        schema.STAMPED_AHEAD.delete(shard, prefix)


def _restamp(room: Room) -> None:
    """The oldest first and the head last, so that the times rise at every pause."""
    shard, events, head = room.shard, room.events, room.head
    done = max(head.horizon, events.last_at_time(stamp_ms(shard) // 1000))
    while is_false_stamp(shard, head.received_s * 1000):
        with room.writing():
            now_s = stamp_ms(shard) // 1000
            for number in range(done + 1, (done := min(done + BATCH, head.last)) + 1):
                if (record := events.record(number)) and record.received_s > now_s:
                    record.received_s = now_s
                    events.save(record)
            if done == head.last:
                head.received_s = now_s
                MILESTONES.delete(shard, room.room_id)
                save_head(shard, room.prefix, head)
        shard.pause()
