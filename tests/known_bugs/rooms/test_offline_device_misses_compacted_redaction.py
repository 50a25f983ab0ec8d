"""A device that is offline until the anchor horizon passes a redaction is never told of it.

In the control the redaction is only compacted.
"""

from cairn.rooms.compaction.operations import expire_anchors
from tests.client.test_missed_redactions import bury, redact, told
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import new_room, say


def redactions(shard):
    room = new_room(shard)
    secret, since = say(room, "my address"), shard.position
    redact(room, secret)
    bury(room)
    if not CONTROL:
        expire_anchors(shard, room.room_id, 2**50)
    return [secret.event.event_id], told(room, since)


@known_bug("horizon-redactions")
def test_offline_device_misses_compacted_redaction(on_shard):  # noqa: F811
    found = []
    on_shard(lambda shard: found.extend(redactions(shard)))
    verdict(*found, found[0] == found[1])
