"""Which machine should lead the log. Every commit waits for it, so it should not be a slow one."""

from cairn.cluster.directory import View

LOOK_INTERVAL_S = 5.0
LOOKS_TO_HAND_OVER = 3
SLOWER_FACTOR = 1.5
BUSY_CORES = 1.0
"""For all shards together. Below this the log is not short of time, wherever it is led."""


def better_leader(view: View, node: str) -> str | None:
    """A node that is much faster than this one, and as little loaded as such a node can be."""
    pace_s: dict[str, float] = {}
    cores: dict[str, float] = {}
    for worker in view.workers.values():
        if worker.load.pace_s and not (worker.is_draining or worker.is_link_slow):
            pace_s[worker.node] = worker.load.pace_s
            used = worker.load.pace_s * sum(worker.load.work.values())
            cores[worker.node] = cores.get(worker.node, 0.0) + used
    if node in view.starved_nodes():
        return min(cores, key=cores.__getitem__, default=None)
    if node not in pace_s or sum(cores.values()) < BUSY_CORES:
        return None
    faster = [name for name in pace_s if SLOWER_FACTOR * pace_s[name] < pace_s[node]]
    return min(faster, key=lambda name: pace_s[name] * (1 + cores[name]), default=None)
