"""Backups through a rollback, a dead node and damage to earlier ones."""

import asyncio
import os

import pytest

from cairn.backup import taking
from cairn.backup.copying import Copier
from cairn.backup.points import Point
from cairn.backup.store import Store
from cairn.cli.connect import AdminClient
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.storage.vault.fragment_format import parse_file_name
from tests.backup.backup_rig import back_up, restored
from tests.move.moving_rig import download, in_thread, upload
from tests.move.rollback_rig import keep_copy, member_of, program_with_recurring_names, put_back
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("do_names_recur", [True, False])
async def test_both_sides_of_a_rollback_are_kept(start_cairn, tmp_path, do_names_recur):
    program = program_with_recurring_names(tmp_path / "bin") if do_names_recur else None
    server, backups = start_cairn(shards=1, program=program), tmp_path / "backups"
    alice, taken = await member_of(server), {}

    async def upload_and_back_up():
        contents = [os.urandom(50_000) + bytes(10_000) for _ in range(6)]
        files = {await upload(server, alice, data): data for data in contents}
        taken[(await back_up(server, backups))["backup"]] = files

    await in_thread(keep_copy, server, tmp_path / "copy")
    await upload_and_back_up()
    await in_thread(put_back, server, tmp_path / "copy")
    await upload_and_back_up()
    assert (await back_up(server, backups))["copied_bytes"] < 50_000
    await in_thread(server.stop)
    for number, (name, files) in enumerate(reversed(taken.items())):
        for later in backups.glob("points/*"):
            if later.name > name:
                later.unlink()
        async with restored(server, backups, tmp_path / f"new{number}") as new:
            for media, data in files.items():
                assert await download(new, alice, media) == data


async def test_a_blob_is_dropped_under_a_backup_with_a_node_down(
    start_cairn, tmp_path, monkeypatch
):
    server = start_cairn(nodes=3, shards=1)
    alice = await member_of(server)
    media = await upload(server, alice, os.urandom(400_000))
    *running, dead = server.nodes()
    server.kill(dead)
    await in_thread(server.wait_ready)

    def is_stored():
        paths = [path for node in running for path in node.directory.glob("vault/[!.]*/*")]
        return any(parse_file_name(path.name)[1].stripe.size >= 400_000 for path in paths)

    async def copy_after_a_deletion(self, names, real=Copier.copy):
        if is_stored():
            path = f"/_synapse/admin/v1/media/{media}"
            await in_thread(AdminClient(server.data).persist, "DELETE", path)
            await eventually(lambda: not is_stored())
        await real(self, names)

    monkeypatch.setattr(Copier, "copy", copy_after_a_deletion)
    access = Access(Home(server.data))
    try:
        async with asyncio.timeout(50):
            outcome = await taking.take_backup(access, Store(tmp_path / "b"), 1 << 30, 3, print)
    finally:
        await access.close()
    assert outcome.rounds > 1


def points_at(*times_ms):
    fields = {"data_format": 1, "cluster_id": "c", "server_name": "s", "last_epoch": 1}
    fields |= {"shards": [], "signing_key": b"", "rotations": None, "settings": b""}
    return [Point(taken_ms=ms, **fields) for ms in times_ms]


def test_the_newest_backup_is_the_last_taken_whatever_the_clock_said(tmp_path):
    store, points = Store(tmp_path), points_at(1, 900, 2, 3, 0)
    for point in points:
        store.add(point)
        store.prune(3, point)
        assert store.choose(None) == point
    assert store.point_names() == [point.name for point in points[-3:]]


def test_a_damaged_backup_does_not_count_as_kept(tmp_path):
    store = Store(tmp_path)
    sound, damaged, newest = points_at(1, 2, 3)
    for point in (sound, damaged, newest):
        store.add(point)
    (tmp_path / "points" / damaged.name).write_bytes(b"x")
    store.prune(2, newest)
    assert store.choose(sound.name) == sound
