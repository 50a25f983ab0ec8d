"""Why rooms were cut, so that one room's own cut hides no warning about all the others."""

from cairn.cluster.shard.ages import stamp_ms
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.compaction.operations import Compaction, compact
from cairn.rooms.registry import require_room

SINGLED_OUT = Records(
    171, "rooms cut on purpose", int, Retention(Keep.FLOOR, "Until all rooms are cut that far.")
)
"""When the last event arrived that a cut of all rooms took from this one, or 0."""
CUT_FOR_SPACE = Records(172, "last cut for space", int, Retention(Keep.FLOOR, "One row."))


@operation("compaction.compact_one_room")
def compact_one_room(
    shard: Shard, room_id: str, keep_newest: int | None, before_ms: int | None, dry_run: bool
) -> Compaction:
    """For a room's own rule, and for a command that names the room."""
    room = require_room(shard, room_id)
    last = room.events.record(room.head.cut) if room.head.cut else None
    done = compact(shard, room_id, keep_newest, before_ms, dry_run, is_ordered=True)
    if done.checkpoint and SINGLED_OUT.get(shard, room_id) is None:
        SINGLED_OUT.put(shard, room_id, value=last.received_s * 1000 if last else 0)
    return done


@operation("compaction.note_cut_for_space")
def note_cut_for_space(shard: Shard, index: int) -> None:
    CUT_FOR_SPACE.put(shard, value=stamp_ms(shard))


@operation("compaction.last_cut_for_space")
def last_cut_for_space(shard: Shard, index: int) -> int | None:
    return CUT_FOR_SPACE.get(shard)


@operation("compaction.count_singled_out")
def count_singled_out(shard: Shard, index: int) -> int:
    return sum(1 for _ in SINGLED_OUT.under(shard))
