"""Changing the size of the whole budget."""

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.ownership.directory import BUDGET_KEY, DIVIDED_KEY
from cairn.storage.log import Change


async def set_budget(access: Access, budget_bytes: int) -> None:
    check_budget(budget_bytes, len(access.charter.roster.storage()), access.charter.has_etcd)
    rows = [(BUDGET_KEY, b"%d" % budget_bytes), (DIVIDED_KEY, b"1")]
    await access.log.commit([Change(put=rows)])
