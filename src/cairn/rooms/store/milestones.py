"""When a room's events of round numbers arrived, so that its ages are known without its records.

They are only a short cut. A room from before format 6 has none for its earlier events.
"""

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.store.head import Head

MAX_SAMPLES = 64
LEAST_SPACING = 128

MILESTONES = Records(
    680, "milestones", dict[int, int], Retention(Keep.FLOOR, "At most 130 short entries a room.")
)
"""By room ID: event numbers above the cut, with their times of arrival in seconds."""


def spacing(count: int) -> int:
    """Of the round numbers that sample so many events. It is a power of two."""
    return max(LEAST_SPACING, 1 << (count // MAX_SAMPLES).bit_length() >> 1)


def note_milestone(shard: Shard, head: Head) -> None:
    """For the room's last event, if its number is round enough."""
    step = spacing(head.last - head.cut)
    if head.last % step == 0:
        known = MILESTONES.get(shard, head.room_id) or {}
        kept = {n: at_s for n, at_s in known.items() if head.cut < n < head.last and n % step == 0}
        MILESTONES.put(shard, head.room_id, value=kept | {head.last: head.received_s})
