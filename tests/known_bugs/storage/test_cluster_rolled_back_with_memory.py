"""A cluster that is rolled back together with its memory believes a token from the lost future.

No process can be put back here, so the test puts back the shard's position and tags, and no more.
In the control the server has one storage node.
"""

from cairn.cluster.shard.eras import is_in_history
from cairn.cluster.shard.position_tags import TAGS
from cairn.cluster.worker import Worker
from cairn.services.sync_tokens import Token
from tests.cluster.test_position_tags import take_positions
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.local import LocalCluster


@known_bug("rolled-back-cluster")
async def test_cluster_rolled_back_with_memory(tmp_path, monkeypatch):
    def roll_back(shard):
        shard.position = at_snapshot
        TAGS.delete(shard, lost.to_bytes(8))
        shard.next_position()

    monkeypatch.setattr(Worker, "storage_nodes", 1 if CONTROL else 3)
    async with LocalCluster(tmp_path, shards=1) as local:
        _, at_snapshot = await local.call(take_positions, 0, 5)
        era, lost = await local.call(take_positions, 0, 5)
        tags = {shard: heard[-1] for shard, heard in local.cluster.tags.items()}
        token = Token(shards={0: lost}, eras={0: era}, tags=tags)
        await local.on_shard(0, roll_back)
        local.cluster.tags.clear()
        await local.call(take_positions, 0, 10)
        await token.check_tags(local.cluster)
        bug_if(await local.call(is_in_history, 0, token.eras[0], lost))
