"""A single node's log from an earlier release has no digest, and is checked against all else."""

import os
import random
import shutil
import tarfile
from contextlib import closing, suppress

import pytest

from cairn.cluster.commit.records import decode_record, encode_record, encode_segment
from cairn.cluster.commit.replica import Replica
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.directory import sequence_of
from cairn.cluster.shard.blobs import epoch_of
from cairn.cluster.shard.shard import POSITION_KEY
from cairn.node.directories import NodeDirectory
from cairn.node.log_parts import WholeLog
from cairn.storage.engines import open_engine
from cairn.storage.logs.embedded import PAGE_BYTES
from cairn.storage.vault.fragment import Fragment, Stripe, fingerprint_of
from cairn.storage.vault.fragment_format import file_name, preamble
from tests.operations.busy_keepsake import BUSY_KEEPSAKES
from tests.storage.test_embedded_log_damage import flip, rows_in


def unpacked(release, tmp_path):
    with tarfile.open(BUSY_KEEPSAKES / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    return NodeDirectory(Home(tmp_path / "data"), "node1")


async def upgrade(node):
    await WholeLog(Access(Home.around(node.path)), node).stop(is_gentle=True)
    return await rows_in(node.log)


def flush_the_engine(node, sequence, record):
    with closing(open_engine("rocksdb", node.engines / "0", 1 << 20)) as engine:
        Replica(2, engine, None, None).apply(sequence, 0, decode_record(record))


def write_a_segment(node, sequence, record, epochs_later=0):
    folder, blob = node.vault / "s2", encode_segment([record])
    epoch = max(epoch_of(f"s2/{path.name}") for path in folder.iterdir()) + epochs_later
    leaf, fragment = f"{epoch}-9999", Fragment(Stripe(0, 1, *fingerprint_of(blob)), 0)
    (folder / file_name(leaf, fragment)).write_bytes(preamble(f"s2/{leaf}", fragment, blob) + blob)


async def test_a_blob_of_an_owner_that_the_log_never_had_shows_lost_commits(tmp_path):
    write_a_segment(node := unpacked("0.5.0", tmp_path), 0, encode_record({}), epochs_later=1)
    with pytest.raises(SetupError, match="newest commits are missing"):
        await upgrade(node)


@pytest.mark.parametrize("witness", [flush_the_engine, write_a_segment])
@pytest.mark.parametrize("release", ["0.1.0", "0.5.0"])
async def test_a_lost_write_ahead_file_is_named_if_its_commits_left_a_trace(
    tmp_path, release, witness
):
    """These servers were killed before any had, so the test takes their next step for them."""
    rows = sorted(await upgrade(unpacked(release, tmp_path / "twin")))
    records = [row for row in rows if row[0].startswith(b"r/002/")]
    key, record = [row for row in records if POSITION_KEY in decode_record(row[1])][-1]
    witness(node := unpacked(release, tmp_path), sequence_of(key), record)
    kept = (node.log / "log.sqlite-wal").rename(tmp_path / "kept")
    for _ in range(2):
        with pytest.raises(SetupError, match="newest commits are missing"):
            await upgrade(node)
    damaged = shutil.copytree(node.log, tmp_path / "damaged")
    kept.replace(node.log / "log.sqlite-wal")
    whole = await upgrade(node)

    shutil.rmtree(node.log)
    (damaged.rename(node.log) / "accept-loss").touch()
    assert await upgrade(node) != whole


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])
async def test_a_zeroed_page_or_a_flipped_bit_changes_no_row(tmp_path, release):
    node, rng = unpacked(release, tmp_path), random.Random(1)
    shutil.rmtree(node.engines)
    sound = shutil.copytree(node.log, tmp_path / "sound")
    whole, path = await upgrade(node), node.log / "log.sqlite"
    for trial in range(16):
        shutil.rmtree(node.log)
        shutil.copytree(sound, node.log)
        at = rng.randrange(path.stat().st_size)
        if trial % 2:
            flip(path, at)
        else:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(PAGE_BYTES), at - at % PAGE_BYTES)
        with suppress(SetupError):
            assert len(await upgrade(node) ^ whole) == 0, at
