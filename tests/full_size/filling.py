"""Operations that fill a shard with made-up anchors and blobs. No release contains them."""

import os
import random
from functools import partial

import numpy as np

from cairn.cluster.sealed import rewriting
from cairn.cluster.sealed.packing import pack_rows
from cairn.cluster.shard.blobs import publish_blob, store_blob
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.rooms.store.event_store import FINGERPRINT_BYTES
from cairn.rooms.store.schema import ANCHORS


@command("full_size.add_anchors")
def add_anchors(
    shard: Shard, index: int, rank: int, piece: int, pieces: int, rows: int, is_bottom: bool
) -> int:
    """Add one part of a run. Returns the run's rank, which is new if none is given."""
    tree = ANCHORS.tree(shard)
    with shard.lock((tree, "merging")):
        rank = rank or tree.manifest.tick()
        work = partial(_pack, rewriting._recipe(tree, is_bottom), piece, pieces, rows)
        tree.change_parts(rewriting._store(tree, work, rank, tree.manifest.counter), [])
    return rank


@command("full_size.add_blob")
def add_blob(shard: Shard, index: int, size: int) -> None:
    publish_blob(shard, store_blob(shard, os.urandom(size)), size)


def _pack(recipe, piece, pieces, rows):
    """Random fingerprints in the piece's share of all. They lead to 256 rooms that do not exist."""
    rng, span = np.random.default_rng(), (1 << 8 * FINGERPRINT_BYTES) // pieces
    keys = sorted(piece * span + random.randrange(span) for _ in range(rows))
    values = np.zeros((rows, 10), np.uint8)
    values[:, :3] = 0xFF
    values[:, [3, 6, 7, 8]] = rng.integers(0, 256, (rows, 4), np.uint8)
    fingerprints = (key.to_bytes(FINGERPRINT_BYTES) for key in keys)
    return pack_rows(recipe, zip(fingerprints, values.view("V10")[:, 0].tolist(), strict=True))
