"""A shard that is rolled back together with its memory knows a tag from the lost future.

No process can be put back here, so the test puts back the shard's position and tags, and no more.
"""

from cairn.cluster.shard import position_tags
from cairn.cluster.shard.eras import era_of, is_in_history
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.position_tags import TAGS, forget_old_tags, is_tag_lost
from cairn.cluster.shard.shard import Shard
from cairn.cluster.worker import Worker
from tests.rigs.local import LocalCluster


@operation("test.take_positions")
def take_positions(shard: Shard, index: int, count: int) -> tuple[int, int]:
    return era_of(shard), [shard.next_position() for _ in range(count)][-1]


async def advance(local, count):
    era, position = await local.call(take_positions, 0, count)
    tag = local.cluster.tags[0][-1]
    assert tag[0] == position
    return era, position, tag


async def test_a_lost_future_is_known_after_the_shard_has_passed_it(tmp_path, monkeypatch):
    def roll_back(shard):
        shard.position = at_snapshot[1]
        for _, position, _ in lost:
            TAGS.delete(shard, position.to_bytes(8))
        shard.next_position()

    async def verdicts():
        return [await local.call(is_tag_lost, 0, *each) for each in (at_snapshot, *lost, *new)]

    async with LocalCluster(tmp_path, shards=1) as local:
        at_snapshot, *lost = [await advance(local, 5) for _ in range(3)]
        await local.on_shard(0, roll_back)
        new = [await advance(local, count) for count in (4, 10)]
        assert new[0][:2] == lost[0][:2]
        assert all([await local.call(is_in_history, 0, *each[:2]) for each in lost])
        for _ in range(2):
            assert await verdicts() == [False, True, True, False, False]
            await local.reopen(0)

        monkeypatch.setattr(position_tags, "MOST_POSITIONS", 1)
        await local.on_shard(0, forget_old_tags)
        kept = await local.on_shard(0, lambda shard: dict(TAGS.under(shard)))
        assert int.from_bytes(min(kept)) > new[0][1]
        assert not any(await verdicts()), "A token that is too old to judge is believed"


async def test_a_cluster_that_shrinks_to_one_node_begins_to_draw_tags(tmp_path, monkeypatch):
    monkeypatch.setattr(Worker, "storage_nodes", 2)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(take_positions, 0, 1)
        monkeypatch.setattr(Worker, "storage_nodes", 1)
        await local.on_shard(0, forget_old_tags)
        await advance(local, 1)
