"""What a cut costs as a room grows: `python -m tests.rooms.cut_benchmark`.

The room gains members, and at each size is cut after 2,000 more changes of membership. Times are
the CPU time of the event loop's thread, and then the wall time.
"""

import argparse
import asyncio
import gc
import tempfile
import time

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.cache import BLOCKS
from cairn.node.assignment import GC_THRESHOLDS
from cairn.rooms.compaction.digest import digest_of
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.compaction.tally import TALLIES
from tests.rigs.local import LocalCluster
from tests.rooms.room_benchmark import Bench, churn, report

CHANGES, KEPT = 2000, 1000


async def timed(bench, work):
    await bench.local.on_shard(0, settle)
    await asyncio.sleep(5)  # for the snapshot that follows
    BLOCKS.clear()
    cpu_s, wall_s = time.thread_time(), time.monotonic()
    await bench.on_room(work)
    return [round(time.thread_time() - cpu_s, 3), round(time.monotonic() - wall_s, 3)]


def cut(room):
    return compact_room(room.shard, room.room_id, KEPT).checkpoint


async def grow(bench, sizes):
    events, fed = churn(await bench.start(), bench.chance, 0, max(sizes)), 0
    for size in sizes:
        fed += (await bench.feed(events, size - fed))["events"]
        figures = {"state_events": (await bench.on_room(cut)).state_events}
        await bench.feed(events, CHANGES)
        figures["next_cut_s"] = await timed(bench, cut)
        await bench.feed(events, CHANGES)
        TALLIES.clear()
        figures["new_owners_cut_s"] = await timed(bench, cut)
        figures["whole_digest_s"] = await timed(bench, lambda r: digest_of(r, r.checkpoint.state))
        report(f"{size} events", figures)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=int, nargs="+", default=[10_000, 50_000, 200_000])
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(directory, shards=1, budget=50 << 30) as local:
            await grow(Bench(local), parser.parse_args().events)


if __name__ == "__main__":
    asyncio.run(main())
