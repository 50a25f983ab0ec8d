"""Work that a write leaves for a front, such as showing a new name in each of a member's rooms.

A task is committed with its cause, and stays until a front has finished it. So it is done at
least once, whichever process dies.
"""

from itertools import islice

import msgspec

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.topics import Topic, key_on_shard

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


TASKS = Records(113, "account errands", Task, Retention(Keep.QUEUE, "Until done.", (WORKING,)))
DOORBELL = Topic("tasks", bool, lambda shard, _: True)
"""Rings whenever a shard may have tasks."""


def add_task(shard: Shard, task: Task) -> None:
    number = shard.next_position()
    TASKS.put(shard, number, value=msgspec.structs.replace(task, number=number))
    DOORBELL.publish(shard, key_on_shard(shard.index, shard.host.shard_count), True)


def offer_task(shard: Shard, subject: str, kind: str, details: bytes) -> bool:
    """False if so many of its kind wait that it would crowd the others out."""
    alike = sum(each.kind == kind for _, each in islice(TASKS.under(shard), 4 * PAGE))
    if alike < MAX_OPTIONAL:
        add_task(shard, Task(kind, subject, details))
    return alike < MAX_OPTIONAL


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
def note_failure(shard: Shard, subject: str, number: int, error: str) -> None:
    if task := TASKS.get(shard, number):
        failed = msgspec.structs.replace(task, failures=task.failures + 1, error=error[:200])
        TASKS.put(shard, number, value=failed)
