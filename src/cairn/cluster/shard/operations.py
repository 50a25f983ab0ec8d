"""How a state machine declares the work that a shard's owner does.

    @command("accounts.set_name")
    def set_name(shard: Shard, user_id: str, name: str) -> None: ...

    await cluster.call(set_name, "@ada:example.org", "Ada")

The first argument after the shard picks it: a string by its hash, an integer as the shard's
index. Arguments and results cross the wire as MessagePack, typed by their annotations.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from xxhash import xxh3_64_intdigest

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Table
from cairn.cluster.shard.timetable import QUIET_REST_S, Timetable
from cairn.net.rpc.connection import UNHURRIED
from cairn.net.rpc.signature import Signature

P = ParamSpec("P")
R = TypeVar("R")
JobStep = Callable[[Shard], float | None]
J = TypeVar("J", bound=JobStep)

RANDOM_ID_BYTES, SENDER_BYTES = 12, 8
"""Of a command's call ID. If its client's leaving withdraws it, a hash of the sender follows the
random part, and then the name of any upstream connection. Nothing reads the sender now."""
_WHOLE = Subject()


class Operation(Signature[R], Generic[P, R]):
    def __init__(
        self,
        name: str,
        function: Callable[Concatenate[Shard, P], R],
        *,
        is_once: bool,
        is_postable: bool,
        binds_request: bool,
        is_ordered: bool,
        subject: Subject | None,
    ) -> None:
        super().__init__(name, function)
        self.is_once = is_once
        self.is_postable = is_postable
        self.binds_request = binds_request
        self.is_ordered = is_ordered
        self.subject = subject
        OPERATIONS[name] = self

    def __call__(self, shard: Shard, /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Run it here, as part of the current operation."""
        result: R = self.function(shard, *args, **kwargs)
        return result


@dataclass(frozen=True, slots=True)
class Job:
    step: JobStep
    interval_s: float
    follows_writes: bool
    queue: Table | None
    quiet_rest_s: float = QUIET_REST_S

    def start(self, shard: Shard) -> None:
        timetable = shard.local(Timetable)
        is_wanted = timetable.has_new_writes() if self.follows_writes else None
        run = partial(shard.run, partial(self._run, shard))
        timetable.add(run, self.interval_s, is_wanted, self.step, self.quiet_rest_s)

    def _run(self, shard: Shard) -> float | None:
        sleep_s = self.step(shard)
        return inf if self.queue and self.queue.wake_on_first_row(shard, self.step) else sleep_s


OPERATIONS: dict[str, Operation[Any, Any]] = {}
JOBS: list[Job] = []


def operation(
    name: str,
    *,
    is_postable: bool = False,
    binds_request: bool = False,
    is_ordered: bool = False,
    subject: Subject = _WHOLE,
) -> Callable[[Callable[Concatenate[Shard, P], R]], Operation[P, R]]:
    """A read, or a write that is harmless to repeat. After a fault it may run twice.

    `is_postable`: other shards may `post` it. Their messages hold its name and arguments on disk.
    `binds_request`: once it has run, the request is finished even if its client hangs up. For a
    write that more writes of the same request may follow. Not for bookkeeping ahead of the write
    that was asked for, such as charging an allowance: that write could then run late.
    `is_ordered`: it cannot land late, after a newer write of its `subject` (`late_calls`). For
    a write that replaces a value, but is too frequent to store a reply for each, as a command does.
    """
    return lambda function: Operation(
        name,
        function,
        is_once=False,
        is_postable=is_postable,
        binds_request=binds_request,
        is_ordered=is_ordered,
        subject=subject if is_ordered else None,
    )


def command(
    name: str, *, is_postable: bool = False, subject: Subject | None = _WHOLE
) -> Callable[[Callable[Concatenate[Shard, P], R]], Operation[P, R]]:
    """A write that happens once per call: its reply is stored with it, and a retry gets that.

    What it wrote before a pause may be committed without the reply, and then it runs again.
    One that can undo no other, as it only adds, has None for its `subject`.
    """
    return lambda function: Operation(
        name,
        function,
        is_once=True,
        is_postable=is_postable,
        binds_request=True,
        is_ordered=True,
        subject=subject,
    )


def unhurried(declared: Operation[P, R]) -> Operation[P, R]:
    """Let the calls of an operation, and its replies, wait briefly to share a frame."""
    UNHURRIED.add(declared.name)
    return declared


def job(
    interval_s: float,
    follows_writes: bool = False,
    queue: Table | None = None,
    quiet_rest_s: float = QUIET_REST_S,
) -> Callable[[J], J]:
    """Run on every shard as an operation: when it opens, and then with this rest between runs.

    A job sleeps while its `queue` is empty. It may also return the seconds for which nothing is
    due, up to infinity. Whatever makes work due sooner must then call `wake`.
    One that `follows_writes` rests for `quiet_rest_s` more while nothing is written.
    """

    def register(step: J) -> J:
        JOBS.append(Job(step, interval_s, follows_writes, queue, quiet_rest_s))
        return step

    return register


def wake(shard: Shard, step: JobStep) -> None:
    """Have a job run within its interval, even if it has said that nothing is due."""
    shard.local(Timetable).wake(step)


def shard_of(key: str | int, shard_count: int) -> int:
    return key if isinstance(key, int) else xxh3_64_intdigest(key.encode()) % shard_count
