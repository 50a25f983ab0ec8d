"""When a node starts one of its spare shard workers, and when it stops one. Pure.

Every worker has its own rounds, links and heartbeats, so a few busy ones cost less than many idle
ones. Each supervisor decides for its own node from the same view. Nodes take turns, and any change
of the workers starts the turns again, so they do not all act on one shortage.
See journal/placing-by-machine.md.
"""

from collections import Counter
from math import ceil, inf
from statistics import median

from cairn.cluster.directory import View

SHORT_CORES, AMPLE_CORES = 0.55, 0.45
"""Spares start while workers need more than the first on average. One stops if the rest would then
need less than the second. A shard counts for at most the first, as it cannot be split.
Both are well under one, since workers on slow machines carry much less than the average."""
LEAST_IDLE_CORES = 0.7
"""On a fuller machine, another worker would only take time from the first."""
START_AFTER_S, STOP_AFTER_S = 20.0, 30.0
"""Longer than a burst, and than most spells in which a host takes a machine's cores."""
TURN_S, LOSS_S = 5.0, 30.0
"""For the second of these after a node is lost, a shortage need last only for one turn."""


class SpareWorkers:
    def __init__(self, node: str) -> None:
        self._node = node
        self._wish, self._wished_at = 0, 0.0
        self._workers: dict[str, str] = {}
        self._changed_at = self._lost_at = -inf

    def change(self, view: View, now: float) -> int:
        """1 if this node should start a spare, -1 if it should stop one, and otherwise 0."""
        # A starved machine soon takes its shards back, so no spare starts in its place.
        starved = view.starved_nodes()
        staying = [w for w in view.workers.values() if not w.is_draining or w.node in starved]
        needed = _needed_cores(view)
        missing = ceil(needed / SHORT_CORES) - len(staying)
        wish = 1 if missing > 0 else -(needed < AMPLE_CORES * (len(staying) - 1))
        self._note(view, wish, now)
        counts = Counter(worker.node for worker in staying)
        idle = {worker.node: worker.load.idle_cores for worker in staying}
        order = sorted(counts, key=lambda node: (node in starved, counts[node], -idle[node], node))
        if self._node not in counts:
            return 0
        if wish > 0 and idle[self._node] >= LEAST_IDLE_CORES and self._node not in starved:
            after_s = TURN_S if now < self._lost_at + LOSS_S else START_AFTER_S
            turn = order.index(self._node) // missing
        elif wish < 0 and view.is_settled():
            after_s = STOP_AFTER_S
            turn = [
                node for node in reversed(order) if counts[node] > 1 or node == self._node
            ].index(self._node)
        else:
            return 0
        first_turn_at = max(self._wished_at + after_s, self._changed_at + TURN_S)
        return wish if now >= first_turn_at + turn * TURN_S else 0

    def _note(self, view: View, wish: int, now: float) -> None:
        if wish != self._wish:
            self._wish, self._wished_at = wish, now
        if (workers := {name: each.node for name, each in view.workers.items()}) != self._workers:
            if set(self._workers.values()) - set(workers.values()):
                self._lost_at = now
            self._workers, self._changed_at = workers, now


def _needed_cores(view: View) -> float:
    """At the usual machine's pace, as a spare makes no slow machine faster."""
    loads = [worker.load for worker in view.workers.values()]
    pace_s = median([load.pace_s for load in loads if load.pace_s] or [0])
    return sum(min(work * pace_s, SHORT_CORES) for load in loads for work in load.work.values())
