"""How a state machine declares the work that a shard's owner does.

    @command
    def set_name(shard: Shard, user_id: str, name: str) -> None: ...

    await cluster.call(set_name, "@ada:example.org", "Ada")

The first argument after the shard picks it: a string by its hash, an integer as the shard's
index. Arguments and results cross the wire as MessagePack, typed by their annotations.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from xxhash import xxh3_64_intdigest

from cairn.cluster.shard.shard import Shard
from cairn.net.rpc.connection import UNHURRIED
from cairn.net.rpc.signature import Signature

P = ParamSpec("P")
R = TypeVar("R")

RANDOM_ID_BYTES, SENDER_BYTES = 12, 8
"""Of a command's call ID. If it may be a request's first write, a hash of the sender follows the
random part, and then the name of any upstream connection."""


class Operation(Signature[R], Generic[P, R]):
    def __init__(self, function: Callable[Concatenate[Shard, P], R], is_once: bool) -> None:
        super().__init__(function)
        self.is_once = is_once
        self.binds_request = is_once
        """Once it has run, a request is seen through though its client hangs up."""
        self.is_ordered = is_once
        """A slow link cannot make it land after its sender's newer ones. See `late_calls`."""
        self.stored_name: str | None = None
        OPERATIONS[self.name] = self

    def __call__(self, shard: Shard, /, *args: P.args, **kwargs: P.kwargs) -> R:
        """Run it here, as part of the current operation."""
        result: R = self.function(shard, *args, **kwargs)
        return result


@dataclass(frozen=True, slots=True)
class Job:
    step: Callable[[Shard], None]
    interval_s: float
    follows_writes: bool


OPERATIONS: dict[str, Operation[Any, Any]] = {}
POSTABLE: dict[str, Operation[Any, Any]] = {}
JOBS: list[Job] = []


def operation(function: Callable[Concatenate[Shard, P], R]) -> Operation[P, R]:
    """A read, or a write that is harmless to repeat. After a fault it may run twice."""
    return Operation(function, is_once=False)


def command(function: Callable[Concatenate[Shard, P], R]) -> Operation[P, R]:
    """A write that happens once per call: its reply is stored with it, and a retry gets that.

    What it wrote before a pause may be committed without the reply, and then it runs again.
    """
    return Operation(function, is_once=True)


def postable(stored_name: str) -> Callable[[Operation[P, R]], Operation[P, R]]:
    """Let other shards `post` an operation. Outbox messages hold this name and the arguments on
    disk, so changing either needs a migration. Moving or renaming the function does not."""

    def register(declared: Operation[P, R]) -> Operation[P, R]:
        declared.stored_name = stored_name
        POSTABLE[stored_name] = declared
        return declared

    return register


def unhurried(declared: Operation[P, R]) -> Operation[P, R]:
    """Let the calls of an operation, and its replies, wait briefly to share a frame."""
    UNHURRIED.add(declared.name)
    return declared


def job(
    interval_s: float, follows_writes: bool = False
) -> Callable[[Callable[[Shard], None]], Callable[[Shard], None]]:
    """Run on every shard as an operation: when it opens, and then with this rest between runs.

    One that `follows_writes` rests for some seconds more while nothing is written.
    """

    def register(step: Callable[[Shard], None]) -> Callable[[Shard], None]:
        JOBS.append(Job(step, interval_s, follows_writes))
        return step

    return register


def shard_of(key: str | int, shard_count: int) -> int:
    return key if isinstance(key, int) else xxh3_64_intdigest(key.encode()) % shard_count
