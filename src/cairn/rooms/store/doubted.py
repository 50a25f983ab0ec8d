"""The bodies of messages that count as expired until other servers' history shows them new."""

from msgspec import Struct

from cairn.cluster.shard.budget_classes import DAY_MS, HISTORY
from cairn.cluster.shard.tables import Keep, Lifetime, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.model import Cursor


class Doubt(Struct, array_like=True):
    since_ms: int
    event: Event
    ahead_of: Cursor | None
    """Where it would have gone, unless that was the end of the timeline."""


DOUBTED = Records(
    2164,
    "messages that may have expired",
    Doubt,
    Retention(
        Keep.EXPIRES,
        "Until it is settled, redacted or compacted, or for 30 days if space is short.",
        (HISTORY,),
        Lifetime(30 * DAY_MS, lambda doubt: doubt.since_ms),
    ),
)
"""By room and event ID. See `gaps.doubts`."""
ASKED = Records(
    2165, "inquiries about messages", int, Retention(Keep.FLOOR, "At most a row a room.")
)
"""By room: when its task was made. An earlier task gives way."""
