"""Backups are private, go only where they were meant to, and a restore names a full disk."""

import pytest

from sim.clients import Client
from sim.servers.cairn import Cairn
from sim.target import Target
from tests.backup.backup_rig import back_up, refusal, restored
from tests.move.moving_rig import download, files_holding, in_thread, patched_program, upload

KEY = "CAIRN_RECOVERY_KEY"
SMALL_DISK = """
import errno, os
from cairn.backup import shards
from cairn.node.supervisor import Supervisor
from cairn.storage.vault.fragment_files import FragmentFiles

def fail(*_):
    raise OSError(errno.ENOSPC, "No space left on device")

if free := int(os.environ.get("FREE_BYTES", 0)):
    shards.PATIENCE_S = 10.0
    Supervisor._free_bytes, FragmentFiles._store = lambda _: free, fail
"""


async def test_a_recovery_key_hides_everything_and_only_it_restores(
    start_cairn, tmp_path, monkeypatch
):
    old, backups, plain = start_cairn(shards=1), tmp_path / "backups", tmp_path / "plain"
    ada = await Client(Target.of(old)).register("ada")
    medium = await upload(old, ada, photo := b"a private photograph")
    secrets = photo, (old.data / "secrets/signing.key").read_bytes().split()[-1]
    await back_up(old, plain)
    assert all(files_holding(plain, secret) for secret in secrets)

    monkeypatch.setenv(KEY, "correct horse")
    backups.mkdir(mode=0o755)
    assert (await back_up(old, backups))["encrypted"]
    assert len((await back_up(old, backups))["kept"]) == 2
    assert not any(files_holding(backups, secret) for secret in secrets)
    assert not any(path.stat().st_mode & 0o077 for path in (backups, *backups.rglob("*")))
    assert "not encrypted" in await refusal(old, "backup", "--to", plain)
    for key, reason in (("wrong", "is not the key"), ("", "empty"), (None, "are encrypted")):
        monkeypatch.delenv(KEY) if key is None else monkeypatch.setenv(KEY, key)
        assert reason in await refusal(old, "backup", "--to", backups)
        assert reason in await refusal(old, "restore", "--from", backups, "--dry-run")

    monkeypatch.setenv(KEY, "correct horse\r\n")
    await in_thread(old.stop)
    async with restored(old, backups, tmp_path / "new") as new:
        assert await download(new, ada, medium) == photo


@pytest.mark.parametrize("address", ["s3://archive/cairn", "ada@host:backups", "remote:cairn"])
def test_an_address_is_not_taken_for_a_directory(authority, tmp_path, monkeypatch, address):
    server = Cairn(tmp_path / "server", authority)
    monkeypatch.chdir(tmp_path)
    for command in ("backup", "--to"), ("restore", "--from"):
        assert "only in directories" in server.run(*command, address, check=False).stderr
    assert not list(tmp_path.glob("*:*"))


async def test_a_full_disk_is_named_before_or_during_a_restore(start_cairn, tmp_path, monkeypatch):
    old, backups = start_cairn(shards=1), tmp_path / "backups"
    await upload(old, await Client(Target.of(old)).register("ada"), bytes(500_000))
    await back_up(old, backups)
    new = Cairn(tmp_path, old.authority, program=patched_program(tmp_path / "bin", SMALL_DISK))
    for free, reason in (100_000, "has 100 KB free, and the restore needs"), (900_000, "is full"):
        monkeypatch.setenv("FREE_BYTES", str(free))
        assert f"The disk of node1 {reason}" in await refusal(new, "restore", "--from", backups)
    monkeypatch.delenv("FREE_BYTES")
    assert "Restored" in (await in_thread(new.run, "restore", "--from", str(backups))).stdout
