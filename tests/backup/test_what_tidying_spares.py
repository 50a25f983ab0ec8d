"""A directory of backups loses only what is known not to be needed, and does lose that."""

import os
import shutil
import subprocess
import sys
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from cairn.backup.copying import Copier
from cairn.backup.growing import open_backup
from cairn.backup.points import Growth, Increment, ShardCopy
from cairn.backup.store import Store
from cairn.backup.taking import take_backup
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import Head, Manifest
from cairn.cluster.shard.budget_classes import DAY_MS
from tests.backup.backup_rig import Follower, back_up, restored
from tests.backup.test_backups_stay_true import points_at
from tests.backup.test_continuous_backup import saved
from tests.move.moving_rig import download, in_thread, upload
from tests.move.rollback_rig import keep_copy, member_of, put_back
from tests.rigs.waiting import eventually


async def point_with_uploads(store, count):
    """Each of its increments lists one."""
    store.add(point := replace(*points_at(1), shards=[ShardCopy(Head(1, 0, 0), Manifest())]))
    for number in range(count):
        await store.blobs_of("c").put(name := f"s0/1-{number}-a", b"data")
        store.extend(point, number, Increment(2, None, [Growth(0, Head(1, 0, 0), [], {name: 4})]))
    return point


@pytest.mark.parametrize("pattern", ["points/1*", "increments/*/000000"])
@pytest.mark.parametrize("is_unreadable", [False, True])
async def test_a_file_that_fails_for_a_while_loses_no_blob(tmp_path, pattern, is_unreadable):
    point = await point_with_uploads(store := Store(tmp_path), 2)
    (path,) = tmp_path.glob(pattern)
    sound = path.rename(tmp_path / "sound")
    path.symlink_to("/proc/self/mem") if is_unreadable else path.write_bytes(b"x")
    store.add(newest := points_at(9)[0])
    store.prune(3, newest)
    sound.replace(path)
    found, files = await open_backup(store, point.name)
    assert [await files.read(name) for name in found.blobs()] == [b"data"] * 2


async def test_a_release_that_knows_no_increments_cannot_spoil_them(tmp_path):
    with Store(tmp_path).writing("s", b"key"):
        label = tmp_path / "backup.json"
        label.write_text(label.read_text().replace('"format":2', '"format":1'))
        shutil.rmtree(tmp_path / "parity")  # 0.5.0 wrote none, and it would undo that edit.
    with (store := Store(tmp_path)).writing("s", b"key"):
        await point_with_uploads(store, 1)
    shutil.rmtree(tmp_path / "blobs")  # As 0.5.0 prunes, since the point itself lists none.
    found, files = await open_backup(store, None)
    assert [await files.read(name) for name in found.blobs()] == [b"data"]


def test_breaks_do_not_push_out_earlier_days(tmp_path):
    store, times = Store(tmp_path), [0, DAY_MS, *range(2 * DAY_MS, 2 * DAY_MS + 5)]
    for point in points_at(*times):
        store.add(replace(point, series=f"a.{point.taken_ms}"))
        store.thin_out(3)
    assert [point.taken_ms for point in store.sound_points()] == times[:2] + times[-3:]


async def test_a_lost_time_that_cannot_be_compared_is_kept(start_cairn, tmp_path):
    server, backups = await in_thread(start_cairn, shards=1, budget="100MB"), tmp_path / "backups"
    alice = await member_of(server)
    await in_thread(keep_copy, server, tmp_path / "copy")
    (await Follower(server, backups).says()).kill()
    await upload(server, alice, b"lost")
    (await Follower(server, backups).says()).kill()
    future = Store(backups).point_names()[-1]
    await in_thread(put_back, server, tmp_path / "copy")
    for _ in range(600):
        body = {"padding": os.urandom(25_000).hex()}
        await alice.call("PUT", "user", alice.user_id, "account_data", "note", body=body)
    (await Follower(server, backups).says()).kill()
    Store(backups).thin_out(3)
    assert future in Store(backups).point_names()[:-1]


async def test_what_a_failed_run_left_goes_before_the_next_one_copies(
    start_cairn, tmp_path, monkeypatch
):
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(server, await member_of(server), os.urandom(100_000))
    await back_up(server, backups)
    useful = max(backups.glob("blobs/*/*/*"), key=lambda path: path.stat().st_size)
    inode, dropped = useful.stat().st_ino, shutil.copy(useful, useful.with_name("1-999-dropped"))
    shutil.rmtree(backups / "points")
    monkeypatch.setattr(Copier, "copy", AsyncMock(side_effect=OSError("No space left")))
    access = Access(Home(server.data))
    with pytest.raises(OSError, match="No space"):
        await take_backup(access, Store(backups), 1 << 30, 3, print)
    await access.close()
    assert not dropped.exists()
    assert useful.stat().st_ino == inode


async def test_an_earlier_clusters_copy_of_an_upload_goes(start_cairn, tmp_path):
    old, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(old, await member_of(old), os.urandom(100_000))
    await back_up(old, backups)
    first = list(backups.glob("blobs/*/*/*"))
    await in_thread(old.stop)
    async with restored(old, backups, tmp_path / "new") as new:
        follower = await Follower(new, backups, "--keep", "1").says()
        await eventually(lambda: not any(path.exists() for path in first))
        follower.kill()


async def test_an_upload_that_the_server_has_lost_stops_no_backup(start_cairn, tmp_path):
    old, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    alice = await member_of(old)
    whole = await back_up(old, backups)
    await upload(old, alice, os.urandom(700_000))
    max(old.data.glob("nodes/*/vault/s0/*"), key=lambda path: path.stat().st_size).unlink()
    report = await back_up(old, backups, "--keep", "1")
    assert "had lost 1 of its blobs" in report["warnings"][0]
    assert report["kept"] == [whole["backup"], report["backup"]]
    follower = await Follower(old, backups).says()
    media = await upload(old, alice, b"sound")
    await saved(alice)
    follower.kill()
    await in_thread(old.stop)
    async with restored(old, backups, tmp_path / "new") as new:
        assert "had lost 1 of its blobs" in new.said_at_restore
        assert "backup.required" in new.said_at_restore
        assert await download(new, alice, media) == b"sound"


async def test_a_killed_command_leaves_no_opened_shard(tmp_path):
    program = """
import asyncio, os, pathlib, sys
from cairn.backup.shards import rebuild
asyncio.run(rebuild([None], None, pathlib.Path(sys.argv[1]), lambda _: os.kill(os.getpid(), 9)))
"""
    assert await in_thread(subprocess.call, [sys.executable, "-c", program, tmp_path]) == -9
    await eventually(lambda: not any(tmp_path.iterdir()), 10)


def test_the_way_back_from_an_upgrade_stays_for_days_whatever_is_kept(tmp_path):
    store, (old, *later) = Store(tmp_path), points_at(*range(0, 5 * DAY_MS, DAY_MS // 2))
    store.add(old)
    for point in later:
        store.add(replace(point, data_format=old.data_format + 1, series="a"))
        store.thin_out(1)
        assert (old.name in store.point_names()) == (point.taken_ms < 4 * DAY_MS)
