"""Whether a worker should hold fewer shards than its equal share, judged by its own delays.

One busy room and a slow machine show up the same way: the event loop runs late. A worker that is
much later than most lowers its quota by one shard at a time, and `placement` moves the lightest
away. When all are late nothing moves, since no move would help.

Every commit waits for the machine of the log's leader, whose work grows with the cluster. So in a
large cluster that is busy, the workers there give up all their shards.
"""

import time
from collections.abc import Collection
from statistics import median

from cairn.cluster.ownership.directory import Strain, View

WINDOW_S = 2.0
LATE_S, LATE_FACTOR = 0.005, 3.0
WINDOWS_TO_SHED = 4
WINDOWS_TO_RECOVER = 300
OWN_DOING = 0.6
"""Of a core. A worker that uses less and is late is being kept waiting by its machine."""
SLOW_FACTOR = 1.5
LARGE_CLUSTER_NODES, BUSY_SHARE = 9, 0.12
_YARDSTICK = range(2000)


class Gauge:
    def __init__(self) -> None:
        self.strain = Strain()
        self._start_window()
        self._quota = Quota()
        self._is_making_way = False
        self._is_alone = False
        """With no worker to compare itself with, it measures nothing."""

    def note_delay(self, late_s: float) -> None:
        """Call when a timer fires, with how late it was."""
        if self._is_alone:
            return
        started = time.thread_time()
        sum(number * number for number in _YARDSTICK)
        self._paces.append(time.thread_time() - started)
        self._delays.append(late_s)

    def review(self, view: View, name: str) -> None:
        now, cpu = time.monotonic(), time.thread_time()
        self._is_alone = view.workers.keys() == {name}
        if self._is_alone:
            self.strain = Strain()
            self._start_window()
            return
        if now < self._started + WINDOW_S or not self._delays or name not in view.workers:
            return
        own = Strain(median(self._delays), median(self._paces))
        share = (cpu - self._cpu_at_start) / (now - self._started)
        worker, nodes = view.workers[name], {each.node for each in view.workers.values()}
        others = [each.strain for each in view.workers.values() if each is not worker]
        quota = self._quota.next(own, share, others, len(worker.serving))
        may_make_way = worker.is_beside_leader and len(nodes) >= LARGE_CLUSTER_NODES
        self._is_making_way = may_make_way and (self._is_making_way or share > BUSY_SHARE)
        self.strain = Strain(own.late_s, own.pace_s, 0 if self._is_making_way else quota)
        self._start_window()

    def _start_window(self) -> None:
        self._started, self._cpu_at_start = time.monotonic(), time.thread_time()
        self._delays: list[float] = []
        self._paces: list[float] = []


class Quota:
    def __init__(self) -> None:
        self._most: int | None = None
        self._late_windows = self._calm_windows = 0

    def next(
        self, own: Strain, cpu_share: float, others: Collection[Strain], owned: int
    ) -> int | None:
        """The most shards wanted after one more window, or None for an equal share."""
        if not others:
            return None
        if own.late_s <= max(LATE_S, LATE_FACTOR * median(each.late_s for each in others)):
            self._late_windows, self._calm_windows = 0, self._calm_windows + 1
            if self._most is not None and self._calm_windows >= WINDOWS_TO_RECOVER:
                self._most, self._calm_windows = self._most + 1 if owned >= self._most else None, 0
            return self._most
        self._late_windows, self._calm_windows = self._late_windows + 1, 0
        # A shard that would fill any worker stays where its caches are warm.
        is_better_elsewhere = cpu_share < OWN_DOING or is_slow(own, others)
        if self._late_windows >= WINDOWS_TO_SHED and owned > (0 if is_better_elsewhere else 1):
            self._most, self._late_windows = owned - 1, 0
        return self._most


def is_slow(one: Strain, everyone: Collection[Strain]) -> bool:
    return one.pace_s > SLOW_FACTOR * sorted(each.pace_s for each in everyone)[len(everyone) // 4]
