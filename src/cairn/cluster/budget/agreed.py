"""Settings that decide what is deleted. Each node declares its own, and the highest counts.

So one machine's file can make the cluster keep more, and never less.
"""

import math
from collections.abc import Iterable

from cairn.cluster.client import Cluster
from cairn.cluster.directory import View, decode
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.shard import Shard

Declaration = dict[str, float]
"""By the setting's name."""

CENTURY_S = 100 * 365 * 24 * 3600.0
UNKNOWN: Declaration = {
    "history.min_age": CENTURY_S,
    "history.anchor_min_age": CENTURY_S,
    "media.max_age": math.inf,
}
"""Stands for a node whose file has yet to be seen, and may keep everything."""


def proxies(view: View) -> dict[str, Declaration]:
    """What stands for each node that is evicted, or has yet to declare."""
    return decode(view.proxies, type=dict[str, Declaration]) if view.proxies else {}


def declarations(view: View) -> dict[str, Declaration]:
    """By node. Each has its say until it is removed."""
    own = {node: decode(row, type=Declaration) for node, row in view.declarations.items()}
    return proxies(view) | own


def in_force(by_node: Iterable[Declaration]) -> Declaration:
    highest: Declaration = {}
    for each in by_node:
        highest |= {name: max(value, highest.get(name, value)) for name, value in each.items()}
    return highest


def agreed(cluster: Cluster, name: str, own: float) -> float:
    others = (each for node, each in declarations(cluster.view).items() if node != cluster.node)
    return max([own, *(each.get(name, own) for each in others)])


def cluster_of(shard: Shard) -> Cluster:
    return shard.local(OutboxSender).cluster
