"""Every wrong order that a reader gets comes from a link that was missing, and every gap is marked.

The readers and their checks are those of `test_slow_readers`. In one process they can be much
further behind, and the events also wait in the inbox, and are shown or crossed to from there.
"""

import json
import random
from collections import Counter
from copy import copy
from functools import partial

import pytest

from cairn.federation.fetch.shard import gaps, releasing, stranding
from cairn.federation.receive.shard.receiving import receive_events
from cairn.rooms import indexers  # noqa: F401
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.history.cursors import position_token
from cairn.rooms.history.pages import Walk, read_messages
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.registry import require_room
from cairn.rooms.sync.stretch import Stretch
from cairn.rooms.views.filters import EVERYTHING
from cairn.rooms.views.news import News, View, Viewer
from cairn.rooms.views.sight import Sight
from tests.client import test_slow_readers as slow
from tests.federation.test_timelines_end_as_the_whole_graph import release_now
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, say, whole_timeline
from tests.rooms.test_closing_gaps import EVE, peopled

STEPS = 150


class World(slow.World):
    """An event is `learned` when it is received, even if it then waits unseen."""

    def __init__(self, room, seed):
        self.room, self.rng, self.step = room, random.Random(seed), 0
        self.learned, self.late, self.events, self.tips = {}, [], {}, [Branch(room)]

    def parents(self, event_id):
        return [each for each in self.events[event_id].prev_events if each in self.events]

    def listed(self):
        return {entry.event.event_id for entry in whole_timeline(self.room, limit=100)[0]}

    def waiters(self):
        backlog = self.room.shard.local(Inbox).backlogs.get(self.room.room_id)
        return backlog.waiters if backlog else {}

    def push(self, event):
        assert receive_events(self.room.shard, 0, "evil.test", [event]) == {}
        self.learned.setdefault(event.event_id, self.step)

    def speak(self):
        recent = self.tips[-4:]
        branch = copy(self.rng.choice(recent) if self.rng.random() < 0.3 else recent[-1])
        other = self.rng.choice(recent)
        also = other.parents if self.rng.random() < 0.3 and other.parents != branch.parents else ()
        branch.depth = max(branch.depth, other.depth if also else 0)
        event = branch.say(EVE, str(self.step), also)
        self.tips.append(branch)
        self.events[event.event_id] = event
        (self.late.append if self.rng.random() < 0.3 else self.push)(event)

    def speak_here(self):
        event = (entry := say(self.room, str(self.step))).event
        self.events[event.event_id], self.learned[event.event_id] = event, self.step
        self.tips.append(Branch(self.room, entry))

    def send_late(self):
        if self.late:
            self.push(self.late.pop(self.rng.choice((0, self.rng.randrange(len(self.late))))))

    def show(self):
        if self.waiters():
            backlog = self.room.shard.local(Inbox).backlogs[self.room.room_id]
            backlog.note_overdue(self.rng.choice(list(backlog.holes.values())))
            stranding.show_stranded(self.room.shard, self.room.room_id)

    def cross(self):
        if room := self.waiters() and self.room:
            event = self.events[self.rng.choice(list(self.waiters()))]
            states = dict.fromkeys(room.missing_for([event]).parents, room.current)
            gaps.cross(room.shard, room.room_id, event.event_id, states, {}, True)

    def cut(self):
        compact_room(self.room.shard, self.room.room_id, self.rng.choice((0, 5, 20, 40)))


