"""The IDs of compacted messages serve bulk redactions, and give way to everything else."""

from dataclasses import replace
from itertools import count

import pytest

from cairn.cluster.sealed.upkeep import settle
from cairn.cluster.shard.level import LEVEL
from cairn.rooms.actions.bulk_redaction import PROGRESS, Order, advance, begin_redactions
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.compaction.surveying import stored_layers
from cairn.rooms.gaps import compacted_ids
from cairn.rooms.gaps.compacted_ids import COMPACTED_IDS, IDS_CLASS
from cairn.rooms.write.redaction_targets import targets_from
from cairn.services.budget import owned
from cairn.services.budget.freeing import drop_oldest_ids
from tests.budget.test_budget_policy import SHARES, SPACE, gauge
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import ADA, BEN, crash_at_pause, new_room, say

_jobs = count()


def with_ben(shard, version="12", name="a"):
    with (room := new_room(shard, version, name)).writing():
        room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
    return room


def talk(room, messages):
    """Gives the IDs of Ben's, which are every other one."""
    said = []
    for number in range(messages):
        said.append(say(room, sender=(BEN, ADA)[number % 2]).event.event_id)
        room.shard.pause()
    return said[::2]


def cut(room, keep=0):
    compact_room(room.shard, room.room_id, keep)


def redact_ben(room, limit=None):
    order = Order(f"job{next(_jobs)}", BEN, [room.room_id], None, limit, None, False)
    begin_redactions(room.shard, 0, order)
    while not advance(room.shard, order, 16, lambda _: None)[1]:
        pass
    return PROGRESS.get(room.shard, order.job_id)


def targets(room):
    return sorted(each.event_id for each in targets_from(room, 0))


async def on_one_shard(tmp_path, work):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


@pytest.mark.parametrize("version", ["1", "12"])
@pytest.mark.parametrize("has_anchors", [True, False])
async def test_each_compacted_message_is_redacted_once(tmp_path, version, has_anchors):
    def redact(room, event_id):
        with room.writing():
            room.send(ADA, "m.room.redaction", {"redacts": event_id})

    def work(shard):
        spam = talk(room := with_ben(shard, version), 600)
        redact(room, spam[3])
        cut(room, 400)
        settle(shard)
        cut(room, 10)
        if not has_anchors:
            expire_anchors(shard, room.room_id, 1 << 60)
        redact(room, spam[4])
        done = redact_ben(room)
        assert (done.redacted, done.failed, done.compacted_rooms) == (len(spam) - 2, 0, [])
        assert targets(room) == sorted(spam)
        assert redact_ben(room).redacted == 0

    await on_one_shard(tmp_path, work)


async def test_a_limit_reaches_behind_the_cut_and_no_further_when_repeated(tmp_path):
    def work(shard):
        spam = talk(room := with_ben(shard), 60)
        cut(room, 4)
        assert [redact_ben(room, limit=9).redacted for _ in range(2)] == [9, 0]
        assert targets(room) == sorted(spam[-9:])

    await on_one_shard(tmp_path, work)


async def test_a_cut_during_the_job_hides_nothing_and_later_messages_stay(tmp_path):
    def work(shard):
        spam = talk(room := with_ben(shard), 100)
        begin_redactions(shard, 0, order := Order("job", BEN, None, None, None, None, False))
        shard.await_effects()
        talk(room, 20)
        cut(room, 60)
        while not advance(shard, order, 7, lambda _: None)[1]:
            cut(room)
        assert targets(room) == sorted(spam)

    await on_one_shard(tmp_path, work)


async def test_a_cut_that_crashed_leaves_no_range_that_hides_another(tmp_path, monkeypatch):
    monkeypatch.setattr(compacted_ids, "PAGE_MESSAGES", 4)

    def work(shard):
        for pause in count():
            spam = talk(room := with_ben(shard, name=str(pause)), 14)
            if crash_at_pause(pause, lambda _, room=room: cut(room, 4), shard):
                return
            cut(room, 11)
            cut(room)
            assert redact_ben(room).compacted_rooms == [] and targets(room) == sorted(spam)

    await on_one_shard(tmp_path, work)


async def test_level_7_keeps_none_and_the_room_is_named(tmp_path):
    def work(shard):
        LEVEL.put(shard, value=7)
        talk(room := with_ben(shard), 40)
        cut(room)
        assert not any(COMPACTED_IDS.under(shard))
        LEVEL.put(shard, value=8)
        spam = talk(room, 40)
        cut(room)
        assert redact_ben(room).compacted_rooms == [room.room_id]
        assert set(spam) <= set(targets(room))

    async with LocalCluster(tmp_path, shards=1, level=7) as local:
        await local.on_shard(0, work)


async def test_they_are_no_floor_and_the_oldest_go_first(tmp_path, monkeypatch):
    def fill(shard, room):
        spam = talk(room, 1000)
        cut(room)
        settle(shard)
        return spam

    def measure(shard):
        survey = owned.survey(shard, 0)
        assert survey.sealed_bytes == sum(each.sealed for each in stored_layers(shard, 0).values())
        return survey.sealed_bytes, survey.reserved[IDS_CLASS.name]

    def check(shard):
        assert [redact_ben(room).compacted_rooms for room in (old, new)] == [[old.room_id], []]
        assert len(targets(old)) < 10 and targets(new) == sorted(spam)

    async with LocalCluster(tmp_path, shards=1) as local:
        new, old = await local.on_shard(0, lambda s: [with_ben(s, name=name) for name in "ab"])
        await local.on_shard(0, lambda shard: fill(shard, old))
        pass_time(monkeypatch, 60)
        spam = await local.on_shard(0, lambda shard: fill(shard, new))
        lasting, size = await local.on_shard(0, measure)
        assert 32 < size / 2000 < 42
        await drop_oldest_ids(local.cluster, size / 3)
        assert await local.on_shard(0, measure) == (lasting, pytest.approx(size / 2, rel=0.1))
        await local.on_shard(0, check)


def test_they_cause_no_cut_and_go_before_the_cache_and_before_writes_slow():
    def beside(lasting, ids, cache=0, **more):
        return gauge(lasting, ids + cache, cached=ids + cache, ids=ids, **more)

    room = gauge(0).room()
    for ids in range(0, SPACE, SPACE // 50):
        full = beside(room, ids)
        assert full.excess() == 0
        assert not beside(room, ids - full.ids_excess()).is_crowded()
    assert beside(room, SHARES // 2, passing=SPACE // 10).ids_excess() == 0
    crowded = beside(room, 100_000, 50_000, passing=200_000)
    assert (crowded.ids_excess(), crowded.cache_excess()) == (70_000, 0)
    assert replace(crowded, data=crowded.data + 40_000).cache_excess() == 10_000
