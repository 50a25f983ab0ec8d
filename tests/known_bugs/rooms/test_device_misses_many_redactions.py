"""A device that misses 1,001 compacted redactions is told of 1,000. The control has 1,000."""

from tests.client.test_missed_redactions import bury, redact, told
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rooms.conftest import on_shard  # noqa: F401
from tests.rooms.room_rig import new_room, say

COUNT = 1000 if CONTROL else 1001


def stand_ins(shard):
    room = new_room(shard)
    secrets = [shard.pause() or say(room) for _ in range(COUNT)]
    since = shard.position
    for secret in secrets:
        redact(room, secret)
        shard.pause()
    bury(room)
    return len(told(room, since))


@known_bug("horizon-redactions")
def test_device_misses_many_redactions(on_shard):  # noqa: F811
    found = []
    on_shard(lambda shard: found.append(stand_ins(shard)))
    verdict(COUNT, found[0], found == [COUNT])
