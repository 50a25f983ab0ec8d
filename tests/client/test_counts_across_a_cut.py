"""A front takes compacted messages out of a count, or asks the shard if it cannot be sure."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.notifications import tallies
from cairn.rooms.registry import require_room
from cairn.rooms.sync.catch_up import count_unread
from cairn.rooms.views.news import News, View, Viewer
from cairn.runtime.tasks import Tasks
from cairn.services.sync.counting import catch_up_count
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.tails import Tails
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, BEN, new_room, say
from tests.rooms.test_counts_by_own_rules import send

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


async def test_not_after_a_cut_of_messages_that_it_had_counted(front):
    await front.ada_says(10)
    unread = await front.count()
    await front.ada_says(2)
    await front.cut()
    await front.ada_says(1)
    assert front.goes_on_from(unread)
    assert unread.totals() == (await front.count()).totals() == (4, 0)


async def test_not_after_a_failover_with_no_new_cut(front):
    await front.ada_says(10)
    await front.cut()
    await front.ada_says(1)
    unread = await front.count()
    await front.fail_over()
    await front.ada_says(1)
    assert front.goes_on_from(unread)
    assert unread.counts == (await front.count()).counts


async def test_after_a_cut_among_messages_from_before_tallies(front, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(tallies, "note", lambda *_: None)
        await front.ada_says(10)
    unread = await front.count()
    await front.cut()
    await front.ada_says(1)
    assert not front.goes_on_from(unread)


def act(shard, chance, sent, is_plain):
    """One thing that bears on Ben's counts. `sent` has each message's ID and thread."""
    room, thread = require_room(shard, ROOM), chance.choice(["main", "main", *dict(sent[:2])])
    link = (
        {} if thread == "main" else {"m.relates_to": {"rel_type": "m.thread", "event_id": thread}}
    )
    content, roll = {"msgtype": "m.text", "body": "hi"} | link, chance.random()
    if roll < 0.1:
        compact_room(shard, ROOM, chance.randrange(1, 30))
    elif roll < 0.14 and sent:
        event_id, thread = chance.choice(sent[-5:])
        add_receipt(shard, ROOM, BEN, "m.read", event_id, chance.choice([thread, ""]))
    elif roll < 0.16:
        send(room, BEN, "m.room.message", content)
    elif roll < 0.25:
        send(room, ADA, "m.room.message", content | {"msgtype": "m.notice"})
    elif roll < 0.27 and not is_plain:
        send(room, ADA, "m.room.message", content | {"m.mentions": {"user_ids": [BEN]}})
    elif roll < 0.3 and not is_plain:
        send(room, ADA, "m.room.message", {"msgtype": "m.text", "body": str(roll)}, "state")
    elif roll < 0.32 and sent and not is_plain:
        send(room, ADA, "m.room.redaction", {"redacts": chance.choice(sent[-5:])[0]})
    else:
        thread, content = (
            ("main", {"msgtype": "m.text", "body": "root"}) if len(sent) < 2 else (thread, content)
        )
        sent.append((send(room, ADA, "m.room.message", content).event.event_id, thread))


@pytest.mark.parametrize("is_plain", [True, False])
@pytest.mark.parametrize("seed", range(3))
async def test_a_count_that_goes_on_through_cuts_is_the_shards(front, seed, is_plain):
    chance, sent, unread, kept = random.Random(seed), [], await front.count(), 0
    for _ in range(80):
        for _ in range(chance.randrange(5)):
            await front.local.on_shard(0, lambda shard: act(shard, chance, sent, is_plain))
        await front.ada_says(1)
        is_cut, true = unread.through < front.tail.cut_at, await front.count()
        if front.goes_on_from(unread):
            kept += is_cut
            assert by_thread(unread) == by_thread(true)
        else:
            unread = true
    assert kept >= (8 if is_plain else 1)


def by_thread(unread):
    return {thread: count[:2] for thread, count in unread.counts.items() if count[0]}
