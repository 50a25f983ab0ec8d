"""A front asks the shard for a count that may include compacted messages, and only then."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.registry import require_room
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.news import News, View, Viewer
from cairn.runtime.tasks import Tasks
from cairn.services.sync.counting import catch_up_count
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.tails import Tails
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import BEN, new_room, say

ROOM = "!a:cairn.test"


class Follower:
    """A front with one device of Ben's."""

    def __init__(self, local, tasks):
        self.local = local
        front = SimpleNamespace(cluster=local.cluster, feeds=local.feeds, tasks=tasks)
        self.tails = Tails(front, lambda: None)
        self.tail = self.tails.take(ROOM)

    async def ada_says(self, count):
        for _ in range(count):
            entry = await self.local.on_shard(0, lambda shard: say(require_room(shard, ROOM)))
        await eventually(lambda: self.tail.position >= entry.position, 60)

    async def count(self):
        return (await self.local.call(count_unread, 0, Viewer(BEN), [ROOM]))[ROOM]

    async def cut(self):
        await self.local.call(compact_room, ROOM, 3)

    async def fail_over(self, meanwhile=None):
        follow, may_follow = self.tails.follow, asyncio.Event()

        async def follow_later(room_ids):
            await may_follow.wait()
            await follow(room_ids)

        self.tails.follow = follow_later
        await self.local.reopen(0)
        await eventually(lambda: self.tails.mending, 60)
        if meanwhile:
            await meanwhile()
        may_follow.set()
        await eventually(lambda: not self.tails.mending, 60)

    def goes_on_from(self, unread):
        return catch_up_count(unread, self.tail, View(10), Viewer(BEN), Excerpt(News(ROOM)))


@pytest.fixture
async def front(tmp_path):
    def with_ben(shard):
        room = new_room(shard, "11")
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, with_ben)
        follower = Follower(local, tasks := Tasks())
        await follower.tails.follow([ROOM])
        yield follower
        tasks.cancel()


async def test_after_a_cut_that_came_while_its_feed_was_lost(front):
    await front.ada_says(10)
    unread = await front.count()
    await front.fail_over(meanwhile=front.cut)
    await front.ada_says(1)
    assert not front.goes_on_from(unread)
    assert front.goes_on_from(await front.count())


async def test_after_a_cut_of_messages_that_it_had_yet_to_count(front):
    unread = await front.count()
    await front.ada_says(10)
    await front.cut()
    await front.ada_says(1)
    assert not front.goes_on_from(unread)


async def test_not_after_a_failover_with_no_new_cut(front):
    await front.ada_says(10)
    await front.cut()
    await front.ada_says(1)
    unread = await front.count()
    await front.fail_over()
    await front.ada_says(1)
    assert front.goes_on_from(unread)
    assert unread.counts == (await front.count()).counts
