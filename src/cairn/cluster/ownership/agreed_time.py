"""The time of day on which most nodes agree, from their heartbeats."""

import logging
from statistics import median_low

from cairn.cluster.directory import View
from cairn.runtime import clock
from cairn.runtime.clock import elapsed_s

logger = logging.getLogger(__name__)

SLACK_MS = 60_000
"""Heartbeats are a little old, so a smaller difference is no error of ours."""
BEAT_AGE_MS = 2000
"""Several times what a heartbeat takes to reach another worker."""


class AgreedTime:
    def __init__(self, node: str) -> None:
        self._node = node
        self._error_ms = 0
        self._latest_heard = 0, 0.0
        """The time of day in a heartbeat, and when that came."""
        self._first_seen: dict[str, tuple[str, int]] = {}
        """A heartbeat that has not changed since may be from before a long stop."""

    def now_ms(self) -> int:
        return clock.now_ms() - self._error_ms

    def latest_ms(self) -> tuple[int, int]:
        """The least and the most that the clock which is furthest ahead may say."""
        own_ms, (heard_ms, heard_s) = clock.now_ms(), self._latest_heard
        if heard_ms and (ahead_ms := heard_ms + int(1000 * (elapsed_s() - heard_s))) > own_ms:
            return ahead_ms, ahead_ms + BEAT_AGE_MS
        return own_ms, own_ms

    def follow(self, view: View) -> None:
        own_ms, times = clock.now_ms(), {}
        for name, worker in view.workers.items():
            beat = worker.incarnation, worker.beat
            if self._first_seen.setdefault(name, beat) != beat and worker.wall_ms:
                times[worker.node] = worker.wall_ms
        others = (wall_ms for node, wall_ms in times.items() if node != self._node)
        self._latest_heard = max(others, default=0), elapsed_s()
        error_ms = own_ms - median_low((times | {self._node: own_ms}).values())
        if abs(error_ms) <= SLACK_MS:
            error_ms = 0
        elif not self._error_ms:
            logger.warning("This machine's clock is %+d s from the others'", error_ms // 1000)
        self._error_ms = error_ms
