"""Whether a worker's machine is so short of processor time that others should do its work.

The balancer alone would leave it some shards, its standbys and its sender. Every remote server's
transactions then wait for those, so one such machine slows the whole cluster.
"""

import logging
from math import inf
from statistics import median

from cairn.cluster.directory import LoadReport, View
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

STARVED_FACTOR = 1.4
"""Times the usual machine's slowness. A worker that is full only of its own work gives up none."""
LASTING_S = 10.0
"""Most virtual machines lose that much for a few seconds now and then."""
REST_S = 120.0
"""Without work, a machine cannot tell how it would cope. So it is tried again after this long."""


def usual_slowness(view: View, cores: int) -> float:
    """Among the workers on other cores than these. Infinite if there are none."""
    loads = [worker.load for worker in view.workers.values()]
    return median([load.slowness for load in loads if load.pace_s and load.cores != cores] or [inf])


class Starvation:
    def __init__(self) -> None:
        self._until, self._sound_at = -inf, monotonic_s()

    def judge(self, view: View, own: LoadReport, is_full: bool, host_slowness: float) -> bool:
        """`host_slowness` is the part that stolen time causes, which shows under any load."""
        now, bar = monotonic_s(), STARVED_FACTOR * usual_slowness(view, own.cores)
        is_starved = now < self._until
        if not (host_slowness > bar if is_starved else is_full and own.slowness > bar):
            self._sound_at = now
        if now < self._sound_at + LASTING_S:
            return is_starved
        if is_starved:
            self._until = now + REST_S
        elif len(view.starved_nodes()) < view.most_starved():
            logger.warning("This machine is short of processor time. Others take its work.")
            self._until = now + REST_S
        return now < self._until
