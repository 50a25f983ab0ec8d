"""How long a room's writes wait while it is cut and corrected, with a gap open from its start.

    python -m tests.rooms.correction_benchmark --events 2000000

A peer's word for the gap has a false topic, and lacks a member. One event in ten merges a fork,
one in a thousand is that member's and so is rejected, and one in 5,000 changes the state. The room
is cut to its end, and then the missing parent comes. Meanwhile a member speaks every 50 ms.
"""

import argparse
import asyncio
import gc
import tempfile
import time
from functools import partial

from cairn.node.assignment import GC_THRESHOLDS
from cairn.node.features import load_features
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.gaps import corrections
from cairn.rooms.model import ACCEPTED
from cairn.rooms.registry import require_room
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, facts, receive, say, state_ids
from tests.rooms.test_closing_gaps import EVE, MOD, TOPIC, across, peopled

NEW, BATCH = "@new:peer.test", 5000


class Story:
    def __init__(self, shard):
        room = peopled(shard)
        self.room_id, self.branch = room.room_id, (branch := Branch(room))
        stray = Branch(room).event(MOD, TOPIC, {"topic": "false"}, "")
        false = branch.state | {stray.key: stray.event_id}
        self.missing, self.rejected = branch.member(NEW), []
        with room.writing():
            room.add_outliers([stray, self.missing])
            across(room, branch.say(EVE), room.state_from_ids(false.values()))

    def grow(self, room):
        branch, events = self.branch, [self.branch.member(EVE, displayname=str(room.head.last))]
        for index in range(1, BATCH):
            if index % 1000 == 500:
                events.append(branch.say(NEW))
                self.rejected.append(events[-1].event_id)
            else:
                also = [events[-3].event_id] if index % 10 == 9 else []
                events.append(branch.say(EVE, also=also))
        receive(room, *events)

    def check(self, room):
        assert state_ids(room) == self.branch.state and len(room.extremities) == 1
        assert {facts(room, each)[0] for each in self.rejected} == {ACCEPTED}


async def beside_a_member(name, on_room, work):
    """Each wait is from asking for the room's lock to having it."""
    waits, sends, began = [], [], time.monotonic()

    def speak(room):
        asked = time.monotonic()
        with room.writing():
            waits.append(time.monotonic() - asked)
            say(room)

    task = asyncio.ensure_future(work)
    while not task.done():
        asked = time.monotonic()
        await on_room(speak)
        sends.append(time.monotonic() - asked)
        await asyncio.wait([task], timeout=0.05)
    await task
    print(f"{name}: {time.monotonic() - began:.0f} s, beside {len(sends)} sends")
    for label, times in ("waits for the room", sorted(waits)), ("whole sends", sorted(sends)):
        figures = (1000 * times[int(share * (len(times) - 1))] for share in (0.5, 0.99, 1))
        print("  {}: median {:.0f} ms, p99 {:.0f} ms, longest {:.0f} ms".format(label, *figures))


async def run(local, events):
    story = await local.on_shard(0, Story)

    def on_room(work):
        return local.on_shard(0, lambda shard: work(require_room(shard, story.room_id)))

    async def correct():
        await on_room(lambda room: receive(room, story.missing))
        while await on_room(corrections.next_slot):
            await asyncio.sleep(0.2)

    for _ in range(events // BATCH):
        await on_room(story.grow)
    cut = partial(compact_room, room_id=story.room_id, keep_newest=0)
    await beside_a_member("The cut", on_room, local.on_shard(0, cut))
    await beside_a_member("The correction", on_room, correct())
    await on_room(story.check)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, default=200_000)
    events = parser.parse_args().events
    load_features()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(directory, shards=1, budget=50 << 30) as local:
            await run(local, events)


if __name__ == "__main__":
    asyncio.run(main())
