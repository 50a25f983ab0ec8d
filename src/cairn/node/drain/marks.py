"""The log's list of drained nodes.

Every worker and front reads the list in its view, and moves its own work. A mark names the run of
the node that it was made for, so it ends when the node next starts.
"""

import secrets
from collections.abc import Mapping

from cairn.cluster.directory import DRAINED_KEY, encode, parse_drained
from cairn.storage.log import Change, Log, read_key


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
