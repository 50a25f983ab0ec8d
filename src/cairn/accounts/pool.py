"""The space that all members' own rows share: key backups, keys, account data and the like.

A member may grow only while they hold less than is left, so the heaviest are refused first and the
sum has a bound. What they hold beyond their share has a smaller bound, and costs no history.

No count is stored. The budget's pass over a shard's rows measures them, and the shard adds what it
lets in. It asks the other shards for their sums before it has let in more than a little.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from math import inf

from msgspec import Struct

from cairn.cluster.budget.reservations import LoanPending
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.budget_classes import FLOOR, ROW_COST
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Table
from cairn.protocol.errors import MatrixError, forbidden
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

IN_FLOOR, LENT = 0.15, 0.07
"""Of the space for data. The shares leave the second unused even when uploads fill theirs."""
SHARED = 0.6
"""Of the same. A member's share is an equal part of it, as of history's room."""
ASSURED, LEAST_ASSURED_BYTES, MOST_ASSURED_BYTES = 1 / 2000, 64 << 10, 1 << 20
"""Of each kind, so that every account stays usable."""
UNREPORTED = 1 / 8
"""Of the pool: the most that all shards together let in before they hear from each other."""
BULK, KEPT_FROM_BULK = "key backups", 1 / 8
"""Clients fill that kind unasked. It leaves so much of the pool to the others, and bars none."""
FRESH_S = 2.0
LEAST_SPACE_BYTES = 20_000_000
"""The pool is never smaller than for this, so that it holds one member's least limit."""

KIND_OF: dict[Table, str] = {}
MEASURERS: list[Callable[[Shard], object]] = []
"""Each brings `Tally` up to date, and may pause."""

ByMember = defaultdict[str, Counter[str]]
"""Bytes of rows, by member and kind."""


class Holdings(Struct, array_like=True, frozen=True):
    """One shard's, before copies and parity."""

    space_bytes: int
    members: int
    total: int
    sizes: list[int]
    """Of those who hold more than the least that is assured."""
    heaviest: dict[str, int]
    packing: float
    """How many bytes one becomes when it is compressed."""


@dataclass(frozen=True, slots=True)
class Pool:
    """In bytes of rows."""

    space: float
    share: float
    total: int
    overdrafts: float

    @classmethod
    def of(cls, space_bytes: int, shards: Sequence[Holdings]) -> "Pool":
        space = max(space_bytes, LEAST_SPACE_BYTES) / ROW_COST
        share = SHARED * space / max(1, sum(each.members for each in shards))
        overdrafts = sum(max(0, size - share) for each in shards for size in each.sizes)
        return cls(space, share, sum(each.total for each in shards), overdrafts)

    def capacity(self) -> int:
        return int((IN_FLOOR + LENT) * self.space)

    def ceiling(self, growth: int = 0, is_bulk: bool = True) -> float:
        """The most that one member may come to hold, once the pool has grown by so much."""
        lendable = max(0, LENT * self.space - self.overdrafts - growth)
        capacity = self.capacity() * (1 - KEPT_FROM_BULK * is_bulk)
        return min(self.share + lendable, capacity - self.total - growth)

    def lent(self) -> int:
        """What lies in the unused shares."""
        beyond = max(self.overdrafts, self.total - IN_FLOOR * self.space)
        return int(min(LENT * self.space, beyond))


class Kind:
    """Tables whose keys begin with a member. The name is shown to them."""

    def __init__(self, name: str, *tables: Table) -> None:
        self.name, self.tables = name, tables
        KIND_OF.update(dict.fromkeys(tables, name))

    def has_room(self, shard: Shard, user_id: str, size: int, overdraft: bool = False) -> bool:
        """If so, they are counted. It never suspends, but may raise `LoanPending`.

        A negative size refunds. An overdraft doubles what is assured.
        """
        if level_of(shard) < 7 or not shard.host.budget_bytes or is_importing(shard):
            return True
        tally = shard.local(Tally)
        held = tally.held[user_id]
        is_assured = size <= 0 or held[self.name] + size <= assured(shard) * (1 + overdraft)
        counted = held.total() - (0 if self.name == BULK else held[BULK])
        if fits := is_assured or tally.fits(counted, size, self.name == BULK):
            tally.add(user_id, self.name, size)
        return fits

    def admit(self, shard: Shard, user_id: str, size: int, overdraft: bool = False) -> None:
        if not self.has_room(shard, user_id, size, overdraft):
            raise self.refusal()

    def refusal(self) -> MatrixError:
        return forbidden(
            f"This server has no space for more of this account's {self.name}. "
            "Delete some, or ask its operator to raise the disk budget"
        )


