"""What a member's gap costs a shard that has just opened: `python -m tests.rooms.gap_benchmark`.

The room has a long past of members coming and going, and a quarter of the gap is more of that, as
in `everyday`. The cache of blocks is small, since in a real worker many rooms share it.
"""

import argparse
import asyncio
import os
import random
import tempfile
import time
from unittest.mock import patch

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.tree import Tree
from cairn.rooms import indexers  # noqa: F401
from cairn.rooms.history.pages import Walk, read_messages
from cairn.rooms.views.filters import EVERYTHING
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.updates import ROOM
from cairn.runtime.memory import CLASSES, MIB
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive


def build(shard, past, gap):
    """Returns the room's ID, and the position at which the gap begins."""
    rng, present, since = random.Random(1), ["@first:b.test"], 0
    branch = Branch(room := new_room(shard))
    receive(room, branch.member(present[0]))
    for number in range(past + gap):
        since = room.position if number == past else since
        dice, index = rng.random(), rng.randrange(len(present))
        if number >= past and rng.random() > 0.25:
            event = branch.say(present[index], body=os.urandom(30).hex())
        elif dice < 0.5 or len(present) == 1:
            present.append(f"@guest{number}:b.test")
            event = branch.member(present[-1])
        elif dice < 0.85:
            event = branch.member(present.pop(index), "leave")
        else:
            event = branch.member(present[index], displayname=str(number))
        receive(room, event)
        shard.pause()
        if (past + gap - 1 - number) % 4000 == 0:
            settle(shard)
    return room.room_id, since


def fill(shard, room_id, since):
    start, count, began = None, 0, time.process_time()
    with patch.object(Tree, "read", autospec=True, side_effect=Tree.read) as read:
        while start or not count:
            walk = Walk(start, f"p{since}", True, 1000, EVERYTHING)
            page = read_messages(shard, room_id, Viewer(ADA), walk)
            start, count = page.end, count + len(page.events)
    print(f"{count} events: {read.call_count} reads, {time.process_time() - began:.2f} s of CPU")


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--past", type=int, default=40_000)
    parser.add_argument("--gap", type=int, default=15_000)
    options = parser.parse_args()
    CLASSES["blocks"].limit_bytes = 12 * MIB
    with (
        tempfile.TemporaryDirectory() as directory,
        patch.multiple(ROOM, is_followed=lambda *_: True, add=lambda *_, **__: None),
    ):
        async with LocalCluster(directory, shards=1, engine="sqlite") as local:
            built = await local.on_shard(0, lambda shard: build(shard, options.past, options.gap))
            await local.reopen(0)
            for _ in ("cold", "shared"):
                await local.on_shard(0, lambda shard: fill(shard, *built))


if __name__ == "__main__":
    asyncio.run(main())
