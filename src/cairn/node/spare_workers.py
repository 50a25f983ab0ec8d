"""When a node starts one of its spare shard workers, and when it stops one. Pure.

Every worker has its own rounds, links and heartbeats, so a few busy ones cost less than many idle
ones. Each supervisor decides for its own node from the same view. Nodes take turns, and any change
of the workers starts the wait again, so they do not all act on one shortage.
See journal/placing-by-machine.md.
"""

from collections import Counter
from math import ceil

from cairn.cluster.directory import View

SHORT_CORES, AMPLE_CORES = 0.65, 0.5
"""Spares start while workers need more than the first on average. One stops if the rest would then
need less than the second. A shard counts for at most the first, as it cannot be split."""
LEAST_IDLE_CORES = 0.7
"""On a fuller machine, another worker would only take time from the first."""
START_AFTER_S, STOP_AFTER_S, TURN_S = 5.0, 60.0, 5.0


class SpareWorkers:
    def __init__(self, node: str) -> None:
        self._node = node
        self._situation: object = None
        self._since = 0.0

    def change(self, view: View, now: float) -> int:
        """1 if this node should start a spare, -1 if it should stop one, and otherwise 0."""
        staying = [worker for worker in view.workers.values() if not worker.is_draining]
        needed = sum(
            min(work * worker.load.pace_s, SHORT_CORES)
            for worker in view.workers.values()
            for work in worker.load.work.values()
        )
        missing = ceil(needed / SHORT_CORES) - len(staying)
        has_surplus = needed < AMPLE_CORES * (len(staying) - 1) and view.is_settled()
        situation = missing > 0, has_surplus, set(view.workers)
        if situation != self._situation:
            self._situation, self._since = situation, now
        counts = Counter(worker.node for worker in staying)
        idle = {worker.node: worker.load.idle_cores for worker in staying}
        if self._node not in counts:
            return 0
        order = sorted(counts, key=lambda node: (counts[node], -idle[node], node))
        waited_s = now - self._since
        if missing > 0 and idle[self._node] >= LEAST_IDLE_CORES:
            turn = order.index(self._node) // missing
            return int(waited_s >= START_AFTER_S + turn * TURN_S)
        turn = order[::-1].index(self._node)
        return -int(has_surplus and waited_s >= STOP_AFTER_S + turn * TURN_S)
