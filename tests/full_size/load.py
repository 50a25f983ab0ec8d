"""`python -m tests.full_size.load`: give a new cluster the counts of a large, old one.

Its nodes must run with `tests/full_size/hook` on `PYTHONPATH`, and take no traffic meanwhile.
"""

import asyncio
import time
from pathlib import Path

import click

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.sealed.policy import FAN_IN, MAX_HOT_WRITES, MAX_PART_ROWS
from cairn.runtime.tasks import Tasks
from tests.full_size.filling import add_anchors, add_blob

BLOBS_AT_ONCE = 32


async def load(path, anchors, blobs, blob_bytes):
    access, tasks = Access(Home(path)), Tasks()
    shards = access.charter.shard_count
    cluster = Cluster("", shards, access.dialer)

    async def follow_view():
        (rows,) = await access.log.read([directory.VIEW_SPAN])
        cluster.adopt(directory.parse_view(rows))

    async def add_blobs(numbers):
        for number in numbers:
            await cluster.call(add_blob, number % shards, blob_bytes)

    await follow_view()
    tasks.repeat(follow_view, 0.5)
    try:
        started = time.monotonic()
        counts = enumerate(anchors_by_shard(anchors, shards))
        await asyncio.gather(*[_add_runs(cluster, index, count) for index, count in counts])
        click.echo(f"{anchors:,} anchors in {time.monotonic() - started:.0f} s", err=True)
        started, numbers = time.monotonic(), iter(range(blobs))
        await asyncio.gather(*[add_blobs(numbers) for _ in range(BLOBS_AT_ONCE)])
        click.echo(f"{blobs:,} blobs in {time.monotonic() - started:.0f} s", err=True)
    finally:
        tasks.cancel()
        await access.close()


def anchors_by_shard(anchors, shards, rooms=9000):
    """Rooms have Zipf's popularity, and are dealt to the shards in turn."""
    weights = [sum(1 / (n + 1) for n in range(index, rooms, shards)) for index in range(shards)]
    others = [int(anchors * weight / sum(weights)) for weight in weights[1:]]
    return [anchors - sum(others), *others]


async def _add_runs(cluster, index, left):
    """Oldest and largest first, in the sizes that merging leaves."""
    is_bottom = True
    while left:
        size = left if left <= MAX_HOT_WRITES else left - left // FAN_IN
        rank, pieces = 0, -(-size // MAX_PART_ROWS)
        for piece in range(pieces):
            rows = len(range(piece, size, pieces))
            rank = await cluster.call(add_anchors, index, rank, piece, pieces, rows, is_bottom)
        left, is_bottom = left - size, False


@click.command()
@click.option("--dir", "path", type=Path, required=True, help="The cluster's directory.")
@click.option("--anchors", default=1_000_000_000)
@click.option("--blobs", default=650_000)
@click.option("--blob-bytes", default=27_000)
def main(path, anchors, blobs, blob_bytes):
    asyncio.run(load(path, anchors, blobs, blob_bytes))


if __name__ == "__main__":
    main()
