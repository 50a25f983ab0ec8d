"""Judging what an edit of the roster costs in history, as part of that edit."""

from dataclasses import dataclass

from msgspec.structs import replace

from cairn.cluster.budget.terms import Entitlement, Terms, read_terms, staying_nodes
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.deployment.roster_edits import LOG_PATIENCE_S, POLL_S
from cairn.cluster.roster import Roster
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.services.budget.loss import loss_at
from cairn.storage.log import Change


class CostsHistory(Exception):
    """The edit was not made. The message says what it would drop."""

    def __init__(self, loss: str, terms: Terms) -> None:
        super().__init__(loss)
        self.terms = terms


class CostUnknown(Unavailable):
    """The edit was not made, as the shards did not say what they hold."""


@dataclass(frozen=True, slots=True)
class Consent:
    """The loss that the operator has accepted: none, that of these very terms, or any."""

    terms: Terms | None = None
    is_blanket: bool = False

    async def judge(self, access: Access, old: Roster, new: Roster) -> Change:
        """Each storage node's log takes part of the budget, and their number sets the parity."""
        if len(new.staying()) == len(old.staying()):
            return Change()
        before, guards = await persist(lambda: read_terms(access.log), POLL_S, LOG_PATIENCE_S)
        if len(new.storage()) > len(old.storage()):
            check_budget(before.budget_bytes, len(new.storage()), access.charter.has_etcd)
        after = replace(before, nodes=staying_nodes(new))
        if self.is_blanket or self.terms == after:
            return Change(guards, [Entitlement(after).row()])
        try:
            loss = await loss_at(access, roster=new)
        except Unavailable as error:
            raise CostUnknown(str(error)) from error
        if loss:
            raise CostsHistory(loss, after)
        return Change(guards)


NO_CONSENT = Consent()
