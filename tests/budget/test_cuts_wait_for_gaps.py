"""A cut for space stops short of what an open gap leaves undecided, while there is room to."""

import asyncio
from itertools import count
from types import SimpleNamespace

import pytest

from cairn.cluster.shard.level import LEVEL
from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.compaction.surveying import Stored, message_ages
from cairn.rooms.model import END, Verdict
from cairn.rooms.registry import require_room
from cairn.services.budget import freeing
from cairn.services.budget.policy import Gauge
from tests.budget.test_sharing import MB, lost, room, share
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import Branch, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, MOD, TOPIC, across, fill, peopled
from tests.rooms.test_link_behind_a_cut import hidden_by_a_stale_extremity, verdicts

DAY_S = 86_400


class Story:
    """One room, of whose messages the governor wants to cut about two thirds."""

    def __init__(self, local, monkeypatch):
        self.local, self.monkeypatch, self.seconds = local, monkeypatch, count(0, 10)
        self.room_id = None
        monkeypatch.setattr(freeing, "room_weights", lambda *_: asyncio.sleep(0, {self.room_id: 1}))

    async def tell(self, work):
        def on_room(shard):
            self.room_id = self.room_id or peopled(shard).room_id
            return work(require_room(shard, self.room_id))

        return await self.local.on_shard(0, on_room)

    def talk(self, room, rounds):
        branch = Branch(room, room.entry(room.head.tips[-1].number))
        for _ in range(rounds):
            pass_time(self.monkeypatch, next(self.seconds))
            receive(room, *(branch.say(MOD, "a" * 1500) for _ in range(16)))
            room.shard.pause()
        pass_time(self.monkeypatch, next(self.seconds))

    async def govern(self, day, unused):
        pass_time(self.monkeypatch, day * DAY_S)
        rooms = await self.local.call(message_ages, 0)
        size = await self.tell(lambda room: room.head.last - room.head.cut) * 10_000
        gauge = Gauge(100 * MB, 0, size, shares=unused, outage=90 * MB - unused - 600_000)
        meter = SimpleNamespace(
            ages=lambda: asyncio.sleep(0, rooms),
            stored=lambda: asyncio.sleep(0, [("messages", Stored(size))]),
            survey=lambda: asyncio.sleep(0),
            parity_cost=lambda: 1,
            pool=int,
            row_cost=int,
            gauge=lambda: gauge,
        )
        front = SimpleNamespace(cluster=self.local.cluster, settings=self.local.settings)
        _, sharing = await freeing.weigh_rooms(front, meter)
        await freeing.cut_history(front, sharing.cut())

    async def govern_until_rest(self, day, unused=30 * MB):
        for _ in range(6):
            await self.govern(day, unused)
        return await self.tell(lambda room: room.head.cut)


@pytest.fixture
async def story(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, shards=1) as local:
        story = Story(local, monkeypatch)
        await story.tell(lambda room: story.talk(room, 3))
        yield story


def false_topic(room):
    """Gives the missing parent, and the true topic."""
    branch = Branch(room)
    stray = Branch(room).event(MOD, TOPIC, {"topic": "false"}, "")
    parent = branch.say(EVE)
    with room.writing():
        room.add_outliers([stray])
        word = room.state_from_ids((branch.state | {stray.key: stray.event_id}).values())
    across(room, branch.say(EVE), word)
    return parent, branch.state[stray.key]


@pytest.mark.parametrize("unused", [30 * MB, MB])
async def test_the_cut_waits_if_there_is_room_and_a_false_state_is_corrected_anyway(story, unused):
    parent, true = await story.tell(false_topic)
    child = await story.tell(lambda room: room.head.last)
    await story.tell(lambda room: story.talk(room, 12))
    assert (0 < await story.govern_until_rest(2, unused) < child) == (unused > MB)
    await story.tell(lambda room: receive(room, parent))
    assert (await story.tell(state_ids))[TOPIC, ""] == true


async def test_a_pardoned_message_is_shown_and_stays_for_the_least_age(story):
    def shown(room):
        page = room.timeline(END, 1000, backwards=True)
        return {entry.event.event_id for entry in page.entries} >= {e.event_id for e in hidden}

    gap, hidden = await story.tell(hidden_by_a_stale_extremity)
    await story.tell(lambda room: story.talk(room, 12))
    assert await story.govern_until_rest(2)
    await story.tell(lambda room: fill(room, "pushed", *gap))
    assert await story.tell(lambda room: verdicts(room, *hidden)) == {Verdict.ACCEPTED}
    for day, is_kept in (5, True), (5.9, True), (6.1, False):
        await story.govern_until_rest(day)
        assert await story.tell(shown) == is_kept


@pytest.mark.parametrize("level", [7, 8])
async def test_an_ordered_cut_does_not_wait_and_says_so_if_it_fixes_states(story, caplog, level):
    await story.tell(lambda room: LEVEL.put(room.shard, value=level))
    await story.tell(false_topic)
    await story.local.call(compact_one_room, story.room_id, None, None, False)
    assert await story.tell(lambda room: room.head.cut == room.head.last)
    assert ("leaves undecided" in caplog.text) == (level == 7)


def test_no_other_room_is_cut_in_its_place():
    rooms = [room("!a", old=340), room("!b", old=330)]
    usual, waiting = lost(share(rooms)), share(rooms)
    waiting.spare({"!a": 1_000_000})
    assert usual == {"!a": 49, "!b": 39}
    assert lost(waiting) == {"!a": 10, "!b": 39}


def test_the_room_that_would_keep_most_is_cut_and_the_others_wait():
    sharing = share([room("!stranger", old=430), room("!b", old=300)])
    sharing.spare({"!stranger": 0, "!b": 0})
    assert lost(sharing).keys() == {"!stranger"} and 0 < sharing.spared < 20 * MB


def test_floods_and_uploads_come_first():
    for others, uploads in ([room("!flood", young=500)], 0), ([room("!b", old=300)], 290):
        sharing = share([room("!a", old=400), *others], uploads=uploads)
        sharing.spare({"!a": 0})
        assert not sharing.spared and "!a" in lost(sharing)
