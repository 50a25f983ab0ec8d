"""What a node's supervisor says about itself, and asking them all."""

import asyncio
from typing import Any, ParamSpec, Protocol, TypeVar

import msgspec
from humanfriendly import format_timespan

from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import decode
from cairn.cluster.levels import FIRST_FORMAT_WITH_LEVELS
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import Remote, remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Log, read_key

P = ParamSpec("P")
R = TypeVar("R")

REPORT_TIMEOUT_S = 1.5
SET_ASIDE = "set-aside"
"""A part of a node's disk that only the operator can free. It slows writes, and causes no cut."""
DISKS_KEY = b"b/disks"
"""Each node's parts as the governor last recorded them, for when that node is down."""

ABSENCES_KEY = b"n/absences"

Disks = dict[str, dict[str, int]]


class Absences(msgspec.Struct, frozen=True):
    seconds: dict[str, float] = {}
    """How long the cluster has run without each storage node that is down."""
    obstacle: str = ""
    """Why they are not evicted, though that is due."""
    written_off: list[str] = []
    """Those whose disks no longer count in the budget, as sends would have stopped."""
    parity_cost: float = 0.0
    """What a byte in the vault is charged while they are down, if the usual cost is too little."""
    cut_after_s: float = 0.0
    """The absence from which history may be cut. Zero until that is worth a warning."""

    def warning_of_cuts(self) -> str:
        return (
            f"After {format_timespan(self.cut_after_s)} without {', '.join(self.seconds)}, old "
            "messages may be dropped for good, if nothing else keeps sends going. To keep them, "
            "start or replace what is down, or raise the budget."
        )


class NodeReport(msgspec.Struct, frozen=True):
    pid: int
    run_id: str
    """New at every start."""
    directory: str
    disk: dict[str, int]
    """Allocated bytes, by part: log, engines, vault, process-logs and other."""
    free_bytes: int
    is_voting: bool
    log_state: str
    """What the node's member of the log is doing or waiting for, in words."""
    shard_workers: list[str]
    fronts: list[str]
    is_serving: bool
    """Every one of its workers has started."""
    is_link_slow: bool = False
    set_aside: list[str] = []
    """Where it keeps what it held when it came back from being declared lost."""
    voter_count: int = 0
    """The log's, as this node lately saw it. A node that has left keeps its seat for a moment."""
    scrub_age_ms: int = 0
    """How long damage to its fragments may have gone unseen."""
    drain_state: str = ""
    """Empty, or else `draining` or `drained`."""
    is_ledger_down: bool = False
    release: str = ""
    newest_level: int = FIRST_FORMAT_WITH_LEVELS
    disk_failure: str = ""
    """Why `disk` leaves something out."""


class Reporter(Protocol):
    async def report(self) -> NodeReport: ...


@remote("cluster.node_report")
async def node_report(reporter: Reporter) -> NodeReport:
    return await reporter.report()


async def gather_reports(access: Access) -> dict[str, NodeReport | None]:
    """A report from each node of the roster, or None if it did not answer."""
    return await ask_every_node(access, node_report)


async def recorded_disks(log: Log) -> Disks:
    stored = await read_key(log, DISKS_KEY)
    return decode(stored, type=Disks) if stored else {}


async def read_absences(log: Log) -> Absences:
    stored = await read_key(log, ABSENCES_KEY)
    return decode(stored, type=Absences) if stored else Absences()


async def ask_every_node(
    access: Access, function: Remote[Any, P, R], /, *args: P.args, **kwargs: P.kwargs
) -> dict[str, R | None]:
    async def ask(node: NodeEntry) -> R | None:
        try:
            async with asyncio.timeout(REPORT_TIMEOUT_S):
                return await access.dialer.call(access.address_of(node), function, *args, **kwargs)
        except (Unavailable, MatrixError, TimeoutError):
            return None

    nodes = access.charter.roster.nodes
    reports = await asyncio.gather(*map(ask, nodes))
    return {node.name: report for node, report in zip(nodes, reports, strict=True)}
