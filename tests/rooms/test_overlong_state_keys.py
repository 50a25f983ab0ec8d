"""A client can ask for any key, and the cache of current state counts each at a fixed size."""

from cairn.rooms.store import history
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import new_room


async def test_a_key_that_no_event_can_have_is_not_cached(tmp_path):
    def check(shard):
        room, keys = new_room(shard), [("t", "x" * 255), ("t", "x" * 1000), ("t" * 1000, "")]
        assert not any(room.history.newest(key).number for key in keys)
        return [history._newest.get((room.history.owner, key)) is not None for key in keys]

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, check) == [True, False, False]
