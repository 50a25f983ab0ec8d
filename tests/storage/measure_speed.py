"""Prints the engine and sealed-table timings that docs/developers/storage.md quotes.

Run it with `python -m tests.storage.measure_speed`.
"""

import asyncio
import random
import tempfile
import time
from pathlib import Path

from cairn.cluster.sealed import SealedTable, settle
from cairn.cluster.sealed.cache import BLOCKS, NEW_BLOBS
from cairn.cluster.shard.tables import Keep, Retention
from cairn.storage.engines import ENGINES, open_engine
from tests.rigs.local import LocalCluster

ROWS = 500_000
ANCHORS = SealedTable(19, "anchors", Retention(Keep.FLOOR, "Measured."), is_filtered=True)


def timed(name, work, items, each=1):
    started = time.process_time()
    for item in items:
        work(item)
    print(f"{name:44} {1e6 * (time.process_time() - started) / len(items) / each:8.1f} us")


def measure_engine(kind, directory, rng):
    engine = open_engine(kind, directory / kind, 1 << 30)
    keys = [rng.randbytes(16) for _ in range(ROWS)]
    batches = [[(key, key * 6) for key in keys[at : at + 200]] for at in range(0, ROWS, 200)]
    timed(f"{kind}: write, for each row", engine.write, batches, 200)
    some = rng.sample(keys, 30_000)
    timed(f"{kind}: get", engine.get, some)
    timed(f"{kind}: get, absent", lambda key: engine.get(key + b"!"), some)
    timed(f"{kind}: scan 10", lambda key: engine.scan(key, b"\xff" * 17, 10), some)
    timed(f"{kind}: seek down", lambda key: engine.scan(b"", key, 1, True), some)
    engine.close()


async def measure_sealed(directory, rng):
    keys = [rng.randbytes(10) for _ in range(2 * ROWS)]

    def fill(shard):
        for number, key in enumerate(keys, 1):
            ANCHORS.put(shard, key, number.to_bytes(9))
            shard.pause()
            if number % 22_000 == 0 or number == len(keys):
                settle(shard)

    def look(shard):
        some = rng.sample(keys, 30_000)
        print("runs:", len(ANCHORS.tree(shard).manifest.runs))
        timed("sealed: get, absent", lambda key: ANCHORS.get(shard, key[::-1]), some)
        timed("sealed: get, filling the cache", lambda key: ANCHORS.get(shard, key), some[:300])
        timed("sealed: get, cached", lambda key: ANCHORS.get(shard, key), some[:300] * 20)
        BLOCKS.memory.limit_bytes = 0
        timed("sealed: get, from the vault", lambda key: ANCHORS.get(shard, key), some[-300:])

    async with LocalCluster(directory / "cluster", shards=1) as local:
        started = time.process_time()
        await local.on_shard(0, fill)
        cpu_us = 1e6 * (time.process_time() - started) / len(keys)
        print(f"{'sealed: put, commit and seal (worker CPU)':44} {cpu_us:8.1f} us")
        await local.on_shard(0, look)


def main():
    NEW_BLOBS.memory.limit_bytes = 0
    with tempfile.TemporaryDirectory() as directory:
        for kind in ENGINES:
            measure_engine(kind, Path(directory), random.Random(1))
        asyncio.run(measure_sealed(Path(directory), random.Random(1)))


if __name__ == "__main__":
    main()
