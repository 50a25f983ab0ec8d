"""Work that a write leaves for a front, such as showing a new name in each of a member's rooms.

A task is committed with its cause, and stays until a front has finished it. So it is done at
least once, whichever process dies. One that is not due yet waits on the shard, where it costs no
front any memory.
"""

from itertools import islice
from math import inf

import msgspec
from msgspec.structs import replace

from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import HISTORY, WORKING
from cairn.cluster.shard.operations import job, operation, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.storage.engine import prefix_end

PAGE = 256
LEAVE_ROOMS, SPREAD_PROFILE, FOLLOW_JOIN = "leave rooms", "spread profile", "follow join"
CHECK_INVITE, RETRY_HANDSHAKE = "check an invite", "retry a handshake"
MAX_OPTIONAL = 64


class Task(msgspec.Struct, array_like=True, frozen=True):
    kind: str
    subject: str
    """A user's or a room's ID, which picks the shard that keeps the task."""
    details: bytes = b""
    number: int = 0
    """Given when it is added. It rises."""
    failures: int = 0
    error: str = ""
    """Why it last failed."""
    due_ms: int = 0
    """By the shard's clock, while it is scheduled."""
    progress: tuple[int, int] | None = None
    """How many of its parts are done, and how many there are."""


TASKS = Records(113, "account errands", Task, Retention(Keep.QUEUE, "Until done.", (WORKING,)))
SCHEDULED = Records(
    730, "scheduled tasks", Task, Retention(Keep.EXPIRES, "Until done, or for 30 days.", (HISTORY,))
)
"""By kind, due time and number. Other servers' events can cause them, so the budget counts them
with history, and each kind that is scheduled must give up within that time, unless the floor
has a row for each such task."""
DOORBELL = Topic("tasks", bool, lambda shard, _: True)
"""Rings whenever a shard may have tasks."""


def add_task(shard: Shard, task: Task) -> None:
    number = shard.next_position()
    TASKS.put(shard, number, value=replace(task, number=number))
    DOORBELL.publish(shard, key_on_shard(shard.index, shard.host.shard_count), True)


def offer_task(shard: Shard, subject: str, kind: str, details: bytes) -> bool:
    """False if so many of its kind wait that it would crowd the others out."""
    if has_place := _places_for(shard, kind) > 0:
        add_task(shard, Task(kind, subject, details))
    return has_place


def schedule_task(shard: Shard, task: Task, delay_s: float = 0.0) -> None:
    """Add it after the delay, once few enough of its kind wait. It keeps no order with others."""
    due_ms, number = aged_ms(shard) + int(delay_s * 1000), shard.next_position()
    SCHEDULED.put(shard, task.kind, due_ms, number, value=replace(task, due_ms=due_ms))
    wake(shard, start_due_tasks)


@job(1.0)
def start_due_tasks(shard: Shard) -> float:
    start, next_ms = b"", inf
    while rows := SCHEDULED.table.scan(shard, start, None, 1):
        [kind] = parts_of(rows[0][0], str)
        places = _places_for(shard, kind)
        for started, (key, task) in enumerate(SCHEDULED.under(shard, kind)):
            if started >= places or task.due_ms > aged_ms(shard):
                next_ms = min(next_ms, task.due_ms)
                break
            SCHEDULED.table.delete(shard, key_of(kind) + key)
            add_task(shard, replace(task, due_ms=0))
        start = prefix_end(key_of(kind))
        shard.pause()
    return (next_ms - aged_ms(shard)) / 1000


def _places_for(shard: Shard, kind: str) -> int:
    return MAX_OPTIONAL - sum(each.kind == kind for _, each in islice(TASKS.under(shard), 4 * PAGE))


@operation("tasks.unfinished_tasks")
def unfinished_tasks(shard: Shard, index: int) -> list[Task]:
    """A page of those that are due, and a page of those that are scheduled."""
    return [task for rows in (TASKS, SCHEDULED) for _, task in islice(rows.under(shard), PAGE)]


@operation("tasks.pending_tasks")
def pending_tasks(shard: Shard, index: int, after: int) -> list[Task]:
    return [task for _, task in islice(TASKS.under(shard, start=(after + 1,)), PAGE)]


@operation("tasks.finish_task")
def finish_task(shard: Shard, subject: str, number: int) -> bool:
    """False if it was finished before."""
    if TASKS.get(shard, number) is None:
        return False
    TASKS.delete(shard, number)
    return True


@operation("tasks.note_failure")
def note_failure(
    shard: Shard, subject: str, number: int, error: str, delay_s: float | None
) -> None:
    """With a delay, the task is scheduled again, and its front lets go of it."""
    if task := TASKS.get(shard, number):
        failed = replace(task, failures=task.failures + 1, error=error[:200])
        if delay_s is None:
            TASKS.put(shard, number, value=failed)
        else:
            TASKS.delete(shard, number)
            schedule_task(shard, failed, delay_s)


@operation("tasks.note_progress")
def note_progress(shard: Shard, subject: str, number: int, done: int, total: int) -> None:
    """For admins to read. A task that is run again starts from the top."""
    if task := TASKS.get(shard, number):
        TASKS.put(shard, number, value=replace(task, progress=(done, total)))
