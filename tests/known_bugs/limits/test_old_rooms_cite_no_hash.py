"""A bridge's dummy event cites a compacted message in a room of version 2, where only a cited hash
binds a parent. The control has no cut.
"""

from cairn.protocol.events import parent_hashes
from cairn.rooms.intake.local_events import send_empty
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say
from tests.rooms.test_room_tally import cut


@known_bug("old-rooms-cite-no-hash")
async def test_each_parent_is_bound_by_a_hash(tmp_path):
    def cited(shard):
        say(room := new_room(shard, "2"))
        parents = list(room.head.tips)
        for _ in range(20):
            say(room)
        if not CONTROL:
            cut(room, 0)
        with room.writing():
            dummy = send_empty(room, ADA, "org.matrix.dummy_event", parents, is_aside=False)
        return parent_hashes(room.entry(dummy.number).event)

    async with LocalCluster(tmp_path, shards=1) as local:
        bug_unless(await local.on_shard(0, cited))
