"""Whether the cluster can do without a node."""

from cairn.cluster.deployment.health import Health
from cairn.node.drain.marks import is_mark_of

SMALL_CLUSTERS = (3, 4)
"""These can lose only one node, so they could never be drained if one more had to be spare."""


def others_drained(health: Health, name: str) -> list[str]:
    """The storage nodes that are up, but may be stopped at any moment."""
    marks = health.view.drained if health.view else {}
    others = (node.name for node in health.roster.storage() if node.name != name)
    return [
        other
        for other in others
        if (report := health.reports[other])
        and (report.drain_state or is_mark_of(marks.get(other), report.run_id))
    ]


def can_be_spared(health: Health, name: str) -> bool:
    nodes = [node.name for node in health.roster.storage()]
    spare_afterwards = health.spare_nodes() - len(others_drained(health, name)) - 1
    return name not in nodes or spare_afterwards >= (0 if len(nodes) in SMALL_CLUSTERS else 1)