class Reader(slow.Reader):
    """`member` is a viewer."""

    def act(self):
        rng, unfilled = self.world.rng, [each for each in self.segments if each.start]
        if unfilled and not self.has_lost_a_reply and rng.random() < 0.6:
            self.page(rng.choice(unfilled))
        else:
            self.sync(is_lost=rng.random() < 0.15)

    def sync(self, is_lost=False):
        room, self.has_lost_a_reply = self.world.room, is_lost
        news, sight = News(room.room_id), Sight(room, self.member)
        Stretch(sight, View(self.limit), news, self.since, room.position).add_timeline()
        if not is_lost:
            events = self.take(map(json.loads, news.timeline))
            start = news.prev_batch if news.is_limited else None
            self.segments.append(slow.Segment(events, position_token(self.since), start))
            self.since = room.position

    def page(self, segment):
        world, room = self.world, self.world.room
        limit = world.rng.choice((1, 2, 5, 50))
        walk = Walk(segment.start or None, segment.since, True, limit, EVERYTHING, True)
        chunk = read_messages(room.shard, room.room_id, self.member, walk)
        segment.events[:0] = self.take(map(json.loads, chunk.events[::-1]))
        segment.start = chunk.end
        if chunk.cut:
            self.excuse(set(filter(room.events.find, world.learned)) - world.listed())
        if chunk.gap:
            listed = world.listed() & world.events.keys()
            self.excuse({parent for child in listed for parent in world.parents(child)} - listed)

    def finish(self):
        self.sync()
        for segment in self.segments:
            while segment.start:
                self.page(segment)
        assert self.world.learned.keys() - self.shown.keys() <= self.excused, "an unmarked gap"
        return self.wrong_orders([each for segment in self.segments for each in segment.events])

    def wrong_orders(self, order):
        self.check_order(order)
        return sum(not self.world.ancestors([e]).isdisjoint(order[n:]) for n, e in enumerate(order))


class Walker(Reader):
    """Walks back from the end to the start, again and again."""

    def act(self):
        if not self.segments:
            self.segments, self.shown = [slow.Segment([], None, None)], {}
        self.page(walk := self.segments[0])
        if walk.start is None:
            self.counts.update({"walks": 1, "paged late": self.wrong_orders(walk.events)})
            self.segments = []


def begin(seed, counts, shard):
    world = World(room := peopled(shard, "10", str(seed)), seed)
    readers = []
    for number, kind in enumerate([Reader] * 4 + [Walker] * 2):
        viewer = Viewer(ADA, f"DEVICE{number}")
        limit = world.rng.choice((1, 3, 100))
        readers.append(reader := kind(world, viewer, limit))
        reader.since, reader.counts = room.position, counts
    return world, readers


def take_step(world, readers, change, shard):
    world.room = require_room(shard, world.room.room_id)
    releasing.sort_trays(shard, world.room.room_id) if change is None else change()
    stranding.judge_stranded(shard)
    for reader, eagerness in zip(readers, (1.0, 0.5, 0.1, 0.02, 1.0, 0.4), strict=True):
        if world.rng.random() < eagerness:
            reader.act()


async def search(tmp_path, monkeypatch, seeds):
    """Gives how often the readers met the limit."""
    for module in (releasing, gaps):  # At once, so that a seed repeats.
        monkeypatch.setattr(module, "release_later", release_now)
    counts = Counter()
    async with LocalCluster(tmp_path, shards=1) as local:
        for seed in seeds:
            world, readers = await local.on_shard(0, partial(begin, seed, counts))
            changes = world.speak, world.speak_here, world.send_late, world.show, world.cross
            changes += world.cut, None
            for world.step in range(STEPS + 100):
                [change] = world.rng.choices(changes, (50, 6, 12, 15, 6, seed % 3, 0.3))
                if world.step >= STEPS and not world.late:
                    break
                if (change := change if world.step < STEPS else world.send_late) is None:
                    await local.reopen(0)
                await local.on_shard(0, partial(take_step, world, readers, change))
            for reader in readers[:4]:
                counts["synced late"] += await local.on_shard(0, lambda _, r=reader: r.finish())
    return counts


@pytest.mark.parametrize("seeds", [(5, 16, 128, 322), (22, 35, 53, 271)])
async def test_only_a_missing_link_puts_a_child_first(tmp_path, monkeypatch, seeds):
    counts = await search(tmp_path, monkeypatch, seeds)
    assert counts["walks"] and counts["synced late"]