def assured(shard: Shard) -> int:
    affordable = int(ASSURED * shard.host.budget_bytes / ROW_COST)
    return min(max(affordable, LEAST_ASSURED_BYTES), MOST_ASSURED_BYTES)


class Tally:
    """A shard's last measurement, with all that it has let in since."""

    def __init__(self, shard: Shard) -> None:
        self.held = ByMember(Counter)
        self._shard = shard
        self._members, self._packing = 0, 1.0
        self._unmeasured = ByMember(Counter)
        self._heard: list[Holdings] = []
        self._pool = Pool.of(0, [])
        self._heard_at = self._wanted_at = -inf
        self._let_in = self._reported = self._wanted = self._announced = 0
        self._is_asking = False

    def add(self, user_id: str, kind: str, size: int) -> None:
        held = self.held[user_id]
        held[kind] = max(0, held[kind] + size)
        self._unmeasured[user_id][kind] += size
        self._let_in += max(0, size)
        if size == self._wanted:
            self._wanted = 0

    def fits(self, held: int, size: int, is_bulk: bool) -> bool:
        if self._pool.space != Pool.of(self._shard.host.budget_bytes, []).space:
            self._pool = Pool.of(self._shard.host.budget_bytes, self._heard)
        slack = UNREPORTED * self._pool.capacity() / self._shard.host.shard_count
        growth = self._let_in - self._reported
        fits = held + size <= self._pool.ceiling(growth, is_bulk)
        is_fresh = monotonic_s() < self._heard_at + FRESH_S
        if is_fresh and (not fits or (size <= self._announced and growth <= slack)):
            return fits
        if not (fits and self._heard and growth + size <= slack / 2) and not self._is_asking:
            self._is_asking = True
            self._shard.tasks.spawn(self._ask())
        if fits and growth + size <= slack:
            return True
        if fits:
            self._wanted, self._wanted_at = max(size, self._waiting()), monotonic_s()
        raise LoanPending(FLOOR)

    def _waiting(self) -> int:
        """The largest write that waits to hear from the other shards."""
        return self._wanted if monotonic_s() < self._wanted_at + FRESH_S else 0

    def begin_measuring(self) -> None:
        self._unmeasured.clear()

    def end_measuring(self, held: ByMember, members: int, packing: float) -> None:
        """The pass may have missed what came meanwhile."""
        for user_id, growth in self._unmeasured.items():
            held[user_id] += +growth
        self.held, self._members, self._packing = held, members, packing

    def holdings(self, named: int, with_wanted: bool = False) -> Holdings:
        sizes = Counter({user_id: held.total() for user_id, held in self.held.items()})
        return Holdings(
            space_bytes=self._shard.host.budget_bytes,
            members=self._members,
            total=sizes.total() + self._waiting() * with_wanted,
            sizes=[size for size in sizes.values() if size > LEAST_ASSURED_BYTES],
            heaviest=dict(sizes.most_common(named)),
            packing=self._packing,
        )

    async def _ask(self) -> None:
        shard, let_in, waiting = self._shard, self._let_in, self._waiting()
        try:
            with suppress(Unavailable, MatrixError):
                cluster = shard.local(OutboxSender).cluster
                self._heard = await cluster.call_all(members_holdings, 0, shard.index)
                self._pool = Pool.of(shard.host.budget_bytes, self._heard)
                self._reported, self._announced, self._heard_at = let_in, waiting, monotonic_s()
        finally:
            self._is_asking = False


@operation("accounts.members_holdings")
def members_holdings(shard: Shard, index: int, named: int, asker: int | None) -> Holdings:
    """Another shard is also told of a write that waits here, or both might take the same space."""
    with shard.in_background():
        for measure in MEASURERS:
            measure(shard)
    return shard.local(Tally).holdings(named, with_wanted=asker not in (None, index))
