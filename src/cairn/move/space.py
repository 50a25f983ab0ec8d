"""Whether the new cluster's budget can hold what is moving into it."""

from humanfriendly import format_size

from cairn.cluster.front import Front
from cairn.move.pairing import Size
from cairn.services.budget.holdings import Survey
from cairn.services.budget.meter import Meter

TOLERANCE = 1.1
"""Two clusters store the same data in slightly different sizes, and may have one budget."""
ADVICE = "Raise it with: cairn budget set SIZE --dir NEW"


async def shortage(front: Front, size: Size) -> str | None:
    """In words, if taking over would have the new cluster cut history."""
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
