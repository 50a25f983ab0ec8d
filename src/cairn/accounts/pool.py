"""The space that all members' own rows share: key backups, keys, account data and the like.

A member may grow only while they hold less than is left, so the heaviest are refused first and the
sum has a bound. What they hold beyond their share has a smaller bound, and costs no history.
Key backups cannot be made again, so they may also take room that history leaves unused.

Sizes are bytes on disk divided by `ROW_COST`. A new row counts for its length until it is measured.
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
ASSURED_IN_FULL, ALL_ASSURED = 0.15, 0.3
"""Of the space. Once what members are assured of fills the first, they share what is left of the
second. So no number of accounts takes more."""
BESIDE_POOL = ALL_ASSURED - IN_FLOOR - LENT
"""Of the space: what is left to assure members of, whatever the pool and key backups have taken."""
DESPITE_HISTORY = 1 / 3
"""Of what would be left with no history. So history that grows never ends the assurance."""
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
    bulk: int
    assured: int
    """The part of the other kinds that lies within what each member is assured of."""
    assured_bulk: int
    """The same of key backups. They use up no other kind's assurance."""
    unused: float | None
    """The part of the space that history leaves to the pool, if the governor has said."""
    lendable: float
    """The same if there were no history."""


@dataclass(frozen=True, slots=True)
class Pool:
    space: float
    share: float
    total: int
    bulk: int
    overdrafts: float
    members: int
    assured: int
    assured_bulk: int
    unused: float
    lendable: float

    @classmethod
    def of(cls, space_bytes: int, shards: Sequence[Holdings]) -> "Pool":
        space = max(space_bytes, LEAST_SPACE_BYTES) / ROW_COST
        members = max(1, sum(each.members for each in shards))
        share = SHARED * space / members
        return cls(
            space=space,
            share=share,
            total=sum(each.total for each in shards),
            bulk=sum(each.bulk for each in shards),
            overdrafts=sum(max(0, size - share) for each in shards for size in each.sizes),
            members=members,
            assured=sum(each.assured for each in shards),
            assured_bulk=sum(each.assured_bulk for each in shards),
            unused=min((each.unused for each in shards if each.unused is not None), default=0),
            lendable=min((each.lendable for each in shards), default=1),
        )

    def capacity(self, is_bulk: bool = False) -> int:
        return int((max(IN_FLOOR, self.unused * is_bulk) + LENT) * self.space)

    def ceiling(self, growth: int = 0, is_bulk: bool = True) -> float:
        """The most that one member may come to hold, once the pool has grown by so much."""
        overdraft = max(0, LENT * self.space - self.overdrafts - growth)
        if is_bulk:
            left = self.capacity(is_bulk) * (1 - KEPT_FROM_BULK) - self.total
        else:
            left = self.capacity() - self.total + self.borrowed()
        return min(self.share + overdraft, left - growth)

    def borrowed(self) -> float:
        """What key backups hold beyond their part of the pool. Their owners' history pays."""
        return max(0, self.bulk - self.capacity() * (1 - KEPT_FROM_BULK))

    def assurance(self, growth: int = 0, is_bulk: bool = False) -> float:
        """The most that is assured of one kind, once the pool has grown by so much."""
        taken = self.assured + self.assured_bulk * is_bulk + growth
        reserve, total = BESIDE_POOL * self.space, self.total + growth
        left = max(self._assured_up_to(is_bulk) - total, reserve - taken)
        if taken < ASSURED_IN_FULL * self.space and left > reserve / 2:
            return inf
        least = DESPITE_HISTORY * (self._assured_up_to(is_bulk=True) - total)
        return min(ALL_ASSURED * self.space - taken, max(left, least)) / self.members

    def _assured_up_to(self, is_bulk: bool) -> float:
        """For all kinds together, or the assurance would come on top of all that is lent."""
        if is_bulk:
            most = (self.lendable + LENT) * (1 - KEPT_FROM_BULK / 2) * self.space
            return max(ALL_ASSURED * self.space, most)
        beside = max(self.capacity(), self.bulk) + BESIDE_POOL * self.space
        return max(beside, self.capacity(is_bulk=True))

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
        if not shard.host.budget_bytes or is_importing(shard):
            return True
        tally = shard.local(Tally)
        held, is_bulk = tally.held[user_id], self.name == BULK
        is_assured = size <= 0 or tally.assures(held[self.name], size, overdraft, is_bulk)
        counted = held.total() - (0 if is_bulk else held[BULK])
        if fits := is_assured or tally.fits(counted, size, is_bulk):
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
        self.unused: float | None = None
        self.lendable = 1.0
        self._shard = shard
        self._members = 0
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

    def assures(self, held: int, size: int, overdraft: bool, is_bulk: bool) -> bool:
        """It waits for no other shard, and so supposes that each has let in as much as this."""
        growth, slack = self._unreported()
        if growth + size > slack / 2:
            self._begin_asking()
        left = self._pool.assurance((growth + size) * self._shard.host.shard_count, is_bulk)
        return held + size <= min(assured(self._shard) * (1 + overdraft), left)

    def fits(self, held: int, size: int, is_bulk: bool) -> bool:
        growth, slack = self._unreported()
        fits = held + size <= self._pool.ceiling(growth, is_bulk)
        is_fresh = monotonic_s() < self._heard_at + FRESH_S
        # After much growth the assurance was only a guess, which is no ground for a refusal.
        is_refused = held + size > self._pool.ceiling(0, is_bulk) and growth <= slack / 2
        if is_fresh and (is_refused or (fits and size <= self._announced and growth <= slack)):
            return fits
        if not (fits and self._heard and growth + size <= slack / 2):
            self._begin_asking()
        if fits and growth + size <= slack:
            return True
        if fits:
            self._wanted, self._wanted_at = max(size, self._waiting()), monotonic_s()
        raise LoanPending(FLOOR)

    def _unreported(self) -> tuple[int, float]:
        """What the shard has let in since it last heard from the others, and the most it may."""
        host = self._shard.host
        if self._pool.space != Pool.of(host.budget_bytes, []).space:
            self._pool = Pool.of(host.budget_bytes, self._heard)
        return self._let_in - self._reported, UNREPORTED * self._pool.capacity() / host.shard_count

    def _begin_asking(self) -> None:
        if not self._is_asking:
            self._is_asking = True
            self._shard.tasks.spawn(self._ask())

    def _waiting(self) -> int:
        """The largest write that waits to hear from the other shards."""
        return self._wanted if monotonic_s() < self._wanted_at + FRESH_S else 0

    def begin_measuring(self) -> None:
        self._unmeasured.clear()

    def end_measuring(self, held: ByMember, members: int) -> None:
        """The pass may have missed what came meanwhile."""
        for user_id, growth in self._unmeasured.items():
            held[user_id] += +growth
        self.held, self._members = held, members

    def holdings(self, named: int, with_wanted: bool = False) -> Holdings:
        sizes = Counter({user_id: held.total() for user_id, held in self.held.items()})
        most = assured(self._shard)
        others = (
            size for held in self.held.values() for kind, size in held.items() if kind != BULK
        )
        return Holdings(
            space_bytes=self._shard.host.budget_bytes,
            members=self._members,
            total=sizes.total() + self._waiting() * with_wanted,
            sizes=[size for size in sizes.values() if size > LEAST_ASSURED_BYTES],
            heaviest=dict(sizes.most_common(named)),
            bulk=sum(held[BULK] for held in self.held.values()),
            assured=sum(min(size, most) for size in others),
            assured_bulk=sum(min(held[BULK], most) for held in self.held.values()),
            unused=self.unused,
            lendable=self.lendable,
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


@operation("accounts.note_unused_room")
def note_unused_room(shard: Shard, index: int, unused: float, lendable: float = 1.0) -> None:
    """No flood of members' rows changes these, so it does no harm that they come late."""
    tally = shard.local(Tally)
    tally.unused, tally.lendable = unused, lendable
