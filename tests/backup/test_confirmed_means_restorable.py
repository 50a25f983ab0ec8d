"""Whatever a continuous backup confirms, a restore from its directory gives."""

import os
import random
import resource
import shutil
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import pytest

from cairn.backup.copying import Copier, Overtaken
from cairn.backup.replicating import Replicator
from cairn.backup.report import Reporter
from cairn.backup.store import Store
from cairn.cli.commands import backup
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import Manifest, Segment
from cairn.runtime.errors import Unavailable
from cairn.storage.logs.embedded import EmbeddedLog
from cairn.storage.vault import BlobMissing
from sim.servers.cairn import Cairn
from sim.servers.processes import Programs
from tests.accounts.members import operator
from tests.backup.backup_rig import Follower
from tests.move.moving_rig import download, in_thread, upload
from tests.move.rollback_rig import keep_copy, member_of, put_back
from tests.rigs.basics import count
from tests.rigs.members import sign_in
from tests.rigs.waiting import eventually
from tests.rigs.web import call


class Scene:
    def __init__(self, server, root, seed):
        self.server, self.root, self.chance = server, root, random.Random(seed)
        self.backups, self.files = root / "backups", {}
        self.machine = SimpleNamespace(data=server.data, programs=Programs())
        """The backup runs on while the server is stopped."""

    async def begin(self):
        self.follower = await Follower(self.machine, self.backups).says()
        self.alice = await member_of(self.server)
        self.secret = f"/user/{self.alice.user_id}/account_data/m.megolm_backup.v1"
        await self.confirm()

    async def confirm(self):
        """Write until that is confirmed. A backup that ends is started again, as by systemd."""
        data, self.value = self.chance.randbytes(200_000), {"n": self.chance.randrange(1 << 30)}
        self.files[await upload(self.server, self.alice, data)] = data

        self.password = f"a password {self.value['n']}"
        reset = f"/_synapse/admin/v1/reset_password/{self.alice.user_id}"
        wish = {"new_password": self.password, "logout_devices": False}

        async def is_confirmed():
            if self.follower.process.poll() is not None:
                assert "Error: " in self.follower.said()
                self.follower = Follower(self.machine, self.backups)
            return (await self.ask(self.server, "PUT", self.value))[0] == 200 and (
                await in_thread(operator(self.server).request, "POST", reset, wish)
            ).status_code == 200

        await eventually(is_confirmed, 120)

    async def ask(self, server, method, body=None):
        return await in_thread(
            call, server.port, method, self.secret, body, self.alice.access_token
        )

    async def check_a_restore(self):
        self.follower.pause()
        copy = shutil.copytree(self.backups, self.root / "snapshot", symlinks=True)
        self.follower.resume()
        old = self.server
        new = Cairn(self.root / "new", old.authority, server_name=old.server_name)
        await in_thread(new.run, "restore", "--from", str(copy), "--keep-sessions")
        assert (new.data / "cairn.toml").read_text() == (old.data / "cairn.toml").read_text()
        try:
            await in_thread(new.start)
            assert await self.ask(new, "GET") == (200, self.value)
            assert (await in_thread(sign_in, new, self.alice.user_id, self.password))[0] == 200
            for media, data in self.files.items():
                assert await download(new, self.alice, media) == data
        finally:
            await in_thread(new.stop)
        shutil.rmtree(copy)
        shutil.rmtree(self.root / "new")

    def spare_path(self):
        return self.root / f"spare{next(count)}"

    def some_upload(self):
        paths = self.backups.glob("blobs/*/*/[!.]*")
        return self.chance.choice(sorted(path for path in paths if path.stat().st_size > 200_000))

    async def lose_the_storage(self):
        self.backups.rename(self.spare_path())
        await eventually(lambda: self.follower.process.poll() or self.backups.exists())

    async def empty_the_directory(self):
        self.follower.pause()
        for path in self.backups.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.follower.resume()
        assert await in_thread(self.follower.process.wait, 60) == 1
        shutil.rmtree(self.backups)  # A write may have been under way.

    async def delete_a_blob(self):
        self.some_upload().unlink()

    async def write_over_a_blob(self):
        with self.some_upload().open("r+b") as file:
            file.write(b"damage")

    async def delete_the_increments(self):
        await self.confirm()
        (self.backups / "increments").rename(self.spare_path())

    async def damage_the_label(self):
        (self.backups / "backup.json").write_text("{")

    async def make_a_blob_unreadable(self):
        self.follower.kill()
        (path := self.some_upload()).unlink()
        path.symlink_to("/proc/self/mem")  # Reading its start gives EIO.
        self.follower = Follower(self.machine, self.backups)
        await eventually(lambda: not path.is_symlink())

    async def fill_the_disk(self):
        resource.prlimit(self.follower.process.pid, resource.RLIMIT_FSIZE, (100_000, 100_000))
        await upload(self.server, self.alice, self.chance.randbytes(150_000))
        assert await in_thread(self.follower.process.wait, 60) == 1
        assert str(self.backups / "blobs") in self.follower.said()

    async def change_a_setting(self):
        with (self.server.data / "cairn.toml").open("a") as file:
            file.write("# A later version\n")

    async def replace_the_secrets(self):
        await in_thread(self.server.stop)
        await in_thread(self.server.run, "key", "replace-secrets")
        await in_thread(self.server.start)

    async def roll_back(self):
        await in_thread(keep_copy, self.server, copy := self.spare_path())
        await self.alice.call("PUT", "user", self.alice.user_id, "account_data", "lost", body={})
        await self.ask(self.server, "PUT", {})
        await in_thread(put_back, self.server, copy)


