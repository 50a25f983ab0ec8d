"""A damaged cluster.json is never believed, as its roster would spread to every machine."""

import errno
import json

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import DamagedCharter, Home, SetupError
from cairn.cluster.roster import NodeEntry, Roster
from cairn.node.directories import NodeDirectory
from cairn.node.founding import Founding, found
from cairn.node.log_parts import WholeLog
from tests.rigs.waiting import eventually


@pytest.fixture
def home(tmp_path):
    nodes = [NodeEntry("a", "127.0.0.1", 7400, 8008, 8448)]
    found(home := Home(tmp_path), Founding("a.test", "sqlite", 4, 10**9, nodes, True, False), {})
    return home


def test_no_flipped_bit_changes_what_is_read(home):
    sound, text = home.read_charter(), home.charter_file.read_bytes()
    for bit in range(8 * len(text)):
        damaged = bytearray(text)
        damaged[bit // 8] ^= 1 << bit % 8
        home.charter_file.write_bytes(damaged)
        assert home.read_charter() == sound, damaged


def test_a_file_with_no_checksum_is_read_as_before(home):
    sound, fields = home.read_charter(), json.loads(home.charter_file.read_text())
    del fields["checksum"], fields["has_run"], fields["key_digest"]
    home.charter_file.write_text(json.dumps(fields))
    home.stamp()
    assert home.read_charter() == sound


def test_a_directory_of_an_earlier_release_founds_no_log_over_missing_mounts(home):
    fields = json.loads(home.charter_file.read_text())
    del fields["checksum"], fields["has_run"], fields["key_digest"]
    home.charter_file.write_text(json.dumps(fields | {"format": 4}))
    home.stamp()
    with pytest.raises(SetupError, match="Mount its disk"):
        WholeLog(Access(home), NodeDirectory(home, "a"))


def test_no_node_starts_with_a_damaged_signing_key(start_cairn):
    server = start_cairn(shards=2)
    server.stop()
    home = Home(server.data)
    key = home.read_key()
    home.key_file.write_bytes(key[:-9] + (b"B" if key[-9:-8] == b"A" else b"A") + key[-8:])
    refusal = server.run("node", "run", check=False, timeout_seconds=30).stderr
    assert "signing.key is damaged" in refusal
    home.key_file.write_bytes(key.strip())
    server.start()


def test_an_empty_admin_secret_gives_no_token_for_the_dashboard(home):
    assert home.watcher_secret()
    home.admin_secret_file.write_text("\n")
    assert not home.watcher_secret()


def test_with_both_copies_damaged_it_is_refused(home):
    for path in (home.charter_file, home.spare_charter_file):
        path.write_text(path.read_text().replace('"shard_count": 4', '"shard_count": 6'))
    with pytest.raises(DamagedCharter, match="Copy it from another node"):
        home.read_charter()


async def test_a_node_starts_from_the_spare_and_puts_the_file_back(start_cairn):
    server = start_cairn(shards=2)
    home = Home(server.data)
    await eventually(lambda: home.read_charter().has_run)
    server.stop()
    home.write_charter(home.read_charter())
    sound = home.charter_file.read_text()
    home.charter_file.write_text(sound.replace('"version": 1', '"version": 9'))
    server.start()
    await eventually(lambda: home.charter_file.read_text() == sound)


async def test_a_removed_machine_forgets_its_node_only_once_another_knows(home):
    a = home.read_charter().roster.nodes[0]
    b = replace(a, name="b", host="127.0.0.2")
    home.remember(Roster(2, [a, b]), 10**9)
    (home.nodes / "b").mkdir(parents=True)
    access = Access(home)
    for version_on_a in (2, 3):

        async def answer(*_, version=version_on_a):
            return version

        access.dialer.call = answer
        await access.remember(Roster(3, [a]), 10**9)
        assert home.read_charter().roster.version == version_on_a


async def test_a_node_whose_disk_is_full_still_learns_that_it_is_leaving(home, monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(home, "remember", refuse)
    access = Access(home, "a")
    await access.remember(Roster(2, [replace(access.entry(), is_leaving=True)]), 10**9)
    assert access.entry().is_leaving
