"""Changing the size of the whole budget."""

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import check_budget
from cairn.cluster.directory import BUDGET_KEY, DIVIDED_KEY, SHARES_KEY, encode
from cairn.storage.log import Change, read_key


async def present_budget(access: Access) -> int:
    return int(await read_key(access.log, BUDGET_KEY) or access.charter.budget_bytes)


async def set_budget(
    access: Access, budget_bytes: int, set_aside: dict[str, float] | None = None
) -> None:
    """A raise never costs history, so it leaves the governor to set the shares aside. So does the
    same size, which may be a repeat of that raise, unless `set_aside` gives shares: those are then
    set aside, whatever it costs."""
    check_budget(budget_bytes, len(access.charter.roster.storage()), access.charter.has_etcd)
    rows = [(BUDGET_KEY, b"%d" % budget_bytes)]
    present = await present_budget(access)
    accepts_cut = set_aside is not None and budget_bytes == present
    if budget_bytes < present or accepts_cut:
        rows.append((DIVIDED_KEY, b"1"))
    if accepts_cut:
        rows.append((SHARES_KEY, encode(set_aside)))
    await access.log.commit([Change(put=rows)])
