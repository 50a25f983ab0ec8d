"""A cutover hands over only to a cluster that can read every blob, and has the server's key."""

import shutil
import subprocess
import sys
from pathlib import Path

from cairn.cluster.deployment.home import Home
from cairn.move import custody, cutover
from cairn.move.cutover import Arrival, Prove
from cairn.protocol.signing import SigningKey
from tests.move.moving_rig import in_thread, move, start_pair
from tests.node.fragments import Uploads, damage_uploads, upload_fragments
from tests.rigs.waiting import eventually

CAIRN = Path(sys.executable).parent / "cairn"


def new_key():
    return f"{SigningKey.generate('example.org').to_text()}\n".encode()


async def test_a_removal_on_a_standby_waits_for_the_fragments(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 2}, {"nodes": 3})
    uploads = await Uploads().make(old, 12)
    await move(old, "start", "--to", new.data)
    first, *others = new.nodes()
    incoming = first.directory / "vault/.incoming"
    incoming.rename(tmp_path / "incoming")
    incoming.touch()  # So that it can store nothing for now.
    command = [CAIRN, "node", "remove", *[node.name for node in others], "--dir", new.data]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as removal:
        try:
            assert any("being checked or rebuilt" in line for line in removal.stderr)
            incoming.unlink()
            await in_thread(removal.communicate, timeout=120)
        finally:
            removal.kill()
    assert removal.returncode == 0
    assert sum(path.stat().st_size for path in upload_fragments(first)) >= 12 * 400_000
    await move(old, "cutover")
    await uploads.check(new)


async def test_a_decayed_copy_and_a_stray_key_are_put_right(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 2})
    uploads = await Uploads().make(old, 4)
    key = (old.data / "secrets/signing.key").read_bytes()
    (new.data / "secrets/signing.key").write_bytes(stray := new_key())
    await move(old, "start", "--to", new.data)
    damage_uploads(*new.nodes())
    await move(old, "cutover")
    await in_thread(new.run, "verify")
    await uploads.check(new)
    assert (new.data / "secrets/signing.key").read_bytes() == key
    assert [path.read_bytes() for path in new.data.glob("secrets/stray-*")] == [stray]

    home = Home(new.data)
    await eventually(lambda: home.read_charter().key_digest)
    home.key_file.write_bytes(stray)
    refusal = await in_thread(new.run, "backup", "--to", tmp_path / "backups", check=False)
    assert "signing.key is damaged" in refusal.stderr


async def test_a_machine_that_missed_the_handover_takes_no_backup(start_cairn, tmp_path):
    old, new = await start_pair(start_cairn, {"shards": 1})
    missed = tmp_path / "another machine"
    shutil.copytree(old.data, missed, ignore=shutil.ignore_patterns("nodes", "run"))
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    command = [CAIRN, "backup", "--to", tmp_path / "backups", "--dir", missed]
    refusal = await in_thread(subprocess.run, command, capture_output=True, text=True, timeout=100)
    assert "The server has moved" in refusal.stderr


def test_no_proof_is_given_for_a_key_that_was_not_sent_ahead():
    key = new_key()
    sent, same, other = (
        custody.lock_key(each, "example.org", "new", None).locked_key
        for each in (key, key.strip(), new_key())
    )
    arrival = Arrival("new", 1, sent)
    assert cutover.on_request(arrival, Prove("new", 1, (), same), ())
    assert not cutover.on_request(arrival, Prove("new", 1, (), other), ())
