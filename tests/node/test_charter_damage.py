"""A damaged cluster.json is never believed, as its roster would spread to every machine."""

import json

import pytest

from cairn.cluster.deployment.home import DamagedCharter, Home, SetupError
from cairn.cluster.deployment.roster import NodeEntry
from cairn.node.founding import Founding, found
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
        try:
            assert home.read_charter() == sound, damaged
        except SetupError:
            continue


def test_a_file_with_no_checksum_is_read_as_before(home):
    sound, fields = home.read_charter(), json.loads(home.charter_file.read_text())
    del fields["checksum"], fields["has_run"], fields["key_digest"]
    home.charter_file.write_text(json.dumps(fields))
    home.stamp()
    assert home.read_charter() == sound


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


async def test_a_running_node_writes_it_again(start_cairn):
    home = Home(start_cairn(shards=2).data)
    await eventually(lambda: home.read_charter().has_run)
    sound = home.read_charter()
    home.charter_file.write_text(
        home.charter_file.read_text().replace('"version": 1', '"version": 9')
    )

    def is_mended():
        try:
            return home.read_charter() == sound
        except DamagedCharter:
            return False

    await eventually(is_mended)
