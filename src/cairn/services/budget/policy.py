"""When to free space, how much, and what. Pure."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from cairn.cluster.ownership.directory import Pressure
from cairn.rooms.compaction.surveying import Ages

# Shares of the space for data. What is above them is kept for repair, merges and snapshots.
FREE_ABOVE, FREE_DOWN_TO = 0.82, 0.76
NO_UPLOADS_ABOVE, NO_WRITES_ABOVE = 0.88, 0.93
REFUSING_LEAD_S = 4.0
"""How long it takes for refusing to show on disk."""
MAX_LEAD_SHARE = 0.25
FREEING_GAP = 0.03
"""Freeing starts at least this far below the use at which writes would be held."""
ANCHOR_SHARE = 0.1
SAFE_STEP = 0.2
MIN_CUT_BYTES = 16_000
"""Below this much JSON, a cut's checkpoint and pinned events cost more than it frees."""


@dataclass(frozen=True, slots=True)
class Gauge:
    space: int
    """The budget, less the most that the log and the process logs may take."""
    data: int
    growth_per_s: float

    def excess(self) -> int:
        """How much to free now.

        Nothing is freed for growth that may not come, unless writes would else be held for it.
        Holding them is what keeps the budget, and unlike a cut it loses nothing.
        """
        held_above = NO_WRITES_ABOVE * self.space - self._lead()
        start = min(FREE_ABOVE * self.space, held_above - FREEING_GAP * self.space)
        target = start - (FREE_ABOVE - FREE_DOWN_TO) * self.space
        return int(self.data - target) if self.data > start else 0

    def pressure(self, is_shrinking: bool) -> Pressure:
        """A server that began over its budget goes on serving, so long as it can get under."""
        expected = self.data + self._lead()
        if expected > NO_WRITES_ABOVE * self.space and not is_shrinking:
            return Pressure.NO_WRITES
        return Pressure.NO_UPLOADS if expected > NO_UPLOADS_ABOVE * self.space else Pressure.NONE

    def _lead(self) -> float:
        return min(self.growth_per_s * REFUSING_LEAD_S, MAX_LEAD_SHARE * self.space)


Cut = dict[str, int]
"""Rooms, each with the time before which its events go."""


def share_to_cut(wanted: int, message_bytes: int) -> float:
    """A large excess is approached by halves. Part of it may be scratch, and a cut is for good."""
    share = min(1.0, wanted / max(1, message_bytes))
    return min(share, SAFE_STEP) + max(0.0, share - SAFE_STEP) / 2


def choose_cut(rooms: Sequence[Ages], share: float, latest_ms: int) -> Cut:
    """About this share of all messages, the oldest. Rooms that free most come first."""
    wanted = share * sum(room.stretch_bytes * len(room.ends_ms) for room in rooms)
    stretches = sorted(
        (end_ms, room.room_id, room.stretch_bytes)
        for room in rooms
        for end_ms in room.ends_ms
        if end_ms + 1000 <= latest_ms and not room.is_exempt
    )
    freed: Counter[str] = Counter()
    times: Cut = {}
    total = 0
    for end_ms, room_id, size in stretches:
        if total >= wanted:
            break
        times[room_id] = end_ms + 1000  # arrival times are kept to the second
        was_worth_it = freed[room_id] >= MIN_CUT_BYTES
        freed[room_id] += size
        if freed[room_id] >= MIN_CUT_BYTES:
            total += size if was_worth_it else freed[room_id]
    return {room: times[room] for room, size in freed.most_common() if size >= MIN_CUT_BYTES}


def choose_horizon(rooms: Sequence[Ages], latest_ms: int) -> Cut:
    """The oldest quarter of the time for which anchors may go."""
    oldest = {
        room.room_id: room.oldest_anchor_ms
        for room in rooms
        if room.oldest_anchor_ms is not None and room.oldest_anchor_ms + 1000 <= latest_ms
    }
    first_ms = min(oldest.values(), default=latest_ms)
    before_ms = first_ms + max(1000, (latest_ms - first_ms) // 4)
    return {room_id: before_ms for room_id, at_ms in oldest.items() if at_ms < before_ms}
