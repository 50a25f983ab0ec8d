"""Lending the common part of each class to shards. One shard keeps the list of loans.

A shard uses a loan only after it is recorded here, and stops using it before it is given back.
So the shards' limits never add up to more than the class.
"""

from cairn.cluster.shard.budget_classes import CLASSES, ROW_COST, BudgetClass
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Host, Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

LENDER = 0
UNLIMITED = 1 << 62

LOANS = Records(158, "budget loans", dict[int, int], Retention(Keep.FLOOR, "A row a class."))
"""By class: the bytes lent to each shard."""


def capacity(host: Host, budget_class: BudgetClass) -> int:
    """What all shards together may hold of a class, before copies and parity."""
    if budget_class.share is None:
        raise TypeError(f"Nothing is reserved against {budget_class.name}")
    if not host.budget_bytes:  # a log in which no budget was ever set
        return UNLIMITED
    cost = host.vault.parity_cost() if budget_class.is_in_vault else ROW_COST
    share = host.granted_shares.get(budget_class.name, budget_class.share(host.settings))
    return int(share * host.budget_bytes / cost)


def common_part(host: Host, budget_class: BudgetClass) -> int:
    return int(capacity(host, budget_class) * (1 - budget_class.guaranteed))


@operation("budget.set_loans")
def set_loans(shard: Shard, index: int, borrower: int, wanted: dict[str, int]) -> dict[str, int]:
    """Replace a shard's loans with as much of what it wants as the other shards have left."""
    granted = {}
    for name, size in wanted.items():
        budget_class, before = CLASSES[name], LOANS.get(shard, name) or {}
        loans = {other: lent for other, lent in before.items() if other != borrower}
        common = common_part(shard.host, budget_class)
        # A loan that is in use stands, even if the budget has been lowered under it.
        most = max(common - sum(loans.values()), before.get(borrower, 0))
        granted[name] = min(size, most)
        if granted[name]:
            loans[borrower] = granted[name]
        if loans != before:
            LOANS.put(shard, name, value=loans)
    return granted
