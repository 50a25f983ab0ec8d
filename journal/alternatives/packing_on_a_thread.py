"""Packing on a thread against packing in a child process, as the event loop feels it.

Run from the repository's root: python -m journal.alternatives.packing_on_a_thread
"""

import asyncio
import time
from functools import partial

from cairn.cluster.sealed.packer import PACKER
from cairn.cluster.sealed.packing import Recipe, pack_rows
from cairn.rooms.packs import EVENTS
from tests.storage.event_samples import Room


async def main():
    rows = [(n.to_bytes(12), row) for n, row in enumerate(Room(1, 200).rows("message", 15_000))]
    work = partial(pack_rows, Recipe(EVENTS, 4, 0, True, None), rows)
    await PACKER.run(partial(pack_rows, work.args[0], rows[:1]))
    for name, run in [("thread", asyncio.to_thread), ("process", PACKER.run)] * 2:
        task, turns, started = asyncio.ensure_future(run(work)), [], time.perf_counter()
        while not task.done():
            before = time.perf_counter()
            await asyncio.sleep(0)
            sum(range(5000))
            turns.append(time.perf_counter() - before)
        elapsed = time.perf_counter() - started
        print(f"{name}: {elapsed:.2f} s, {len(turns) / elapsed:.0f} turns/s, {max(turns):.3f} s")


asyncio.run(main())
