"""A single node's log has no second copy, so damage to it is an error, and never a wrong answer."""

import os
import random
import shutil
from contextlib import closing, suppress
from itertools import count

import apsw
import pytest

from cairn.cluster.deployment.home import Home
from cairn.runtime.errors import Unavailable
from cairn.storage import checked_sqlite
from cairn.storage.log import Change, Span
from cairn.storage.logs.embedded import PAGE_BYTES, EmbeddedLog
from tests.rigs.waiting import eventually

ALLOWANCE = 64 << 20
ROWS = [(b"key %d" % number, b"value %d" % number) for number in range(20)]
WAL_HEADER_BYTES, WAL_FRAME_BYTES = 32, 24 + PAGE_BYTES
INDEX_LEAF = 10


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


def make_unchecked(directory, rows=ROWS):
    """As releases before 0.5.0 left it when they were killed."""
    directory.mkdir()
    with closing(apsw.Connection(str(directory / "log.sqlite"))) as db:
        db.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        db.execute(
            """PRAGMA locking_mode = EXCLUSIVE; PRAGMA auto_vacuum = FULL;
            PRAGMA journal_mode = WAL; PRAGMA user_version = 1;
            CREATE TABLE log (key BLOB PRIMARY KEY, value BLOB NOT NULL)"""
        ).fetchall()
        with db:
            db.executemany("INSERT INTO log VALUES (?, ?)", rows)


def upgrade_as_0_5_0_did(directory):
    with closing(checked_sqlite.connect(directory / "log.sqlite")) as db:
        db.execute("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = DELETE").fetchall()
        db.reserve_bytes("main", checked_sqlite.PAGE_CHECKSUM_BYTES)
        db.execute("PRAGMA temp_store = MEMORY; VACUUM; PRAGMA journal_mode = WAL").fetchall()


def large_rows(count):
    return [(b"record %05d" % n, random.Random(n).randbytes(5000)) for n in range(count)]


@pytest.mark.parametrize("went_through_0_5_0", [False, True])
@pytest.mark.parametrize("count", [10, *range(370, 410, 4), 3000])
async def test_an_old_log_of_any_size_opens_whole(tmp_path, count, went_through_0_5_0):
    """SQLite's cache holds about 390 of these rows. 0.5.0 ruined a log that had more."""
    make_unchecked(directory := tmp_path / "log", rows := large_rows(count))
    if went_through_0_5_0:
        upgrade_as_0_5_0_did(directory)
    await (await filled(directory)).close()
    assert await rows_in(directory) == {*rows, *ROWS}
    log = EmbeddedLog(directory, ALLOWANCE)
    assert await log.commit([Change(delete=[(b"record", b"recore")])]) == [True]
    await log.close()
    assert await rows_in(directory) == set(ROWS)


async def test_mending_a_ruined_log_hides_no_other_damage(tmp_path):
    make_unchecked(directory := tmp_path / "log", large_rows(1000))
    upgrade_as_0_5_0_did(directory)
    flip(path := directory / "log.sqlite", path.stat().st_size - 100)
    with pytest.raises(Unavailable, match="is damaged"):
        await rows_in(directory)


def in_a_value(wal):
    return wal.rindex(b"value 7") + 6


def in_the_count_of_rows(wal):
    starts = range(len(wal) - PAGE_BYTES, 0, -WAL_FRAME_BYTES)
    return next(at + 4 for at in starts if wal[at] == INDEX_LEAF)


@pytest.mark.parametrize("place", [in_a_value, in_the_count_of_rows])
async def test_a_checkpoint_does_not_make_damage_look_sound(tmp_path, place):
    log = await filled(tmp_path)
    flip(path := tmp_path / "log.sqlite-wal", place(path.read_bytes()))
    await log.close()
    with pytest.raises(Unavailable, match="is damaged"):
        await rows_in(tmp_path)


@pytest.mark.parametrize(
    ("name", "place"),
    [
        ("log.sqlite", in_a_value),
        ("log.sqlite-wal", in_a_value),
        ("log.sqlite-wal", in_the_count_of_rows),
    ],
)
async def test_a_running_log_names_the_damage_that_it_reads(tmp_path, name, place, caplog):
    log = await filled(tmp_path)
    if name == "log.sqlite":
        await log.close()
        log = EmbeddedLog(tmp_path, ALLOWANCE)
    flip(tmp_path / name, place((tmp_path / name).read_bytes()))
    log._db.release_memory()
    with pytest.raises(Unavailable, match="is damaged"):
        await log.read([Span(b"", b"\xff")])
    with pytest.raises(Unavailable, match="is damaged"):
        await log.commit([Change(expect=ROWS)])
    assert str(log.damage) in caplog.text
    await log.close()


async def test_a_commit_that_failed_is_no_damage(tmp_path):
    log = await filled(tmp_path)
    log._db.execute("PRAGMA max_page_count = 20").fetchall()
    puts = [(b"key 1", b"other"), (b"key 9", b"other"), (b"new", b"")]
    too_large = Change(put=[(b"large", bytes(200_000))])
    with pytest.raises(Unavailable, match="full"):
        await log.commit([Change(put=puts, delete=[(b"key 1", b"key 5")]), too_large])
    assert await log.read([Span(b"", b"\xff")]) == [sorted(ROWS)]
    await log.commit([Change(put=[(b"later", b"")])])
    await log.close()
    assert await rows_in(tmp_path) == {*ROWS, (b"later", b"")}


