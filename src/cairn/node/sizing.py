"""How many workers a node runs."""

import math
from dataclasses import dataclass

from humanfriendly import format_size

from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.home import Charter
from cairn.cluster.front_roles import FEWEST_FRONTS
from cairn.cluster.roster import NodeEntry
from cairn.node.settings import ProcessSettings
from cairn.runtime.cores import usable_cores
from cairn.runtime.spare_memory import total_bytes

MAX_DEFAULT_SHARD_WORKERS, MAX_DEFAULT_FRONTS = 8, 12
USEFUL_SHARD_WORKERS = 24
"""In a cluster. With more, the busiest shard is the limit.
Each worker costs its own commits and links, so beyond this a node gets one for every four cores."""
STANDING_SHARD_WORKERS = 12
"""About so many in a cluster always run. The rest are spares, which load starts."""
MIN_ENGINE_ALLOWANCE_BYTES = 16 << 20
CORES_FOR_ROLES = 4
WORKER_MEMORY_BYTES, NODE_MEMORY_BYTES = 750_000_000, 400_000_000
"""A worker with every memory class at its least, and the node's supervisor and log."""


@dataclass(frozen=True, slots=True)
class WorkerCounts:
    shard_workers: int
    """The most that run at once."""
    fronts: int
    spare_shard_workers: int = 0
    """Those of them that run only while they are needed."""

    def memory_bytes(self) -> int:
        return NODE_MEMORY_BYTES + (self.shard_workers + self.fronts) * WORKER_MEMORY_BYTES


def memory_warning(charter: Charter, counts: WorkerCounts) -> str | None:
    """A quiet node needs far less, so this is no reason to refuse a start."""
    if (memory := _memory_of_node(charter)) >= counts.memory_bytes():
        return None
    return (
        f"This node has {format_size(memory)} of memory, and under heavy load can need "
        f"{format_size(counts.memory_bytes())}. A worker that runs out is restarted."
    )


def _nodes_here(charter: Charter) -> int:
    return len(charter.roster.nodes) if charter.is_local else 1


def _memory_of_node(charter: Charter) -> float:
    return (total_bytes() or math.inf) / _nodes_here(charter)


def worker_counts(charter: Charter, node: NodeEntry, settings: ProcessSettings) -> WorkerCounts:
    """By default there is a worker for each core, as far as there is memory for them."""
    affordable = (_memory_of_node(charter) - NODE_MEMORY_BYTES) / WORKER_MEMORY_BYTES
    cores = max(1, int(min(usable_cores() // _nodes_here(charter), affordable)))
    shard_workers = 0
    if node.is_storage and not node.is_leaving:
        shard_workers = settings.shard_workers or min(
            math.ceil(cores / 3),
            max(cores // 4, math.ceil(USEFUL_SHARD_WORKERS / len(charter.roster.storage()))),
            MAX_DEFAULT_SHARD_WORKERS,
            math.ceil(charter.shard_count / len(charter.roster.storage())),
            math.ceil(allowances(charter).engines / MIN_ENGINE_ALLOWANCE_BYTES),
        )
    # A storage node keeps a third of its cores for shards, with their ledger and vault.
    spare = cores - max(shard_workers, math.ceil(cores / 3) if shard_workers else 0)
    # Fronts with roles need no core each, as all but one give way.
    if cores >= CORES_FOR_ROLES and affordable >= shard_workers + FEWEST_FRONTS:
        spare = max(spare, FEWEST_FRONTS)
    fronts = settings.fronts or min(max(1, spare), MAX_DEFAULT_FRONTS)
    standing = shard_workers
    if shard_workers and not settings.shard_workers:
        standing = max(1, round(STANDING_SHARD_WORKERS / len(charter.roster.storage())))
    return WorkerCounts(shard_workers, fronts, max(0, shard_workers - standing))
