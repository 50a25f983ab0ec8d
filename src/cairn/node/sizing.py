"""How many workers a node runs."""

import math
from dataclasses import dataclass

from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.deployment.home import Charter
from cairn.cluster.roster import NodeEntry
from cairn.node.settings import ProcessSettings
from cairn.runtime.cores import usable_cores

MAX_DEFAULT_SHARD_WORKERS, MAX_DEFAULT_FRONTS = 8, 12
USEFUL_SHARD_WORKERS = 12
"""In a cluster. With more, the busiest shard is the limit.
Each worker costs its own commits and links, so beyond this a node gets one for every four cores."""
MIN_ENGINE_ALLOWANCE_BYTES = 16 << 20


@dataclass(frozen=True, slots=True)
class WorkerCounts:
    shard_workers: int
    fronts: int


def worker_counts(charter: Charter, node: NodeEntry, settings: ProcessSettings) -> WorkerCounts:
    cores = max(1, usable_cores() // (len(charter.roster.nodes) if charter.is_local else 1))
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
    fronts = settings.fronts or min(max(1, spare), MAX_DEFAULT_FRONTS)
    return WorkerCounts(shard_workers, fronts)
