"""Keeps a write whose client has hung up from undoing a newer one, whoever sent either.

Its withdrawal may be far behind it in a slow link. But the newer write then came by another
connection. So when the writes of a subject change connection, that front is first made to answer,
which it does behind any withdrawal. Only writes that may conflict with it wait meanwhile.
A front that has the request from the other cluster of a move first asks there in turn.

A request that has begun to write goes on. If a step that replaces a value is withdrawn, it is sent
again with the `MOMENT` at which the request arrived, and runs unless that value was written since.
"""

import os
import struct
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from math import inf
from operator import attrgetter
from typing import Any, Protocol
from weakref import ref

from xxhash import xxh3_64_digest

from cairn.cluster.shard.operations import SENDER_BYTES, Operation, job, operation
from cairn.cluster.shard.shard import Shard
from cairn.net.rpc.connection import Connection, pack
from cairn.net.rpc.peers import CONNECTION_FENCE
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import elapsed_s

MOMENT = struct.Struct(">4sd")
"""A tenure of a shard, and a time on its owner's clock. Its size tells it from a sender."""
OTHER_TENURE = "COOP.KETTLEWORTH.NEW_OWNER"
MAX_REMEMBERED = 25_000
"""By a process, in about 8 MiB."""

Route = tuple[ref[Connection], bytes] | None


class Dates(Protocol):
    """What the shard itself stores of recent writes, for its next owner."""

    def note_write(self, digest: bytes) -> None: ...
    def is_written_within(self, digest: bytes, seconds: float) -> bool: ...


class _Writes:
    """When each subject was last written, even to no effect, and by which way the call came."""

    def __init__(self) -> None:
        self._last: OrderedDict[int, tuple[float, Route]] = OrderedDict()
        self.forgotten_s = -inf

    def last(self, subject: int) -> tuple[float, Route]:
        return self._last.get(subject) or (self.forgotten_s, None)

    def is_written_since(self, subject: int, since_s: float) -> bool:
        return subject in self._last and self._last[subject][0] >= since_s

    def note(self, subject: int, route: Route) -> None:
        self._last[subject] = elapsed_s(), route
        self._last.move_to_end(subject)
        if len(self._last) > MAX_REMEMBERED:
            _, (self.forgotten_s, _) = self._last.popitem(last=False)


_writes = _Writes()


class _Tenure:
    def __init__(self, shard: Shard) -> None:
        self.name, self.began_s = os.urandom(4), elapsed_s()


@job(3600.0)
def begin_tenure(shard: Shard) -> float:
    shard.local(_Tenure)
    return inf


@operation("cluster.read_clock")
def read_clock(shard: Shard, index: int) -> tuple[bytes, float]:
    return shard.local(_Tenure).name, elapsed_s()


@contextmanager
def in_order(
    shard: Shard, called: Operation[Any, Any], args: tuple[Any, ...], origin: bytes, dates: Dates
) -> Iterator[None]:
    """Enter it before any write. It raises if the call turns out to be withdrawn or overtaken.

    `origin` is a `MOMENT`, or a sender and any upstream connection if the call can be withdrawn.
    """
    if (subject := called.subject) is None:
        yield
        return
    tenure, caller = shard.local(_Tenure), shard.call.caller
    which = [attrgetter(name)(args) for name in subject.of]
    digest = xxh3_64_digest(repr((args[0], subject.value, which)).encode())
    value = hash((tenure.name, digest))
    scope = value if subject.is_apart else hash((tenure.name, args[0], ""))
    route: Route = None
    with shard.lock((CONNECTION_FENCE, scope)) if origin else nullcontext():
        if len(origin) == MOMENT.size:
            name, arrived_s = MOMENT.unpack(origin)
            if name != tenure.name:
                raise MatrixError(409, OTHER_TENURE, "The shard has a new owner")
            is_inherited = max(tenure.began_s, _writes.forgotten_s) >= arrived_s
            if _writes.is_written_since(value, arrived_s) or (
                is_inherited and dates.is_written_within(digest, elapsed_s() - arrived_s)
            ):
                raise MatrixError(409, "M_UNKNOWN", "A newer request has overtaken this one")
        elif origin and caller is not None:
            route = ref(caller), origin[SENDER_BYTES:]
            _hear_withdrawals(shard, caller, route[1], *_writes.last(scope))

        def note() -> None:
            for each in {scope, value}:
                _writes.note(each, route)
            if subject.value and called.is_once:
                dates.note_write(digest)

        try:
            yield
        except MatrixError:
            note()
            raise
        note()


def _hear_withdrawals(
    shard: Shard, caller: Connection, upstream: bytes, written_s: float, written_by: Route
) -> None:
    heard_s = -inf if upstream else caller.notes.get(CONNECTION_FENCE, -inf)
    if written_by != (ref(caller), upstream) and written_s > heard_s:
        asked_s = elapsed_s()
        shard.wait(caller.call(CONNECTION_FENCE, pack(upstream)))
        caller.notes[CONNECTION_FENCE] = max(asked_s, caller.notes.get(CONNECTION_FENCE, -inf))
