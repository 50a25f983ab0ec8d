"""Keeping what is moving in inside the new cluster's budget."""

from humanfriendly import format_size

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import least_log_reserve
from cairn.cluster.front import Front
from cairn.cluster.ownership.directory import BUDGET_KEY
from cairn.cluster.shard.blobs import folder_of
from cairn.cluster.site import Site
from cairn.move.pairing import Size
from cairn.move.source import Source
from cairn.net.rpc.peers import remote
from cairn.services.budget.holdings import Survey
from cairn.services.budget.meter import Meter
from cairn.storage.log import read_key

TOLERANCE = 1.1
"""Two clusters store the same data in slightly different sizes."""
ADVICE = "Raise it with: cairn budget set SIZE --dir NEW"


@remote
async def read_names(source: Source, index: int) -> set[str]:
    """Every blob of a shard that the old cluster still has. No name is ever used again."""
    return await source.access.vault.names(folder_of(index))


async def capacity(access: Access) -> int:
    """The bytes that a cluster's budget holds, before parity."""
    budget_bytes = int(await read_key(access.log, BUDGET_KEY) or access.charter.budget_bytes)
    return int((budget_bytes - least_log_reserve(access.charter)) / access.vault.parity_cost())


async def shortage(front: Front, size: Size, old_capacity: int) -> str | None:
    """In words, if the new cluster would cut history that the old one has room for."""
    if await capacity(front.service(Site).access) >= old_capacity:
        return None
    meter = Meter.of(front)
    stored = size.archived_bytes + size.blob_bytes
    meter.surveys = [Survey(0, stored, size.archived_bytes // 2, 0, size.reserved)]
    gauge = await meter.read()
    if (lasting := gauge.lasting()) <= TOLERANCE * gauge.room():
        return None
    return (
        f"The new cluster's budget has room for {format_size(gauge.room())} of history and "
        f"accounts, and they take {format_size(lasting)} there, so it would drop messages. {ADVICE}"
    )
