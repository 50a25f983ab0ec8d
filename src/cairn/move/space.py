"""Whether the new cluster's budget can hold what is moving into it."""

from humanfriendly import format_size

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import least_log_reserve
from cairn.cluster.front import Front
from cairn.cluster.ownership.directory import BUDGET_KEY
from cairn.cluster.site import Site
from cairn.move.pairing import Size
from cairn.services.budget.holdings import Survey
from cairn.services.budget.meter import Meter
from cairn.storage.log import read_key

TOLERANCE = 1.1
"""Two clusters store the same data in slightly different sizes."""
ADVICE = "Raise it with: cairn budget set SIZE --dir NEW"


async def capacity(access: Access) -> int:
    """The bytes that a cluster's budget holds, before parity."""
    budget_bytes = int(await read_key(access.log, BUDGET_KEY) or access.charter.budget_bytes)
    return int((budget_bytes - least_log_reserve(access.charter)) / access.vault.parity_cost())


async def shortage(front: Front, size: Size, old_capacity: int) -> str | None:
    """In words, if the new cluster would cut history that the old one has room for."""
    if await capacity(front.service(Site).access) >= old_capacity:
        return None
    meter = Meter(front)
    stored = size.archived_bytes + size.blob_bytes
    meter.surveys = [Survey(0, stored, 0, size.archived_bytes, size.reserved)]
    gauge = await meter.read()
    if (lasting := gauge.lasting()) <= TOLERANCE * gauge.room():
        return None
    return (
        f"The new cluster's budget has room for {format_size(gauge.room())} of history and "
        f"accounts, and they take {format_size(lasting)} there, so it would drop messages. {ADVICE}"
    )
