"""Changing the size of the whole budget."""

import secrets

from cairn.cluster.budget.terms import Entitlement, Terms, read_terms
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import BUDGET_KEY, BUDGET_ORDER_KEY, DIVIDED_KEY, SHARES_KEY, encode
from cairn.runtime.abandonment import stop_if_abandoned
from cairn.storage.log import Change, read_key


async def present_budget(access: Access) -> int:
    return int(await read_key(access.log, BUDGET_KEY) or access.charter.budget_bytes)


async def set_budget(
    access: Access, budget_bytes: int, set_aside: dict[str, float] | None = None, judged: str = ""
) -> None:
    """A smaller size is a consent to whatever it costs in history. So is the same size, if
    `set_aside` gives the shares to put in force. Without those it may be a repeat of a raise, which
    never costs history, and so leaves the governor to set the shares aside.

    `judged` is the digest of the terms under which the operator was told the cost.
    """
    while True:
        terms, guards = await read_terms(access.log)
        if judged not in ("", terms.digest()):
            raise SetupError("The nodes, budget or shares have changed meanwhile. Run this again.")
        check_budget(budget_bytes, len(access.charter.roster.storage()), access.charter.has_etcd)
        rows = [(BUDGET_KEY, b"%d" % budget_bytes), (BUDGET_ORDER_KEY, secrets.token_bytes(8))]
        guards.append((BUDGET_ORDER_KEY, await read_key(access.log, BUDGET_ORDER_KEY)))
        accepts_cut, shares = budget_bytes < terms.budget_bytes, terms.shares
        if set_aside is not None and budget_bytes == terms.budget_bytes:
            accepts_cut, shares = True, set_aside
            rows.append((SHARES_KEY, encode(shares)))
        if accepts_cut:
            accepted = Terms(budget_bytes, terms.nodes, is_divided=True, shares=shares)
            rows += [(DIVIDED_KEY, b"1"), Entitlement(accepted).row()]
        await stop_if_abandoned()  # Or it could undo a newer size, which it has just read.
        if (await access.log.commit([Change(guards, rows)]))[0]:
            return
