"""A continuous backup confirms nothing while a file that it needs has been written over."""

import os

import pytest

from cairn.backup import touches
from cairn.backup.blob_files import BlobFiles
from cairn.backup.checked_files import CheckedFiles
from cairn.backup.touches import Touches
from tests.backup.backup_rig import Follower
from tests.move.moving_rig import in_thread, upload
from tests.move.rollback_rig import member_of
from tests.rigs.waiting import eventually
from tests.rigs.web import call


def write_over(path):
    with path.open("r+b") as file:
        file.write(b"damage")


async def test_what_is_confirmed_can_be_restored(start_cairn, tmp_path):
    server = await in_thread(start_cairn, shards=1, settings={"backup.required": "true"})
    await upload(server, alice := await member_of_followed(server, tmp_path), os.urandom(200_000))
    backups, secret = tmp_path / "backups", f"/user/{alice.user_id}/account_data/m.megolm_backup.v1"

    async def is_confirmed():
        return (await in_thread(call, server.port, "PUT", secret, {}, alice.access_token))[0] == 200

    for choose in (
        lambda: max(backups.glob("blobs/*/*/[!.]*"), key=lambda path: path.stat().st_size),
        lambda: max(backups.glob("increments/*/000000")),
        lambda: max(backups.glob("points/[!.]*")),
    ):
        follower = await Follower(server, backups).says()
        await eventually(is_confirmed, 90)
        write_over(choose())
        await eventually(is_confirmed, 90)
        follower.kill()
        check = await in_thread(server.run, "restore", "--from", str(backups), "--dry-run")
        assert "parity" not in check.stdout


async def member_of_followed(server, tmp_path):
    follower = await Follower(server, tmp_path / "backups").says()
    member = await member_of(server)
    follower.kill()
    return member


async def test_a_write_of_which_no_watch_hears_is_found_too(start_cairn, tmp_path):
    """A write through a link in another folder is as silent here as another machine's."""
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(server, await member_of(server), os.urandom(200_000))
    follower = await Follower(server, backups).says()
    blob = max(backups.glob("blobs/*/*/[!.]*"), key=lambda path: path.stat().st_size)
    sound, link = blob.read_bytes(), tmp_path / "link"
    link.hardlink_to(blob)
    write_over(link)
    await follower.says("Replacing")
    await eventually(lambda: blob.read_bytes() == sound, 90)


async def test_a_file_that_changed_while_no_backup_ran_is_read(tmp_path):
    await BlobFiles(tmp_path, CheckedFiles(tmp_path)).put("s0/a", b"some content")
    written_ns = (tmp_path / "s0/a").stat().st_ctime_ns
    assert BlobFiles(tmp_path, CheckedFiles(tmp_path)).damaged_among(["s0/a"], written_ns) == set()
    write_over(tmp_path / "s0/a")
    assert BlobFiles(tmp_path, CheckedFiles(tmp_path)).damaged_among(["s0/a"], written_ns) == {
        "s0/a"
    }


@pytest.mark.parametrize("has_watches", [True, False])
def test_every_way_to_replace_a_file_is_noticed(tmp_path, monkeypatch, has_watches):
    if not has_watches:
        monkeypatch.setattr(touches._LIBC, "inotify_init1", lambda flags: -1)
    for folder in "s0", "other":
        (tmp_path / folder).mkdir()
        for name in "abc":
            (tmp_path / folder / name).write_bytes(b"some content")
    watch = Touches(tmp_path)
    assert watch.in_folders(["s0", "absent"]) == {"s0/a", "s0/b", "s0/c"}
    write_over(tmp_path / "s0/a")
    (tmp_path / "other/b").replace(tmp_path / "s0/b")
    assert watch.in_folders(["s0"]) >= {"s0/a", "s0/b"}
    (tmp_path / "s0").rename(tmp_path / "gone")
    (tmp_path / "other").rename(tmp_path / "s0")
    assert watch.in_folders(["s0"]) == {"s0/a", "s0/c"}
    watch.close()
