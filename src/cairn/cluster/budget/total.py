"""Changing the size of the whole budget."""

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.ownership.directory import BUDGET_KEY, DIVIDED_KEY
from cairn.storage.log import Change, read_key


async def is_raise(access: Access, budget_bytes: int) -> bool:
    return budget_bytes > int(await read_key(access.log, BUDGET_KEY) or access.charter.budget_bytes)


async def set_budget(access: Access, budget_bytes: int) -> None:
    """A raise never costs history, so it leaves the governor to set the shares aside."""
    check_budget(budget_bytes, len(access.charter.roster.storage()), access.charter.has_etcd)
    rows = [(BUDGET_KEY, b"%d" % budget_bytes)]
    if not await is_raise(access, budget_bytes):
        rows.append((DIVIDED_KEY, b"1"))
    await access.log.commit([Change(put=rows)])