@pytest.mark.parametrize("old_bytes", [8, 16])
async def test_an_old_commit_mark_in_a_torn_header_is_no_damage(tmp_path, old_bytes):
    log = await filled(tmp_path / "running")
    synced = (tmp_path / "running/log.sqlite-wal").stat().st_size
    await log.commit([Change(put=large_rows(100))])
    directory = shutil.copytree(tmp_path / "running", tmp_path / "cut")
    await log.close()
    frame = next(at for at in count(synced, WAL_FRAME_BYTES) if (at + old_bytes) % 512 == 0)
    with (directory / "log.sqlite-wal").open("r+b") as file:
        os.pwrite(file.fileno(), b"\1" * 512, frame + old_bytes - 512)
    assert await rows_in(directory) == set(ROWS)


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


@pytest.mark.parametrize("damage", ["page", "commit mark", "sector"])
async def test_damage_to_the_last_commit_but_one_is_noticed_wherever_it_lies(tmp_path, damage):
    """The power cut has also lost the count of commits. Frames have 64 places in a sector."""
    log, places = await filled(running := tmp_path / "running"), set()
    for number in count():
        frame = (running / "log.sqlite-wal").stat().st_size - WAL_FRAME_BYTES
        await log.commit([Change(put=[(b"key %d" % (number // 2), b"%d" % number)])])
        directory = shutil.copytree(running, tmp_path / "cut", dirs_exist_ok=True)
        (directory / "commit-count").unlink()
        at, junk = {
            "page": (frame + 2000, b"junk"),
            "commit mark": (frame + 4, bytes(4)),
            "sector": (frame // 512 * 512, bytes(512)),
        }[damage]
        with (directory / "log.sqlite-wal").open("r+b") as file:
            os.pwrite(file.fileno(), junk, at)
        with pytest.raises(Unavailable, match="is damaged"):
            await rows_in(directory)
        places.add(frame % 512)
        if len(places) == 64:
            break
    await log.close()


async def test_no_choice_of_unwritten_sectors_in_the_last_commit_is_damage(tmp_path):
    """The file is in its second round, so each such sector holds part of an older frame."""
    log, chance = EmbeddedLog(running := tmp_path / "running", 1 << 20), random.Random(1)
    await log.commit([Change(put=[(b"key", b"0")])])
    for number in range(1, 200):
        directory = shutil.copytree(running, tmp_path / "cut", dirs_exist_ok=True)
        await log.commit([Change(put=[(b"key", b"%d" % number)])])
        old, new = ((each / "log.sqlite-wal").read_bytes() for each in (directory, running))
        old = old.ljust(len(new), b"\0")
        torn = b"".join(chance.choice((old, new, new))[at:][:512] for at in range(0, len(new), 512))
        (directory / "log.sqlite-wal").write_bytes(new[:WAL_HEADER_BYTES] + torn[WAL_HEADER_BYTES:])
        [(_, value)] = await rows_in(directory)
        assert int(value) in (number - 1, number)
    await log.close()


def test_the_node_says_that_its_log_is_damaged(start_cairn):
    server = start_cairn(shards=1)
    (node,) = server.nodes()
    server.stop()
    flip(node.directory / "log/log.sqlite", PAGE_BYTES - 100)
    (node.directory / "log/log.sqlite-wal").unlink(missing_ok=True)
    refusal = server.run("node", "run", check=False, timeout_seconds=30).stderr
    assert "is damaged" in refusal
    assert "Traceback" not in refusal


@pytest.mark.parametrize("kept_frames", [None, 0, 30])
async def test_a_lost_or_shortened_write_ahead_file_is_named(tmp_path, kept_frames):
    path = await after_a_power_cut(tmp_path) / "log.sqlite-wal"
    whole = path.read_bytes()
    if kept_frames is None:
        path.unlink()
    else:
        os.truncate(path, WAL_HEADER_BYTES + kept_frames * WAL_FRAME_BYTES)
    for _ in range(2):
        with pytest.raises(Unavailable, match="newest commits are missing"):
            await rows_in(path.parent)
    accepted = shutil.copytree(path.parent, tmp_path / "accepted")
    (accepted / "commit-count").unlink()
    assert await rows_in(accepted) < set(ROWS)
    path.write_bytes(whole)
    assert await rows_in(path.parent) == set(ROWS)


async def test_a_node_whose_database_is_gone_does_not_start_over(start_cairn):
    server = start_cairn(shards=1)
    (node,) = server.nodes()
    await eventually(lambda: Home(server.data).read_charter().has_run)
    server.kill(node)
    server.stop()
    database, wal = node.directory / "log/log.sqlite", node.directory / "log/log.sqlite-wal"
    (node.directory / "log/commit-count").unlink(missing_ok=True)  # Format 1 has none.
    left = wal.read_bytes()
    for lose in database.unlink, database.touch:
        lose()
        assert "is gone" in server.run("node", "run", check=False, timeout_seconds=30).stderr
        assert wal.read_bytes() == left
