"""Taking backups of a running server, and what is refused."""

import asyncio
import itertools
import os
import subprocess
import sys
import time
from pathlib import Path

import click
import pytest

from cairn.cli.commands import restore
from sim.clients import Client
from sim.servers.cairn import Cairn
from sim.target import Target
from tests.backup.backup_rig import back_up, refusal, restored
from tests.move.moving_rig import download, in_thread, move, tracebacks, upload
from tests.node.notes import Notes
from tests.rigs.waiting import eventually

DIES_AT_THE_END = """
import os
from cairn.cli.commands import restore
from cairn.cli.main import main
restore._offer_settings = lambda *_: os._exit(9)
main()
"""


async def test_a_backup_under_load_is_one_instant_on_any_cluster(start_cairn, tmp_path):
    """One writer goes round users on all shards, so a consistent backup holds a prefix."""
    old, new = await asyncio.gather(
        in_thread(start_cairn, nodes=3, shards=6),
        in_thread(start_cairn, standby=True, engine="sqlite"),
    )
    users, written = (await Notes(old).register()).users, []
    media = await upload(old, users[0], data := os.urandom(5 << 20))
    await in_thread(old.run, "key", "rotate")
    keys = await in_thread(old.report, "key", "list")

    async def write_in_turn():
        for number, user in enumerate(itertools.cycle(users)):
            path = f"/user/{user.user_id}/account_data/turn.{number}"
            (await user.request("PUT", path, {"padding": os.urandom(4000).hex()})).ok()
            written.append((user.access_token, path))

    writer = asyncio.create_task(write_in_turn())
    await eventually(lambda: len(written) > 100)
    await in_thread(old.kill, (await in_thread(old.nodes))[2])
    acknowledged = len(written)
    await back_up(old, tmp_path / "backups")
    taken = len(written)
    await eventually(lambda: len(written) > taken + 1)
    writer.cancel()
    await in_thread(old.stop)

    await in_thread(new.run, "restore", "--from", str(tmp_path / "backups"), "--keep-sessions")
    reader, present = Client(Target.of(new)), []
    for reader.access_token, path in written:
        present.append((await reader.request("GET", path)).status == 200)
    count = present.index(False)
    assert acknowledged <= count <= taken + 1
    assert not any(present[count:])
    assert await download(new, users[0], media) == data
    *earlier, fresh = (await in_thread(new.report, "key", "list"))["keys"]
    first, last = keys["keys"]
    assert earlier == [first, last | {"state": "old", "expires_ms": earlier[1]["expires_ms"]}]
    assert fresh["state"] == "in use"
    await in_thread(new.run, "verify")
    assert not tracebacks(new)


async def test_later_backups_copy_only_what_is_new_and_keep_to_the_rate(start_cairn, tmp_path):
    server, backups = start_cairn(shards=4), tmp_path / "backups"
    notes = await Notes(server).register(2)
    media = await upload(server, notes.users[0], data := os.urandom(3_000_000))
    began = time.monotonic()
    first = await back_up(server, backups, "--rate", "1MB")
    assert time.monotonic() - began > 3
    assert first["copied_bytes"] > len(data)
    await notes.write()
    second = await back_up(server, backups)
    assert second["copied_bytes"] < 100_000

    largest = max(backups.glob("blobs/*/*/*"), key=lambda path: path.stat().st_size)
    largest.write_bytes(os.urandom(largest.stat().st_size))
    absent = Cairn(tmp_path / "absent", server.authority)
    assert f"{largest} is damaged" in await refusal(absent, "restore", "--from", backups)
    largest.unlink()
    assert "incomplete" in await refusal(absent, "restore", "--from", backups, "--dry-run")
    assert not absent.data.exists()

    third = await back_up(server, backups, "--keep", "2")
    assert third["kept"] == [second["backup"], third["backup"]]
    await in_thread(server.stop)
    async with restored(server, backups, tmp_path / "new", nodes=3) as new:
        await notes.check()
        assert await download(new, notes.users[0], media) == data
        await notes.write()
        fourth = await back_up(new, backups, "--keep", "2")
        assert fourth["kept"] == [third["backup"], fourth["backup"]]
        for name in fourth["kept"]:
            await in_thread(new.run, "restore", "--from", str(backups), "--at", name, "--dry-run")


