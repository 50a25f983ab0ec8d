"""Believing what etcd says only once two members have said it.

etcd's database has no checksums, and each member answers from its own. So one flipped bit is a
wrong answer, on which a shard could be recovered or a blob deleted. Two members cannot both be
damaged alike by chance, so any two that agree are right.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

T = TypeVar("T")

NOW = 0
"""In place of a revision, for a linearizable read of the latest."""
LEAST_PATIENCE_S = 0.1
"""With a member that has not answered, before the next is asked as well."""


@dataclass(frozen=True, slots=True)
class Reading(Generic[T]):
    member: str
    revision: int
    rows: T


Ask = Callable[[str, int], Awaitable[Reading[T]]]
"""Takes a member and a revision, and raises `Unavailable` if there is no answer."""


@dataclass(slots=True)
class Poll(Generic[T]):
    agreeing: list[Reading[T]] = field(default_factory=list)
    """Two readings, or none. The first is the one to use."""
    others: list[Reading[T]] = field(default_factory=list)
    """Those that differ from all the rest at the same revision."""


async def corroborate(
    ask: Ask[T],
    first: str,
    witnesses: Sequence[str],
    is_same: Callable[[T, T], bool],
    *,
    is_audit: bool = False,
) -> Poll[T]:
    """Read on `first` and on the first witness to answer, and then on more if they differ.

    Usually a write came between the two, so the rest are asked about one revision. That is the
    later one, since a damaged member skips writes whose guards it misjudges, and so miscounts. An
    audit need not be current, and takes the earlier, which every member has reached.
    """
    began = monotonic_s()
    async with aclosing(_Witnesses(ask, witnesses, NOW)) as asked:
        one = await ask(first, NOW)
        patience_s = max(LEAST_PATIENCE_S, monotonic_s() - began)
        other = await asked.next(patience_s)
    if other is None:
        return Poll([], [one])
    if is_same(one.rows, other.rows):
        return Poll([one, other])
    kept, again = sorted((one, other), key=lambda each: each.revision, reverse=not is_audit)
    rest = [again.member, *(each for each in witnesses if each != other.member)]
    heard = [kept]
    async with aclosing(_Witnesses(ask, rest, kept.revision)) as asked:
        while reading := await asked.next(patience_s):
            for earlier in heard:
                if is_same(earlier.rows, reading.rows):
                    return Poll([earlier, reading], [each for each in heard if each is not earlier])
            heard.append(reading)
    return Poll([], heard)


async def find_witness(
    ask: Ask[T], witnesses: Sequence[str], revision: int, agrees: Callable[[T], bool]
) -> str | None:
    """The first member to bear out what another has said of that revision."""
    async with aclosing(_Witnesses(ask, witnesses, revision)) as asked:
        while reading := await asked.next(LEAST_PATIENCE_S):
            if agrees(reading.rows):
                return reading.member
    return None


class _Witnesses(Generic[T]):
    """Asks one member at once, and one more whenever those that were asked fail or are slow."""

    def __init__(self, ask: Ask[T], members: Sequence[str], revision: int) -> None:
        self._calls = (asyncio.create_task(self._try(ask, each, revision)) for each in members)
        self._open: set[asyncio.Task[Reading[T] | None]] = set()
        self._ask_another()

    async def next(self, patience_s: float) -> Reading[T] | None:
        """None once every member has answered or failed."""
        while self._open or self._ask_another():
            done, _ = await asyncio.wait(
                self._open, timeout=patience_s, return_when=asyncio.FIRST_COMPLETED
            )
            for call in done:
                self._open.remove(call)
                if reading := call.result():
                    return reading
            self._ask_another()
        return None

    async def aclose(self) -> None:
        for call in self._open:
            call.cancel()

    def _ask_another(self) -> bool:
        if call := next(self._calls, None):
            self._open.add(call)
        return call is not None

    @staticmethod
    async def _try(ask: Ask[T], member: str, revision: int) -> Reading[T] | None:
        try:
            return await ask(member, revision)
        except Unavailable:
            return None
