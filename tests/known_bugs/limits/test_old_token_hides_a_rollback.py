"""A shard is rolled back, and takes so many writes that it forgets the tags of that time.
A token from the lost future then comes. In the control, the tags are still kept.
"""

from cairn.cluster.shard import position_tags
from tests.cluster.test_position_tags import advance, roll_back
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.local import LocalCluster


@known_bug("old-token-hides-rollback")
async def test_the_token_is_not_believed(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        (_, snapshot, _), (*_, lost) = [await advance(local, 5) for _ in range(2)]
        await roll_back(local, snapshot)
        local.cluster.tags[0].recent.clear()
        for _ in range(3):
            await advance(local, 1000)
        if not CONTROL:
            monkeypatch.setattr(position_tags, "MOST_POSITIONS", 1)
            await local.on_shard(0, position_tags.forget_old_tags)
        bug_unless(await local.call(position_tags.are_tags_lost, 0, [lost]) == [True])
