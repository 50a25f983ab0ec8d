"""A worker frees 100 MB that lie between blocks which it still needs, and goes through a whole
round of its upkeep. Under traffic, it takes hours to scatter so much.
"""

import subprocess
import sys

WORKER = """
import asyncio, psutil
from cairn.node import garbage

async def upkeep():
    turns = iter(range(garbage.TRIM_EVERY + 1))
    garbage.aligned_rest_s = lambda _: int(next(turns, None) is None and task.cancel())
    await asyncio.wait([task := asyncio.create_task(garbage.collect_garbage())])
    assert task.cancelled()

blocks, before = [None] * 1000, psutil.Process().memory_info().rss
for number in range(1000):
    blocks[number] = b"x" * 110_000
kept = blocks[::20] + blocks[-1:]
blocks.clear()
asyncio.run(upkeep())
print((psutil.Process().memory_info().rss - before) >> 20)
"""


def test_it_is_given_back():
    grown_mib = int(subprocess.check_output([sys.executable, "-c", WORKER]))
    assert grown_mib < 50
