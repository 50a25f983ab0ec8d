"""A shard that is rolled back together with its memory knows a tag from the lost future.

No process can be put back here, so the test puts back the shard's position and tags, and no more.
"""

import asyncio
import random

import pytest

from cairn.cluster.client import Cluster
from cairn.cluster.shard import position_tags
from cairn.cluster.shard.eras import BLOCK_POSITIONS, LOST_ERA, Eras, era_of, is_in_history
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.position_tags import (
    SOUND,
    TAGS,
    are_tags_lost,
    forget_old_tags,
    judge_tags,
)
from cairn.cluster.shard.shard import Shard
from cairn.cluster.worker import Worker
from cairn.runtime.errors import Unavailable
from cairn.services.sync_tokens import Token
from tests.rigs.local import LocalCluster


@operation("test.take_positions")
def take_positions(shard: Shard, index: int, count: int) -> tuple[int, int]:
    return era_of(shard), [shard.next_position() for _ in range(count)][-1]


async def advance(local, count):
    era, position = await local.call(take_positions, 0, count)
    tag = local.cluster.tags[0].recent[-1]
    assert tag[0] == position
    return era, position, tag


async def roll_back(local, position):
    def work(shard):
        for key, _ in TAGS.scan(shard, (position + 1).to_bytes(8), None, 100):
            TAGS.delete(shard, key)
        shard.position = position
        shard.next_position()

    await local.on_shard(0, work)


