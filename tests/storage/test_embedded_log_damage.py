"""A single node's log has no second copy, so damage to it is an error, and never a wrong answer."""

import os
import shutil
from contextlib import closing, suppress

import apsw
import pytest

from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span
from cairn.storage.logs.embedded import PAGE_BYTES, EmbeddedLog

ALLOWANCE = 64 << 20
ROWS = [(b"key %d" % number, b"value %d" % number) for number in range(20)]
WAL_HEADER_BYTES, WAL_FRAME_BYTES = 32, 24 + PAGE_BYTES


async def filled(directory):
    log = EmbeddedLog(directory, ALLOWANCE)
    for row in ROWS:
        await log.commit([Change(put=[row])])
    return log


async def rows_in(directory):
    log = EmbeddedLog(directory, ALLOWANCE)
    try:
        return set(*await log.read([Span(b"", b"\xff")]))
    finally:
        await log.close()


def flip(path, at):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)


async def after_a_power_cut(tmp_path):
    log = await filled(tmp_path / "running")
    shutil.copytree(tmp_path / "running", tmp_path / "cut")
    await log.close()
    return tmp_path / "cut"


def make_unchecked(directory):
    """As releases before 0.5.0 left it when they were killed."""
    directory.mkdir()
    with closing(apsw.Connection(str(directory / "log.sqlite"))) as db:
        db.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        db.execute(
            """PRAGMA locking_mode = EXCLUSIVE; PRAGMA auto_vacuum = FULL;
            PRAGMA journal_mode = WAL; PRAGMA user_version = 1;
            CREATE TABLE log (key BLOB PRIMARY KEY, value BLOB NOT NULL)"""
        ).fetchall()
        db.executemany("INSERT INTO log VALUES (?, ?)", ROWS)


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_no_flipped_bit_changes_or_hides_a_row(tmp_path, is_upgraded):
    directory = tmp_path / "log"
    make_unchecked(directory) if is_upgraded else await (await filled(directory)).close()
    assert await rows_in(directory) == set(ROWS)
    sound = (path := directory / "log.sqlite").read_bytes()
    counts_of_cells = range(4, len(sound), PAGE_BYTES)
    for at in (sound.index(b"key 7"), sound.index(b"value 7"), *counts_of_cells):
        path.write_bytes(sound)
        flip(path, at)
        with suppress(Unavailable):
            assert await rows_in(directory) == set(ROWS)


@pytest.mark.parametrize("at", [17, *(WAL_HEADER_BYTES + 9 * WAL_FRAME_BYTES + n for n in (9, 99))])
async def test_damage_to_the_write_ahead_file_does_not_pass_for_its_end(tmp_path, at):
    directory = await after_a_power_cut(tmp_path)
    flip(directory / "log.sqlite-wal", at)
    for _ in range(2):
        with pytest.raises(Unavailable, match="is damaged"):
            await rows_in(directory)


@pytest.mark.parametrize("torn_frame", [None, 1, 2])
async def test_an_unfinished_commit_is_no_damage(tmp_path, torn_frame):
    path = await after_a_power_cut(tmp_path) / "log.sqlite-wal"
    if torn_frame:
        flip(path, path.stat().st_size - torn_frame * WAL_FRAME_BYTES + 99)
    assert await rows_in(path.parent) == set(ROWS[:-1] if torn_frame else ROWS)


def test_the_node_says_that_its_log_is_damaged(start_cairn):
    server = start_cairn(shards=1)
    (node,) = server.nodes()
    server.stop()
    flip(node.directory / "log/log.sqlite", PAGE_BYTES - 100)
    (node.directory / "log/log.sqlite-wal").unlink(missing_ok=True)
    refusal = server.run("node", "run", check=False, timeout_seconds=30).stderr
    assert "is damaged" in refusal
    assert "Traceback" not in refusal
