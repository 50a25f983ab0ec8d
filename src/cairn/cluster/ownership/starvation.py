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
INHERITING_S = 30.0
"""After another machine is lost, this one may be crowded by its clients. That passes, and giving up
work then would be a second loss."""


def usual_slowness(view: View, cores: int) -> float:
    """Among the workers on other cores than these. Infinite if there are none."""
    return median([load.slowness for load in _loads_elsewhere(view, cores).values()] or [inf])


def _loads_elsewhere(view: View, cores: int) -> dict[str, LoadReport]:
    loads = ((name, worker.load) for name, worker in view.workers.items())
    return {name: load for name, load in loads if load.pace_s and load.cores != cores}


class Starvation:
    def __init__(self) -> None:
        self._until, self._sound_at = -inf, monotonic_s()
        self._others: set[str] = set()
        self._lost_at = -inf

    def judge(self, view: View, own: LoadReport, is_full: bool, host_slowness: float) -> bool:
        """`host_slowness` is the part that stolen time causes, which shows under any load."""
        now, bar = monotonic_s(), STARVED_FACTOR * usual_slowness(view, own.cores)
        is_starved = now < self._until
        if self._others - view.workers.keys():
            self._lost_at = now
        self._others = set(_loads_elsewhere(view, own.cores))
        is_slowed = is_full and own.slowness > bar and now > self._lost_at + INHERITING_S
        if not (host_slowness > bar if is_starved else is_slowed):
            self._sound_at = now
        if now < self._sound_at + LASTING_S:
            return is_starved
        if is_starved:
            self._until = now + REST_S
        elif len(view.starved_nodes()) < view.most_starved():
            logger.warning("This machine is short of processor time. Others take its work.")
            self._until = now + REST_S
        return now < self._until
