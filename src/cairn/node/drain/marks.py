"""The log's list of drained nodes, and the rule for adding one to it.

Every worker and front reads the list in its view, and moves its own work. A mark names the run of
the node that it was made for, so it ends when the node next starts.
"""

import secrets
from collections.abc import Mapping

from cairn.cluster.deployment.health import Health
from cairn.cluster.directory import DRAINED_KEY, encode, parse_drained
from cairn.storage.log import Change, Log, read_key

SMALL_CLUSTERS = (3, 4)
"""These can lose only one node, so they could never be drained if one more had to be spare."""


def new_mark(run_id: str) -> str:
    return f"{run_id}/{secrets.token_hex(4)}"


def is_mark_of(mark: str | None, run_id: str) -> bool:
    return mark is not None and mark.startswith(f"{run_id}/")


async def read_marks(log: Log) -> dict[str, str]:
    return parse_drained(await read_key(log, DRAINED_KEY))


async def set_mark(log: Log, marks: Mapping[str, str], node: str, mark: str | None) -> None:
    """Does nothing unless the log still has `marks`, so two drains cannot both pass the rule."""
    stored = await read_key(log, DRAINED_KEY)
    if parse_drained(stored) == marks:
        changed = {name: each for name, each in {**marks, node: mark}.items() if each}
        await log.commit([Change([(DRAINED_KEY, stored)], [(DRAINED_KEY, encode(changed))])])


async def remove_mark(log: Log, node: str, unless_of_run: str = "") -> None:
    while node in (marks := await read_marks(log)) and not is_mark_of(marks[node], unless_of_run):
        await set_mark(log, marks, node, None)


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
