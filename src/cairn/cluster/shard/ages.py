"""The clock by which a shard's rows grow old, which no machine's wrong clock can move.

It is stored with the shard, and follows the time on which most nodes agree while that is close to
it. Across a jump, as after a long stop, it gains only the time that its owners see pass, and it
accepts the new time once the difference has lasted a day.

Stamp with `stamp_ms`, and compare with `aged_ms`. Then nothing seems older than it is.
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


class _Reading(Struct, array_like=True):
    time_ms: int
    doubted_since_ms: int | None = None


READING = Records(160, "shard clock", _Reading, Retention(Keep.FLOOR, "One row."))


class _Clock:
    def __init__(self, shard: Shard) -> None:
        self._host = shard.host
        self.saved = READING.get(shard)
        last = self.saved or _Reading(self._host.agreed_ms())
        self._origin_ms = last.time_ms - int(monotonic_s() * 1000)
        self.doubted_since_ms = last.doubted_since_ms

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
        self._origin_ms, self.doubted_since_ms = self._origin_ms + agreed_ms - own_ms, None
        return agreed_ms


def note_last_write(shard: Shard, latest_ms: int) -> None:
    """As the shard opens. One from an earlier release has no clock, and starts no later."""
    shard.local(_Clock).start_by(latest_ms)


def aged_ms(shard: Shard) -> int:
    """The time that has surely come."""
    return shard.local(_Clock).read()


def stamp_ms(shard: Shard) -> int:
    """The latest that it may be."""
    return max(aged_ms(shard), shard.host.agreed_ms())


@operation("cluster.read_aged_ms")
def read_aged_ms(shard: Shard, index: int) -> int:
    return aged_ms(shard)


@job(SAVE_IN_DOUBT_MS / 1000)
def save_clock(shard: Shard) -> None:
    clock = shard.local(_Clock)
    reading = _Reading(clock.read(), clock.doubted_since_ms)
    interval_ms = SAVE_INTERVAL_MS if reading.doubted_since_ms is None else 1
    if clock.saved is None or abs(reading.time_ms - clock.saved.time_ms) >= interval_ms:
        READING.put(shard, value=reading)
        clock.saved = reading
