"""Settings that decide what is deleted. Each node declares its own, and the highest counts.

So one machine's file can make the cluster keep more, and never less.
"""

from cairn.cluster.client import Cluster
from cairn.cluster.directory import View, decode
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.shard import Shard

Declaration = dict[str, float]
"""By the setting's name."""


def declarations(view: View) -> dict[str, Declaration]:
    """By node. One that is down still has its say."""
    return {node: decode(row, type=Declaration) for node, row in view.declarations.items()}


def agreed(cluster: Cluster, name: str, own: float) -> float:
    others = (each for node, each in declarations(cluster.view).items() if node != cluster.node)
    return max([own, *(each.get(name, own) for each in others)])


def cluster_of(shard: Shard) -> Cluster:
    return shard.local(OutboxSender).cluster
