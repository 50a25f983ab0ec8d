"""What the disks hold beyond the reckoning, for too long to be garbage.

An engine can take more than is reckoned, and a removal can be left unfinished. History then fits
its room, so nothing is cut, and yet the disks can be too full for a send. The least surplus of the
last day is therefore charged to history, as far as sends would otherwise stop (`Gauge.room`).

The day is counted in hours that a governor has watched, so no clock or stop shortens it. They are
kept in the log, so that a restart does not begin it again.
"""

from cairn.cluster.directory import decode, encode
from cairn.runtime import clock
from cairn.storage.log import Change, Log, read_key

SURPLUS_KEY = b"b/surplus"
HOUR_S, HOURS = 3600.0, 24
LONGEST_LOOK_S = 60.0
"""The most that one reading counts for."""


class SurplusWatch:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._least: int | None = None
        """In this hour."""
        self._watched_s, self._noted_at = 0.0, clock.monotonic_s()
        self._recorded = 0

    async def note(self, unreckoned: int) -> int:
        """Take a reading of a whole cluster, and give the surplus that has lasted."""
        passed_s, self._noted_at = clock.monotonic_s() - self._noted_at, clock.monotonic_s()
        if self._least is None or passed_s > LONGEST_LOOK_S:  # Another governor may have watched.
            self._recorded = await recorded_surplus(self._log)
        self._least = unreckoned if self._least is None else min(self._least, unreckoned)
        self._watched_s += min(passed_s, LONGEST_LOOK_S)
        if self._watched_s >= HOUR_S:
            hours = [*await _read_hours(self._log), self._least][-HOURS:]
            await self._log.commit([Change(put=[(SURPLUS_KEY, encode(hours))])])
            self._least, self._watched_s, self._recorded = unreckoned, 0.0, _lasting(hours)
        return min(self._recorded, self._least)


async def recorded_surplus(log: Log) -> int:
    return _lasting(await _read_hours(log))


async def _read_hours(log: Log) -> list[int]:
    row = await read_key(log, SURPLUS_KEY)
    return decode(row, type=list[int]) if row else []


def _lasting(hours: list[int]) -> int:
    return min(hours) if len(hours) == HOURS else 0
