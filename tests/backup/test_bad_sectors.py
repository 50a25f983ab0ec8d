"""A disk damages files of a backup and gives no sign. A restore rebuilds them from their parity."""

import errno
import mmap
import os
import random
import shutil
from pathlib import Path

import pytest

from cairn.backup.checked_files import CheckedFiles
from cairn.backup.files import KEY_VARIABLE, Damaged
from cairn.backup.parity import FOLDER, SECTOR_BYTES
from cairn.backup.store import Store
from tests.backup.backup_rig import Follower, back_up, restored
from tests.backup.test_backups_stay_true import points_at
from tests.move.moving_rig import download, in_thread, upload
from tests.move.rollback_rig import member_of
from tests.rigs.waiting import eventually
from tests.rigs.web import call


def spoil(path, start, length=SECTOR_BYTES):
    data = bytearray(path.read_bytes())
    data[start : start + length] = bytes(byte ^ 0xA5 for byte in data[start : start + length])
    path.write_bytes(data)


def files_in(folder):
    return {path.relative_to(folder) for path in folder.rglob("*") if path.is_file()}


def guarded_files(backups):
    return {path for path in files_in(backups) if path.parts[0] != FOLDER}


async def confirms_over_damage(start_cairn, tmp_path, damaged_bytes):
    """A write to a mapped page gives no sign while that page is dirty."""
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(server, alice := await member_of(server), os.urandom(200_000))
    follower = await Follower(server, backups).says()
    blob = max(backups.glob("blobs/*/*/[!.]*"), key=lambda path: path.stat().st_size)
    secret = f"/user/{alice.user_id}/account_data/m.megolm_backup.v1"
    with blob.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        for flipped_bits in 0, 1:
            mapped[:damaged_bytes] = bytes(byte ^ flipped_bits for byte in mapped[:damaged_bytes])
            status, _ = await in_thread(call, server.port, "PUT", secret, {}, alice.access_token)
        follower.kill()
    check = await in_thread(server.run, "restore", "--from", str(backups), "--dry-run", check=False)
    return status == 200 and check.returncode


async def test_what_is_confirmed_over_a_bad_sector_can_be_restored(start_cairn, tmp_path):
    assert not await confirms_over_damage(start_cairn, tmp_path, SECTOR_BYTES)


async def test_larger_damage_is_found_by_reading_and_replaced(start_cairn, tmp_path):
    """The page stays mapped and dirty, and the file's time is as it was, so nothing tells of it."""
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(server, await member_of(server), os.urandom(200_000))
    follower = await Follower(server, backups).says()
    blob = max(backups.glob("blobs/*/*/[!.]*"), key=lambda path: path.stat().st_size)
    sound, status = blob.read_bytes(), blob.stat()
    with blob.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[:100_000] = bytes(100_000)
        os.utime(blob, ns=(status.st_atime_ns, status.st_mtime_ns))

        async def is_replaced():
            return blob.read_bytes() == sound

        await eventually(is_replaced, 180)
    follower.kill()


async def test_every_file_may_have_one(start_cairn, tmp_path, monkeypatch):
    monkeypatch.setenv(KEY_VARIABLE, "a long secret")
    server, backups = await in_thread(start_cairn, shards=2), tmp_path / "backups"
    media = await upload(server, alice := await member_of(server), data := os.urandom(300_000))
    await back_up(server, backups)
    shutil.rmtree(backups / FOLDER)  # As an earlier release leaves it.
    await upload(server, alice, os.urandom(1000))
    await back_up(server, backups, "--keep", "1")
    assert files_in(backups / FOLDER) == guarded_files(backups)
    follower = await Follower(server, backups).says()
    await alice.call("PUT", "user", alice.user_id, "account_data", "m.megolm_backup.v1", body={})
    follower.kill()
    await in_thread(server.stop)
    for path in guarded_files(backups):
        spoil(backups / path, 0)
    async with restored(server, backups, tmp_path / "new") as new:
        assert "parity made good" in new.said_at_restore
        assert await download(new, alice, media) == data
        await alice.call("GET", "user", alice.user_id, "account_data", "m.megolm_backup.v1")


@pytest.mark.parametrize("size", [0, 1, 4064, 4065, 8160, 8161, 12_300, 131_040, 140_001, 300_000])
def test_any_sector_is_rebuilt(tmp_path, size):
    content, path = random.Random(size).randbytes(size), tmp_path / "blobs/a"
    CheckedFiles(tmp_path).write(path, content)
    for start in range(0, path.stat().st_size, SECTOR_BYTES):
        spoil(path, start)
        assert CheckedFiles(tmp_path, mends=True).read(path) == content
        with pytest.raises(Damaged):
            CheckedFiles(tmp_path).read(path)
        spoil(path, start)


def test_so_is_one_that_cannot_be_read(tmp_path, monkeypatch):
    content, path = os.urandom(200_000), tmp_path / "blobs/a"
    CheckedFiles(tmp_path).write(path, content)
    read_bytes, pread, bad = Path.read_bytes, os.pread, 3 * SECTOR_BYTES

    def fail():
        raise OSError(errno.EIO, "Input/output error")

    def read_part(descriptor, length, at):
        return fail() if bad - length < at < bad + SECTOR_BYTES else pread(descriptor, length, at)

    monkeypatch.setattr(Path, "read_bytes", lambda it: fail() if it == path else read_bytes(it))
    monkeypatch.setattr(os, "pread", read_part)
    assert CheckedFiles(tmp_path, mends=True).read(path) == content


def test_damaged_parity_gives_no_wrong_file_and_is_renewed(tmp_path):
    content, path = os.urandom(13_000), tmp_path / "blobs/a"
    CheckedFiles(tmp_path).write(path, content)
    sheet = (parity := tmp_path / FOLDER / "blobs/a").read_bytes()
    spoil(path, 0)
    for at in [*range(100), len(sheet) - 1]:
        spoil(parity, at, 1)
        try:
            assert CheckedFiles(tmp_path, mends=True).read(path) == content
        except Damaged:
            assert at < 100
        parity.write_bytes(sheet)
    spoil(path, 0)
    spoil(parity, 0)
    CheckedFiles(tmp_path).read(path, renews_parity=True)
    assert parity.read_bytes() == sheet


def test_the_parity_of_a_file_that_is_gone_is_deleted(tmp_path):
    files = CheckedFiles(tmp_path)
    for name in "blobs/a/1", "blobs/a/2", "blobs/b/1":
        files.write(tmp_path / name, b"content")
    (tmp_path / "blobs/a/2").unlink()
    shutil.rmtree(tmp_path / "blobs/b")
    files.parity.sweep()
    assert files_in(tmp_path / FOLDER) == {Path("blobs/a/1")}


def test_parity_that_an_earlier_release_left_behind_hides_no_backup(tmp_path):
    first, second, newest = points_at(1, 2, 3)
    with (store := Store(tmp_path)).writing("s", b"key"):
        store.add(first)
        store.add(second)
        stale = (parity := tmp_path / FOLDER / "points/.order").read_bytes()
        (tmp_path / "points" / first.name).unlink()
        store.add(newest)
    parity.write_bytes(stale)
    spoil(tmp_path / "points/.order", 0)
    with (store := Store(tmp_path)).reading():
        assert store.choose(None) == newest


def test_a_restore_says_that_it_rebuilt_the_label(tmp_path):
    def warnings():
        with (store := Store(tmp_path)).reading():
            return store.warnings()

    with Store(tmp_path).writing("s", b"key"):
        pass
    assert warnings() == []
    spoil(tmp_path / "backup.json", 20, 1)
    assert "backup.json" in "".join(warnings())
