"""The clock by which a shard's rows grow old, which no machine's wrong clock can move.

It is stored with the shard, and follows the time on which most nodes agree while that is close to
it. Across a jump, as after a long stop, it gains only the time that its owners see pass, and it
accepts the new time once the difference has lasted a day.

Stamp with `stamp_ms`. Delete by `ago_ms`, which leaves every such jump out, so
that even a clock that stays wrong drops nothing early. Compare deadlines and dates with `aged_ms`.
"""

from msgspec import Struct

from cairn.cluster.shard.operations import job, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.runtime.clock import monotonic_s

TOLERANCE_MS = 15 * 60_000
"""A smaller step is believed at once, so a failover or a restart loses no time."""
DOUBT_MS = 86_400_000
SAVE_INTERVAL_MS, SAVE_IN_DOUBT_MS = TOLERANCE_MS // 3, 30_000
MAX_JUMPS = 32


class _Reading(Struct, array_like=True):
    time_ms: int
    doubted_since_ms: int | None = None
    jumps: list[tuple[int, int]] = []
    """The spans of time that were skipped, the oldest first."""


READING = Records(160, "shard clock", _Reading, Retention(Keep.FLOOR, "One row."))
RETREATED_FROM = Records(1521, "latest believed time", int, Retention(Keep.FLOOR, "One row."))
"""The latest time that the clock believed before it accepted a step back, which undid no jump."""


class _Clock:
    def __init__(self, shard: Shard) -> None:
        self._host = shard.host
        self.saved = READING.get(shard)
        last = self.saved or _Reading(self._host.agreed_ms())
        self._origin_ms = last.time_ms - int(monotonic_s() * 1000)
        self.doubted_since_ms = last.doubted_since_ms
        self.jumps = last.jumps
        self.retreated_from_ms = RETREATED_FROM.get(shard) or 0

    def start_by(self, latest_ms: int) -> None:
        if self.saved is None:
            self._origin_ms = min(self._origin_ms, latest_ms - int(monotonic_s() * 1000))

    def read(self) -> int:
        own_ms, agreed_ms = self._origin_ms + int(monotonic_s() * 1000), self._host.agreed_ms()
        if abs(agreed_ms - own_ms) > TOLERANCE_MS:
            if self.doubted_since_ms is None:
                self.doubted_since_ms = own_ms
            if own_ms < self.doubted_since_ms + DOUBT_MS:
                return own_ms
            self._note_jump(own_ms, agreed_ms)
        self._origin_ms, self.doubted_since_ms = self._origin_ms + agreed_ms - own_ms, None
        return agreed_ms

    def _note_jump(self, from_ms: int, to_ms: int) -> None:
        is_undoing = any(start <= to_ms < end for start, end in self.jumps)
        if to_ms < from_ms and not is_undoing:
            self.retreated_from_ms = max(self.retreated_from_ms, from_ms)
        spans = [*self.jumps, (from_ms, to_ms)]
        self.jumps = [(start, min(end, to_ms)) for start, end in spans if start < to_ms]
        if len(self.jumps) > MAX_JUMPS:
            self.jumps[:2] = [(self.jumps[0][0], self.jumps[1][1])]


def note_last_write(shard: Shard, latest_ms: int) -> None:
    """As the shard opens. One from an earlier release has no clock, and starts no later."""
    shard.local(_Clock).start_by(latest_ms)


def aged_ms(shard: Shard) -> int:
    """The time that has surely come."""
    return shard.local(_Clock).read()


def ago_ms(shard: Shard, running_ms: int) -> int:
    """The time at which the shard had run for this much less than it has now."""
    then_ms = aged_ms(shard) - running_ms
    for start_ms, end_ms in reversed(shard.local(_Clock).jumps):
        if then_ms < end_ms:
            then_ms -= end_ms - start_ms
    return then_ms


def stamp_ms(shard: Shard) -> int:
    """The latest that it may be."""
    return max(aged_ms(shard), shard.host.agreed_ms())


def is_false_stamp(shard: Shard, at_ms: int) -> bool:
    """Whether it came from a clock that was ahead, and has been put right."""
    return at_ms > max(stamp_ms(shard), shard.local(_Clock).retreated_from_ms) + TOLERANCE_MS


@operation("cluster.read_aged_ms")
def read_aged_ms(shard: Shard, index: int) -> int:
    return aged_ms(shard)


@operation("cluster.read_ago_ms")
def read_ago_ms(shard: Shard, index: int, running_ms: int) -> int:
    return ago_ms(shard, running_ms)


@job(SAVE_IN_DOUBT_MS / 1000)
def save_clock(shard: Shard) -> None:
    clock = shard.local(_Clock)
    reading = _Reading(clock.read(), clock.doubted_since_ms, clock.jumps)
    interval_ms = SAVE_INTERVAL_MS if reading.doubted_since_ms is None else 1
    if clock.saved is None or abs(reading.time_ms - clock.saved.time_ms) >= interval_ms:
        READING.put(shard, value=reading)
        clock.saved = reading
    if clock.retreated_from_ms > (RETREATED_FROM.get(shard) or 0):
        RETREATED_FROM.put(shard, value=clock.retreated_from_ms)
