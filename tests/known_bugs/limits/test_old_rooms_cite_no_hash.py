"""Our message in a room of version 2, where senders choose IDs, so that only a cited hash binds its
parent. The control's room has version 10, where the ID is that hash.
"""

from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room, say


@known_bug("old-rooms-cite-no-hash")
async def test_each_parent_is_bound_by_a_hash(tmp_path):
    def cited(shard):
        return say(new_room(shard, "10" if CONTROL else "2")).event.pdu()["prev_events"]

    async with LocalCluster(tmp_path, shards=1) as local:
        parents = await local.on_shard(0, cited)
    bug_if([each for each in parents if isinstance(each, list) and "sha256" not in each[1]])
