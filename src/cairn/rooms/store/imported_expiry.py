"""What had expired on Synapse stays empty, though other servers may still have its text."""

from cairn.cluster.shard.import_phase import has_imported
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.events import Event

FROM_LEVEL = 8

EXPIRED_BEFORE = Records(
    2281,
    "expiry of imported rooms",
    int,
    Retention(Keep.FLOOR, "A row for each room that moved in under a retention policy."),
)
"""By room: the date before which Synapse hid or purged its messages."""


def had_expired(shard: Shard, event: Event) -> bool:
    """A redaction stays whole, as emptying it could take its target."""
    if not has_imported(shard) or event.state_key is not None or event.redacts:
        return False
    before_ms = EXPIRED_BEFORE.get(shard, event.room_id)
    return before_ms is not None and event.origin_server_ts < before_ms