def keep_few_tags(monkeypatch, local, rows):
    """So many have rows of their own, and 32 times as many are packed."""
    monkeypatch.setattr(position_tags, "BUDGET_BYTES_PER_POSITION", local.budget // rows)


def token_of(era, position, tag):
    return Token(shards={0: position}, eras={0: era}, tags={0: tag})


async def test_a_lost_future_is_known_after_the_shard_has_passed_it(tmp_path, monkeypatch):
    async def verdicts():
        return await local.call(are_tags_lost, 0, [tag for *_, tag in (at_snapshot, *lost, *new)])

    async with LocalCluster(tmp_path, shards=1) as local:
        at_snapshot, *lost = [await advance(local, 5) for _ in range(3)]
        await roll_back(local, at_snapshot[1])
        local.cluster.tags[0].recent.clear()  # The front goes back too.
        new = [await advance(local, count) for count in (4, 10)]
        assert new[0][:2] == lost[0][:2]
        assert all([await local.call(is_in_history, 0, *each[:2]) for each in lost])
        for _ in range(2):
            assert await verdicts() == [False, True, True, False, False]
            await local.reopen(0)

        keep_few_tags(monkeypatch, local, 1)
        await local.on_shard(0, forget_old_tags)
        kept = await local.on_shard(0, lambda shard: dict(TAGS.under(shard)))
        assert int.from_bytes(min(kept)) > new[0][1]
        assert await verdicts() == [False, True, True, False, False]

        for _ in range(2):
            await advance(local, 1000)
        await local.on_shard(0, forget_old_tags)
        assert await local.call(judge_tags, 0, [tag for *_, tag in lost]) == [LOST_ERA] * 2


@pytest.mark.parametrize("level", [7, 8])
async def test_a_token_that_is_too_old_counts_only_up_to_its_block(tmp_path, monkeypatch, level):
    async def surviving(era, position, tag):
        await (token := token_of(era, position, tag)).check_tags(local.cluster)
        return (await local.shard(0)).local(Eras).surviving(token.eras[0], position)

    async with LocalCluster(tmp_path, shards=1, level=level) as local:
        await advance(local, 2 * BLOCK_POSITIONS)
        _, snapshot, _ = await advance(local, 5)
        era, position, tag = await advance(local, 5)
        await roll_back(local, snapshot)
        local.cluster.tags[0].recent.clear()
        await local.reopen(0)
        for _ in range(3):
            await advance(local, 1000)
        keep_few_tags(monkeypatch, local, 1)
        await local.on_shard(0, forget_old_tags)
        if level == 7:
            assert await local.call(are_tags_lost, 0, [tag]) == [False]
            assert await token_of(era, position, tag).check_tags(local.cluster)
            return
        assert await surviving(era, position, tag) == 2 * BLOCK_POSITIONS
        assert await surviving(era, 100, tag) == 100
        assert await surviving(era, position, (tag[0], tag[1] ^ 1 << 31)) == 0


async def test_only_the_budget_ends_the_span_of_packed_tags(tmp_path, monkeypatch):
    monkeypatch.setattr(position_tags, "MOST_POSITIONS", 1)
    async with LocalCluster(tmp_path, shards=1) as local:
        tags = [(await advance(local, 1000))[2] for _ in range(3)]
        await local.on_shard(0, forget_old_tags)
        assert await local.call(judge_tags, 0, tags) == [SOUND] * 3


@pytest.mark.parametrize("seed", range(3))
async def test_packed_tags_tell_every_sound_token_from_a_changed_one(tmp_path, monkeypatch, seed):
    chance, given = random.Random(seed), []
    async with LocalCluster(tmp_path, shards=1) as local:
        keep_few_tags(monkeypatch, local, kept := 50)
        for _ in range(100):
            given.append((await advance(local, chance.choice((1, 1, 2, 7, 40, 600))))[2])
            if chance.random() < 0.3:
                await local.on_shard(0, forget_old_tags)
            assert not any(await local.call(are_tags_lost, 0, given))
            young = [tag for tag in given if tag[0] > given[-1][0] - 32 * kept]
            assert set(await local.call(judge_tags, 0, young)) == {SOUND}
            changed = [(position, drawn ^ 0x100) for position, drawn in young]
            assert all(await local.call(are_tags_lost, 0, changed))


@pytest.mark.parametrize("taken_before_the_check", [1, 10])
@pytest.mark.parametrize("is_reopened", [False, True])
async def test_a_cluster_knows_a_lost_token(
    tmp_path, monkeypatch, taken_before_the_check, is_reopened
):
    monkeypatch.setattr(Worker, "storage_nodes", 3)
    async with LocalCluster(tmp_path, shards=1) as local:
        sound, lost = [await advance(local, 5) for _ in range(2)]
        await roll_back(local, sound[1])
        local.cluster.tags[0].recent.pop()
        await advance(local, taken_before_the_check)
        if is_reopened:
            await local.reopen(0)
        await (token := token_of(*lost)).check_tags(local.cluster)
        await advance(local, 10)
        assert (await local.shard(0)).local(Eras).surviving(token.eras[0], lost[1]) <= sound[1]


async def test_a_front_that_outlives_a_rollback_runs_no_call_until_it_knows(tmp_path):
    async with LocalCluster(tmp_path, shards=2) as local:
        sound, lost = [await advance(local, 5) for _ in range(2)]
        heard = local.cluster.tags
        heard[0].connection.close()
        await roll_back(local, sound[1])
        calls = [local.call(take_positions, 0, 100) for _ in range(3)]
        for outcome in await asyncio.gather(*calls, return_exceptions=True):
            assert isinstance(outcome, Unavailable)
        assert (await advance(local, 10))[1] == sound[1] + 11
        assert not await token_of(*lost).check_tags(local.cluster)
        assert await token_of(*sound).check_tags(local.cluster)
        assert local.cluster.tags[1] is heard[1]


async def test_a_failover_casts_no_doubt_and_resumed_sessions_share_a_call(tmp_path):
    async with LocalCluster(tmp_path, workers=2, shards=1) as local:
        given, heard = [await advance(local, 1) for _ in range(20)], local.cluster.tags
        await local.crash(local.owner_of(0))
        await advance(local, 1)
        assert local.cluster.tags is heard
        assert not any(token_of(*each).unheard_tags(local.cluster) for each in given)

        other, _ = local.add_front()
        sent, send = [], other.send
        other.send = lambda *call: sent.append(call) or send(*call)
        era, position, (_, drawn) = given[7]
        given[7] = era, position, (position, drawn ^ 1)
        verdicts = await asyncio.gather(*[token_of(*each).check_tags(other) for each in given])
        assert verdicts == [number != 7 for number in range(20)]
        assert len(sent) == 1


async def test_a_front_hears_tags_after_it_has_lent_its_dialer(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        Cluster("", 1, local.cluster.dialer)
        _, position = await local.call(take_positions, 0, 1)
        assert [tag[0] for tag in local.cluster.tags[0].recent] == [position]