FAULTS = [
    [Scene.lose_the_storage, Scene.delete_a_blob, Scene.change_a_setting, Scene.roll_back],
    [Scene.empty_the_directory, Scene.damage_the_label, Scene.make_a_blob_unreadable],
    [Scene.delete_the_increments, Scene.fill_the_disk, Scene.replace_the_secrets],
    [Scene.write_over_a_blob, Scene.roll_back, Scene.fill_the_disk, Scene.make_a_blob_unreadable],
]


@pytest.mark.parametrize("seed", range(len(FAULTS)))
async def test_a_restore_gives_what_was_confirmed_after_each_fault(start_cairn, tmp_path, seed):
    server = await in_thread(start_cairn, shards=2, settings={"backup.required": "true"})
    scene = Scene(server, tmp_path, seed)
    try:
        await scene.begin()
        for fault in scene.chance.sample(FAULTS[seed], len(FAULTS[seed])):
            print(fault.__name__)
            await fault(scene)
            await scene.confirm()
            await scene.check_a_restore()
    finally:
        scene.machine.programs.stop()


async def test_a_bare_mount_point_is_not_taken_for_the_storage(tmp_path, monkeypatch):
    log, mounts = EmbeddedLog(tmp_path / "log", 1 << 26), [SimpleNamespace(mountpoint="/mnt/nas")]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
    try:
        await Reporter(log, place := Path("/mnt/nas/cairn")).enrol()
        await Reporter(log, place).require_usual_place()
        mounts.clear()
        with pytest.raises(SetupError, match="Nothing is mounted at /mnt/nas"):
            await Reporter(log, place).require_usual_place()
    finally:
        await log.close()


async def test_a_new_directory_at_the_old_path_has_saved_nothing(start_cairn, tmp_path):
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(server, await member_of(server), os.urandom(2 << 20))
    (await Follower(server, backups).says()).kill()
    shutil.rmtree(backups)
    Follower(server, backups, "--rate", "10KB")

    async def is_first_copy():
        return not (await in_thread(server.status))["backup"]["has_saved"]

    await eventually(is_first_copy)


async def test_a_segment_that_has_gone_unnoticed_is_copied_again(tmp_path):
    store, manifest = Store(tmp_path), Manifest(segments=[Segment("s0/1-1-a", 1, 1, 1)])
    copier = SimpleNamespace(files=store.blobs_of("c"), held=manifest.blobs(), copy=AsyncMock())
    with pytest.raises(Overtaken):
        await Replicator(None, store, copier, 3, print)._copy_afresh(0, manifest)
    assert not copier.held


async def test_a_blob_that_is_known_to_be_lost_is_not_awaited_from_a_dead_node(tmp_path):
    vault = SimpleNamespace(read=AsyncMock(side_effect=[BlobMissing("s0/1-1-a"), Unavailable()]))
    access = SimpleNamespace(vault=vault, log=SimpleNamespace(read=AsyncMock(return_value=[[]])))
    origin = SimpleNamespace(
        access=access, cluster=SimpleNamespace(call=AsyncMock(return_value=True))
    )
    copier = Copier(origin, Store(tmp_path), "c", 1 << 30, print)
    for _ in range(2):
        await copier.copy({"s0/1-1-a"})
    assert copier.lost == {"s0/1-1-a"}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_under_sudo_a_backup_is_taken_as_the_directorys_owner(start_cairn, tmp_path, monkeypatch):
    server, users = start_cairn(shards=1), []
    (backups := tmp_path / "backups").mkdir()
    for path in (server.data, server.data / "secrets", backups):
        os.chown(path, 4321, 4321)
    for name in ("setgroups", "setgid", "setuid"):
        monkeypatch.setattr(os, name, users.append)
    backup.command.main(["--dir", str(server.data), "--to", str(backups)], standalone_mode=False)
    assert users == [[], 4321, 4321]
