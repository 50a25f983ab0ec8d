"""Reserving bytes against a class and an owner, on the shard that is about to write them.

    reserve(shard, STRANGERS, origin, len(row))   # before the write; may raise a 429
    release(shard, STRANGERS, origin, len(row))   # with the delete

A reservation is a row, so it is committed, restored and moved with what it pays for. Only
`make_room` suspends. A shard may hold its even part of a class, and what it has borrowed
(see `lending`). It borrows ahead of need, and gives back what it no longer uses.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field

from cairn.cluster.budget.lending import LENDER, capacity, common_part, set_loans
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.budget_classes import SCRATCH, BudgetClass, shared_classes
from cairn.cluster.shard.lifetimes import expires
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import (
    Keep,
    Retention,
    Table,
    key_of,
    key_of_texts,
    parts_of,
)
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable

RETRY_MS = 5000
LOAN_PATIENCE_S = 2.0
REVIEW_INTERVAL_S = 5.0
ASK_AGAIN_S = 1.0
"""After the lender had too little. A flood of refusals must not become a flood of calls."""
AWAITED_S = 30.0
SPARE_SHARE = 1 / 16
"""The most of a class that a shard borrows ahead of need."""
UNCROWDED_SHARE = 1 / 32

HELD = Table(157, "reserved bytes", Retention(Keep.FLOOR, "A row for each owner that holds any."))

Deleter = Callable[[Shard, str, int], None]
DELETERS: dict[BudgetClass, list[Deleter]] = {}


class LoanPending(Unavailable, MatrixError):
    """The lender has not answered, as in a failover. That is no reason to drop or delete anything.

    A call that fails so is repeated. As a refusal, it leaves the shard's earlier writes standing.
    """

    def __init__(self, budget_class: BudgetClass) -> None:
        later = retry_later(f"Space for {budget_class.name} cannot be borrowed yet", RETRY_MS)
        MatrixError.__init__(self, later.status, later.errcode, later.message, later.extra)


def has_room(shard: Shard, budget_class: BudgetClass, owner: str, size: int) -> bool:
    """If not, the shard asks for a loan, and there may be room a few milliseconds later."""
    ledger = shard.local(Ledger)
    account = ledger.accounts[budget_class]
    if account.fits(owner, size):
        return True
    ledger.ask_for(account, owner, size)
    return False


def reserve(shard: Shard, budget_class: BudgetClass, owner: str, size: int) -> None:
    """Count bytes that are about to be written, or refuse them with a retry."""
    if not has_room(shard, budget_class, owner, size):
        raise no_room(budget_class, owner)
    charge(shard, budget_class, owner, size)


def no_room(budget_class: BudgetClass, owner: str) -> MatrixError:
    message = f"This server has no more space for {owner} in its share for {budget_class.name}"
    return retry_later(message, RETRY_MS)


def most_for_one(shard: Shard, budget_class: BudgetClass) -> int:
    """No owner can ever hold more on this shard."""
    return int(shard.local(Ledger).accounts[budget_class].capacity * budget_class.owner_share)


def own_part(shard: Shard, budget_class: BudgetClass) -> int:
    """What this shard may hold without borrowing."""
    return shard.local(Ledger).accounts[budget_class].own_part


def unused(shard: Shard, budget_class: BudgetClass) -> int:
    """Of the shard's own part and its loan. Below zero if they are overdrawn."""
    account = shard.local(Ledger).accounts[budget_class]
    return account.own_part + account.loan - account.total


