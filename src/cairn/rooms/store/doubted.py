"""The bodies of messages that count as expired until other servers' history shows them new."""

from msgspec import Struct

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event
from cairn.rooms.model import Cursor


class Doubt(Struct, array_like=True):
    after: int
    """The room's last event number when it came."""
    event: Event
    ahead_of: Cursor | None
    """Where it would have gone, unless that was the end of the timeline."""


DOUBTED = Records(
    2164,
    "messages that may have expired",
    Doubt,
    Retention(Keep.COMPACTED, "Until it is settled or redacted, or a cut passes it."),
)
"""By room and event ID. See `gaps.doubts`."""
ASKED = Records(
    2165, "inquiries about messages", int, Retention(Keep.FLOOR, "At most a row a room.")
)
"""By room: when its task was made. An earlier task gives way."""
