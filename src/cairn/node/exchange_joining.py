"""How a node's processes find its exchange, and how exchanges name nodes."""

import hashlib

from cairn.cluster.deployment.home import Charter
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.exchange_line import Line
from cairn.net.rpc.exchange_pace import Wish

EXCHANGE_VERSION = 1
"""Nodes of different versions do not know each other's numbers, so their frames go direct."""


def node_number(charter: Charter, node: NodeEntry) -> int:
    """It differs between clusters, and changes if the node gets another address."""
    named = f"{EXCHANGE_VERSION} {charter.cluster_id} {node.name} {node.exchange_address}"
    return int.from_bytes(hashlib.sha256(named.encode()).digest()[:8])


def exchange_socket(neighbour: str) -> str:
    """`neighbour` is the address of any of the node's Unix sockets."""
    return neighbour.removeprefix("unix:").rpartition("/")[0] + "/exchange"


def join_exchange(charter: Charter, name: str, neighbour: str, tick_ms: int | None) -> None:
    """Only a node with a ledger has one. `tick_ms` is the setting `processes.exchange_tick_ms`."""
    if charter.has_etcd and (node := charter.roster.find(name)) and node.is_storage:
        wish = Wish(None if tick_ms is None else tick_ms / 1000)
        Line(node_number(charter, node), wish).join(exchange_socket(neighbour))
