"""Times the restore of each shard of a stopped one-node server, as a failover would meet it.

    python -m tests.cluster.measure_restore cairn-data/nodes/node1

A busy worker spends a turn of its loop on other shards, and waits for each read of the vault.
"""

import asyncio
import sys
import tempfile
import time
from itertools import count, product
from pathlib import Path

from cairn.cluster import directory
from cairn.cluster.commit.replica import Replica
from cairn.runtime.scheduler import TURN_S
from cairn.storage.engines import ENGINES, open_engine
from cairn.storage.log import single
from cairn.storage.logs.embedded import EmbeddedLog
from cairn.storage.vault.fragment_files import FragmentFiles
from cairn.storage.vault.striped import StripedVault

READ_S = 0.04
ALLOWANCE_BYTES = 32 << 20


class DistantVault:
    def __init__(self, vault):
        self.vault = vault

    async def read(self, name):
        await asyncio.sleep(READ_S)
        return await self.vault.read(name)


async def keep_busy():
    while True:
        end = time.monotonic() + TURN_S
        while time.monotonic() < end:
            pass
        await asyncio.sleep(0)


async def time_restore(index, kind, log, vault, is_busy):
    with tempfile.TemporaryDirectory() as scratch:
        engine = open_engine(kind, Path(scratch), ALLOWANCE_BYTES)
        replica = Replica(index, engine, log, DistantVault(vault) if is_busy else vault)
        replica.is_awaited = True
        other_work = asyncio.create_task(keep_busy() if is_busy else asyncio.sleep(0))
        began = time.monotonic()
        await replica.catch_up()
        took_s = time.monotonic() - began
        other_work.cancel()
        engine.close()
    return took_s


async def main(node):
    log, files = EmbeddedLog(node / "log", ALLOWANCE_BYTES), FragmentFiles(node / "vault")
    vault = StripedVault(lambda: ["node"], lambda _: files)
    for index in count():
        (rows,) = await log.read([single(directory.manifest_key(index))])
        if not rows:
            break
        manifest = directory.parse_manifest(rows)
        print(
            f"Shard {index}: a snapshot of {manifest.snapshot_bytes:,} bytes, "
            f"{len(manifest.segments)} segments of {manifest.segment_bytes():,} bytes "
            f"and {manifest.trimmed - manifest.snapshot_sequence} records"
        )
        for is_busy, kind in product((False, True), ENGINES):
            took_s = await time_restore(index, kind, log, vault, is_busy)
            print(f"  {kind}, {'busy' if is_busy else 'idle'}: {took_s:.2f} s")
    vault.close()
    files.close()
    await log.close()


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
