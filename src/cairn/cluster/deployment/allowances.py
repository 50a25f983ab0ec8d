"""How much of the disk budget a node's fixed overhead may take."""

from dataclasses import dataclass

import humanfriendly

from cairn.cluster.deployment.home import Charter, SetupError

MIN_EMBEDDED_BUDGET_BYTES = 20_000_000
MIN_ETCD_NODE_BUDGET_BYTES = 400_000_000
ETCD_RESERVE_BYTES, EMBEDDED_RESERVE_BYTES = 300_000_000, 4_000_000
"""etcd's write-ahead log takes three files of 64 MB, a size that cannot be set. In a flood its
database takes up to 107 MB more, and all members peak together."""
MIN_SNAPSHOT_ENTRIES, MAX_SNAPSHOT_ENTRIES = 50, 1000


@dataclass(frozen=True, slots=True)
class Allowances:
    """In bytes, for each node."""

    log: int
    engines: int
    process_logs: int


def allowances(charter: Charter) -> Allowances:
    share = _node_share(charter)
    least_log = 64 << 20 if charter.has_etcd else 4 << 20
    return Allowances(
        log=min(max(share // 8, least_log), 4 << 30),
        engines=(share - _least_reserve(charter)) // 4,
        process_logs=min(max(share // 200, 128 << 10), 64 << 20),
    )


def snapshot_entries(charter: Charter) -> int:
    """Commits between etcd's snapshots. A write-ahead file can be deleted only behind one.

    At the least budget they fit in one file, even at a megabyte each. A snapshot holds up
    commits for a flush, so with more room they are further apart.
    """
    affordable = (_node_share(charter) - MIN_ETCD_NODE_BUDGET_BYTES) // 2_000_000
    return min(MIN_SNAPSHOT_ENTRIES + max(0, affordable), MAX_SNAPSHOT_ENTRIES)


def least_log_reserve(charter: Charter) -> int:
    """For all storage nodes together. Buffers are sized from the rest of the budget."""
    return len(charter.roster.storage()) * _least_reserve(charter)


def log_reserve(charter: Charter, present_bytes: int) -> int:
    """What to set aside for one node's log, which swells and shrinks with the rate of writes."""
    least = _least_reserve(charter)
    return max(least, allowances(charter).log // 4, present_bytes + least // 16)


def _node_share(charter: Charter) -> int:
    return charter.budget_bytes // len(charter.roster.storage())


def _least_reserve(charter: Charter) -> int:
    return ETCD_RESERVE_BYTES if charter.has_etcd else EMBEDDED_RESERVE_BYTES


def least_node_budget(has_etcd: bool) -> int:
    return MIN_ETCD_NODE_BUDGET_BYTES if has_etcd else MIN_EMBEDDED_BUDGET_BYTES


def check_budget(budget_bytes: int, storage_nodes: int, has_etcd: bool) -> None:
    each = least_node_budget(has_etcd)
    if budget_bytes < each * storage_nodes:
        size = humanfriendly.format_size
        raise SetupError(
            f"A budget of {size(budget_bytes)} is too small: each storage node needs "
            f"{size(each)}, so give at least {size(each * storage_nodes)}."
        )