def is_crowded(shard: Shard, budget_class: BudgetClass) -> bool:
    """Whether what is old must go. Short of this, it cannot be why anything new is refused."""
    account = shard.local(Ledger).accounts[budget_class]
    return account.total > min(account.own_part // 2, account.capacity * UNCROWDED_SHARE)


def is_full(shard: Shard, budget_class: BudgetClass, owner: str, size: int) -> bool:
    """After `has_room` has failed: whether space is short, rather than the lender out of reach."""
    if held(shard, budget_class, owner) + size > most_for_one(shard, budget_class):
        return True
    return shard.local(Ledger).accounts[budget_class].was_denied


def is_overdrawn(shard: Shard, budget_class: BudgetClass, owner: str, more: int = 0) -> bool:
    """Whether something already accepted must go. A loan that is only late is no reason."""
    claim = shard, budget_class, owner, more
    return not has_room(*claim) and is_full(*claim)


def make_room(shard: Shard, budget_class: BudgetClass, owner: str, size: int) -> bool:
    """Like `has_room`, but waits for the loan. It may suspend, so call it before any write.

    False means that space is short. If the lender does not answer, it raises `LoanPending`.
    """
    ledger, deadline_s = shard.local(Ledger), clock.monotonic_s() + 3 * LOAN_PATIENCE_S
    # It asks again, since each loan may go to another operation that was waiting.
    while not has_room(shard, budget_class, owner, size):
        if ledger.asking is None or clock.monotonic_s() > deadline_s:
            if is_full(shard, budget_class, owner, size):
                return False
            raise LoanPending(budget_class)
        shard.wait(asyncio.wait([ledger.asking]))
    return True


def charge(shard: Shard, budget_class: BudgetClass, owner: str, size: int) -> None:
    """Count bytes that cannot be refused, such as those for which `has_room` was asked."""
    ledger = shard.local(Ledger)
    account = ledger.accounts[budget_class]
    before = account.owners.get(owner, 0)
    after = max(0, before + size)
    if after == before:
        return
    account.total += after - before
    key = account.stem + key_of_texts(owner)
    if after:
        account.owners[owner] = after
        HELD.put(shard, key, after.to_bytes(8))
    else:
        del account.owners[owner]
        HELD.delete(shard, key)
    if size > 0:
        account.awaited.pop(owner, None)
        if not account.fits(owner, account.spare(after) // 2):
            ledger.ask_for(account, owner, 0)


def release(shard: Shard, budget_class: BudgetClass, owner: str, size: int) -> None:
    """Never goes below zero, so it is safe for rows that were stored without a reservation."""
    charge(shard, budget_class, owner, -size)


def held(shard: Shard, budget_class: BudgetClass, owner: str | None = None) -> int:
    """On this shard, by one owner or by all."""
    account = shard.local(Ledger).accounts[budget_class]
    return account.total if owner is None else account.owners.get(owner, 0)


def holders(shard: Shard, budget_class: BudgetClass) -> dict[str, int]:
    return dict(shard.local(Ledger).accounts[budget_class].owners)


@asynccontextmanager
async def scratch_space(shard: Shard, size: int) -> AsyncIterator[bool]:
    """Whether there is room now for blobs that lie beside those they replace. For tasks.

    More than the class can give is granted too, to one shard at a time. The governor keeps the
    largest snapshot's worth of the budget free for that.
    """
    ledger = shard.local(Ledger)
    account = ledger.accounts[SCRATCH]
    size = min(size, account.own_part + common_part(shard.host, SCRATCH))
    account.total += size
    try:
        if account.total > account.own_part + account.loan:
            await ledger.settle()
        yield account.total <= account.own_part + account.loan
    finally:
        account.total -= size
        if shard.is_open:
            ledger.review()


def deletes(budget_class: BudgetClass) -> Callable[[Deleter], Deleter]:
    """Declare `delete(shard, owner, before_ms)`, which deletes and releases what an owner stored
    before that time. It serves the class's expiry and `cairn budget free`, and may pause."""

    def register(delete: Deleter) -> Deleter:
        DELETERS.setdefault(budget_class, []).append(delete)
        return delete

    return register


@dataclass(slots=True)
class Account:
    """A shard's part of one class."""

    budget_class: BudgetClass
    stem: bytes
    owners: dict[str, int]
    total: int
    capacity: int = 0
    own_part: int = 0
    loan: int = 0
    awaited: dict[str, tuple[int, float]] = field(default_factory=dict)
    """For owners that were refused: the size, and until when it is kept for their retry."""
    ask_after_s: float = 0.0
    was_denied: bool = False
    """The lender answered the last request, with less than was wanted."""

    def fits(self, owner: str, size: int) -> bool:
        owned, owner_share = self.owners.get(owner, 0) + size, self.budget_class.owner_share
        # One owner may use up what can be borrowed, but not the shard's own part.
        return (
            self.total + size <= self.own_part + self.loan
            and owned <= self.own_part * owner_share + self.loan
            and owned <= self.capacity * owner_share
        )

    def spare(self, size: int) -> int:
        """To borrow ahead of need. Whoever writes a blob can wait for a loan instead."""
        return 0 if self.budget_class.is_in_vault else min(size, int(self.capacity * SPARE_SHARE))

    def wanted_loan(self) -> int:
        after = {o: self.owners.get(o, 0) + size for o, (size, _) in self.awaited.items()}
        total = self.total + sum(size for size, _ in self.awaited.values())
        largest = max((self.owners | after).values(), default=0)
        owner_part = int(self.own_part * self.budget_class.owner_share)
        return max(
            0, total + self.spare(total) - self.own_part, largest + self.spare(largest) - owner_part
        )


class Ledger:
    def __init__(self, shard: Shard) -> None:
        self.accounts: dict[BudgetClass, Account] = {}
        self.asking: asyncio.Task[None] | None = None
        self._shard = shard
        self._recorded: dict[str, int] = {}
        """The loans as the lender last gave them. Empty until an earlier owner's are replaced."""
        for budget_class in shared_classes():
            stem = key_of(budget_class.name)
            owners = {
                parts_of(key, str, str)[1]: int.from_bytes(size)
                for key, size in HELD.under(shard, stem)
            }
            self.accounts[budget_class] = Account(budget_class, stem, owners, sum(owners.values()))
        self._read_budget()

    def ask_for(self, account: Account, owner: str, size: int) -> None:
        most, now = account.capacity * account.budget_class.owner_share, clock.monotonic_s()
        if account.owners.get(owner, 0) + size <= most and now >= account.ask_after_s:
            if size:
                account.awaited[owner] = size, now + AWAITED_S
            self._ask()

    def review(self) -> None:
        """Follow a change of budget, and give back what is no longer needed."""
        self._read_budget()
        now = clock.monotonic_s()
        for account in self.accounts.values():
            account.awaited = {o: each for o, each in account.awaited.items() if each[1] > now}
        self._ask()

    async def settle(self) -> None:
        """Ask for what is wanted now, after any call that is under way."""
        for _ in range(2):
            self._ask()
            if self.asking is not None:
                await asyncio.wait([self.asking])

    def _read_budget(self) -> None:
        host = self._shard.host
        for budget_class, account in self.accounts.items():
            account.capacity = capacity(host, budget_class)
            account.own_part = int(account.capacity * budget_class.guaranteed) // host.shard_count

    def _ask(self) -> None:
        if self.asking is not None:
            return
        wanted = {}
        for account in self.accounts.values():
            wanted[account.budget_class.name] = size = account.wanted_loan()
            account.loan = min(account.loan, size)
        if wanted != self._recorded:
            self.asking = self._shard.tasks.spawn(self._borrow(wanted))

    async def _borrow(self, wanted: dict[str, int]) -> None:
        shard, self._recorded = self._shard, {}
        try:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(LOAN_PATIENCE_S):
                    cluster = shard.local(OutboxSender).cluster
                    self._recorded = await cluster.call(set_loans, LENDER, shard.index, wanted)
        finally:
            self.asking = None
        for budget_class, account in self.accounts.items():
            account.loan = self._recorded.get(budget_class.name, account.loan)
            is_short = account.loan < wanted[budget_class.name]
            if is_short or clock.monotonic_s() >= account.ask_after_s:
                account.was_denied = is_short and bool(self._recorded)
            if is_short:
                account.ask_after_s = clock.monotonic_s() + ASK_AGAIN_S
                account.awaited.clear()


@job(REVIEW_INTERVAL_S)
def review_loans(shard: Shard) -> None:
    shard.local(Ledger).review()


@expires(HELD)
def _expire_by_class(shard: Shard, key: bytes, size: bytes) -> None:
    name, owner = parts_of(key, str, str)
    for budget_class, deleters in DELETERS.items():
        if budget_class.name != name or budget_class.lifetime_ms is None:
            continue
        if is_crowded(shard, budget_class):
            for delete in deleters:
                delete(shard, owner, ago_ms(shard, budget_class.lifetime_ms))
                shard.pause()