async def test_a_restore_that_was_refused_or_killed_is_run_again(start_cairn, tmp_path):
    old, backups = start_cairn(shards=24), tmp_path / "backups"
    notes = await Notes(old).register()
    await notes.write()
    media = await upload(old, notes.users[0], data := os.urandom(12 << 20))
    await back_up(old, backups)
    await in_thread(old.stop)
    new = Cairn(tmp_path / "new", old.authority)
    assert "too small" in await refusal(new, "restore", "--from", backups, "--budget", "20MB")

    command = [Path(sys.executable).parent / "cairn", "restore", "--from", backups]
    command += ["--dir", new.data, "--budget", "1GB", "--nodes", "1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "Restoring" in line and "30%" in line)
        process.kill()
    assert not (new.data / "secrets" / "signing.key").exists()
    await eventually(lambda: not any(node.pid for node in new.nodes()))

    standby = await in_thread(start_cairn, standby=True)
    async with restored(old, backups, tmp_path / "new") as new:
        await notes.check()
        await move(new, "start", "--to", standby.data)
        await move(new, "cutover")
        assert await download(standby, notes.users[0], media) == data


async def test_the_backups_settings_outlive_an_interruption(start_cairn, tmp_path, monkeypatch):
    def found_and_die(*arguments, real=restore.found):
        real(*arguments)
        raise click.Abort

    old, settings = start_cairn(shards=2), '[history]\nmin_age = "3650d"\n'
    (old.data / "cairn.toml").write_text(settings)
    await back_up(old, tmp_path / "backups")
    arguments = ["--from", str(tmp_path / "backups")]
    new, other = Cairn(tmp_path / "new", old.authority), Cairn(tmp_path / "other", old.authority)
    monkeypatch.setattr(restore, "found", found_and_die)
    with pytest.raises(click.Abort):
        first = [*arguments, "--dir", str(new.data)]
        await in_thread(restore.command.main, first, standalone_mode=False)
    assert (new.data / "cairn.toml").read_text() == settings

    other.data.mkdir(parents=True)
    (other.data / "cairn.toml").write_text("# The operator's own.\n")
    assert "cairn.toml.from-backup" in (await in_thread(other.run, "restore", *arguments)).stdout
    assert (other.data / "cairn.toml.from-backup").read_text() == settings


async def test_a_restore_that_dies_at_its_very_end_is_run_again(start_cairn, tmp_path):
    old, backups = start_cairn(shards=2), tmp_path / "backups"
    await back_up(old, backups)
    new = Cairn(tmp_path / "new", old.authority)
    command = [sys.executable, "-c", DIES_AT_THE_END, "restore", "--from", backups]
    assert (await in_thread(subprocess.run, [*command, "--dir", new.data])).returncode == 9
    assert "Restored" in (await in_thread(new.run, "restore", "--from", str(backups))).stdout
    assert "is not empty" in await refusal(new, "restore", "--from", backups)


async def test_a_server_that_has_run_since_is_not_called_restored_again(start_cairn, tmp_path):
    old, backups = start_cairn(shards=2), tmp_path / "backups"
    point = await back_up(old, backups)
    await in_thread(old.stop)
    async with restored(old, backups, tmp_path / "new") as new:
        await Client(Target.of(new)).register("newer")
    (new.data / restore.UNFINISHED).write_text(point["backup"])
    assert "Nothing was restored now" in await refusal(new, "restore", "--from", backups)
    assert "is not empty" in await refusal(new, "restore", "--from", backups)


async def test_directories_that_do_not_belong_together_are_refused(start_cairn, tmp_path):
    one, other = await asyncio.gather(*[in_thread(start_cairn, shards=2) for _ in range(2)])
    await back_up(one, backups := tmp_path / "backups")
    (tmp_path / "letters").mkdir()
    (tmp_path / "letters" / "a.txt").touch()
    for server, arguments, reason in [
        (other, ["backup", "--to", backups], f"holds backups of {one.server_name}"),
        (other, ["restore", "--from", backups], f"holds data of {other.server_name}"),
        (one, ["restore", "--from", backups], "is not empty"),
        (one, ["backup", "--to", tmp_path / "letters"], "holds other files"),
        (one, ["backup", "--to", one.data / "backups"], "outside the cluster's directory"),
        (one, ["restore", "--from", one.data], "not a directory that cairn backup made"),
        (one, ["restore", "--from", backups, "--at", "1999"], "Choose from"),
    ]:
        assert reason in await refusal(server, *arguments)
    (backups / "backup.json").write_text('{"format": 99}')
    assert "format 99" in await refusal(one, "restore", "--from", backups, "--dry-run")
