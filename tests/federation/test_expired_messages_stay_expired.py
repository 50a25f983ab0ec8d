"""Random graphs with false dates, gaps and expiry, whose events all come again in every way."""

import os
import random
from contextlib import suppress
from copy import copy

import pytest

from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.identifiers import server_of
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.model import ACCEPTED, Missing
from cairn.runtime.errors import Unavailable
from tests.federation.test_doubted_messages import settle
from tests.rigs.peer_history import PeerHistory
from tests.rooms.room_rig import Branch, new_room, receive, say, whole_timeline
from tests.rooms.test_room_expired_history import BOB, CAROL, drop_hashes

SEEDS = range(int(os.environ.get("CAIRN_TEST_GRAPHS", 16)))
DAY_MS = 86_400_000


class Story:
    def __init__(self, shard, peer, seed):
        self.random, self.peer = random.Random(seed), peer
        self.room = room = new_room(shard, self.random.choice(["2", "10", "12"]), str(seed))
        self.branches = [branch := Branch(room)]
        branch.clock -= 60_000
        receive(room, branch.member(BOB), branch.member(CAROL))
        self.state, self.now, self.written = room.current, branch.clock, []
        self.shown, self.gone = set(), set()

    def write(self):
        choose, self.now = self.random, self.now + 1
        base, other = choose.choice(self.branches[-3:]), choose.choice(self.branches)
        branch = copy(base)
        branch.clock = self.now + DAY_MS * (choose.random() < 0.4)
        also = other.parents if choose.random() < 0.3 and other is not base else []
        branch.depth = max(branch.depth, other.depth) if also else branch.depth
        event = branch.say(choose.choice([BOB, CAROL]), str(self.now), also)
        self.branches.append(branch)
        self.written.append(event)
        self.peer.hold(event)
        if choose.random() < 0.7:
            self.deliver(event)

    def deliver(self, event):
        room, way = self.room, self.random.choice(["push", "walk", "cross", "backfill"])
        missing = self._unplaced_ancestors(event)
        if way == "push" and not missing:
            receive_events(room.shard, 0, server_of(event.sender), [event])
            return
        with room.writing():
            room.note_fetched([*missing, event])
            for each in missing if way in ("push", "walk") else ():
                room.receive(each)
            outcome = room.receive(event, dict.fromkeys(event.prev_events, self.state))
            assert not isinstance(outcome, Missing)
            if way == "backfill":
                room.backfill(missing)

    def _unplaced_ancestors(self, event):
        found, pending = set(), [event]
        while pending:
            for parent in set(self.room.missing_for([pending.pop()]).parents) - found:
                found.add(parent)
                pending.append(self.peer.events[parent])
        return [each for each in self.peer.events.values() if each.event_id in found]

    def expire(self):
        room = self.room
        for _ in range(self.random.choice([0, 5])):
            say(room, "ours")
        self.look()
        compact_room(room.shard, room.room_id, self.random.choice([0, 1, 4]))
        expire_anchors(room.shard, room.room_id, 2**62)

    def look(self):
        entries = whole_timeline(self.room, limit=500)[0]
        self.peer.hold(*(entry.event for entry in entries))
        now = {entry.event.event_id for entry in entries if entry.verdict is ACCEPTED}
        assert now.isdisjoint(self.gone)
        self.gone |= self.shown - now
        self.shown = now

    def step(self, _):
        roll = self.random.random()
        if roll < 0.12:
            self.expire()
        elif roll < 0.45 and self.written:
            self.deliver(self.random.choice(self.written))
        else:
            self.write()
        self.look()


@pytest.mark.parametrize("seed", SEEDS)
async def test_no_message_is_shown_again(tmp_path, monkeypatch, seed):
    if seed % 2:
        drop_hashes(monkeypatch)
    async with PeerHistory.running(tmp_path, monkeypatch) as peer:
        story = await peer.local.on_shard(0, lambda shard: Story(shard, peer, seed))
        for step in range(60):
            await peer.local.on_shard(0, story.step)
            if step % 4 == 0:
                with suppress(Unavailable):
                    await settle(peer, story.room.room_id)
