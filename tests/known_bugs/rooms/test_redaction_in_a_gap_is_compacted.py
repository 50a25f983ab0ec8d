"""A redaction lies in a `limited` sync's gap, and is compacted before the device pages back to it.

The device is never told of it. In the control it is compacted before that sync.
"""

from tests.client.test_missed_redactions import bury, redact, told
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import new_room, say


def redactions(shard):
    room = new_room(shard)
    secret, since = say(room, "my address"), shard.position
    redact(room, secret)
    (bury if CONTROL else say)(room)
    first, since = told(room, since), shard.position  # Its timeline has one event.
    bury(room)
    return [secret.event.event_id], first + told(room, since)


@known_bug("horizon-redactions")
def test_redaction_in_a_gap_is_compacted(on_shard):  # noqa: F811
    found = []
    on_shard(lambda shard: found.extend(redactions(shard)))
    verdict(*found, found[0] == found[1])
