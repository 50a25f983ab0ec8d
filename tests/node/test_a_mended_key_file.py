"""A server from format 5 takes another key only if it has never signed an event."""

import asyncio

import pytest
from msgspec.structs import replace

from cairn.cli.commands.key import command
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.key_file import digest_key
from cairn.node.directories import NodeDirectory
from cairn.node.start import _take_mended_key
from cairn.storage.logs.embedded import EmbeddedLog
from tests.node.test_secrets_as_people_save_them import KEY, OTHER, founded, started_with
from tests.storage.test_damage_before_the_upgrade import unpacked


def with_two_keys(path, **charter):
    """As format 5 left it, after one of the keys was removed."""

    async def make_log():
        await EmbeddedLog(node_of(home).log, 1 << 30).close()

    home, digest = founded(path, KEY), digest_key(KEY + OTHER)
    home.write_charter(replace(home.read_charter(), format=5, key_digest=digest, **charter))
    node_of(home).log.mkdir(parents=True, exist_ok=True)
    asyncio.run(make_log())
    return home


def node_of(home):
    return NodeDirectory(home, home.read_charter().roster.nodes[0].name)


def start_with(home, key):
    home.key_file.write_bytes(key)
    _take_mended_key(home, node_of(home))
    return started_with(home, key)


def test_the_mended_file_is_taken_and_then_binds(tmp_path):
    home = with_two_keys(tmp_path)
    assert start_with(home, KEY) == KEY
    with pytest.raises(SetupError, match="not this server's key"):
        start_with(home, OTHER)


def test_a_cluster_takes_it_at_the_operators_word_and_only_once(tmp_path):
    def adopt():
        command.main(["adopt", f"--dir={home.path}"], standalone_mode=False)

    home = with_two_keys(tmp_path, has_etcd=True)
    with pytest.raises(SetupError, match="run cairn key adopt"):
        start_with(home, KEY)
    adopt()
    assert start_with(home, KEY) == KEY
    home.key_file.write_bytes(OTHER)
    with pytest.raises(SetupError, match="has signed with another key"):
        adopt()
    assert start_with(home, KEY) == KEY


def test_a_server_with_rooms_takes_no_other_key_and_is_left_as_it_was(tmp_path):
    unpacked("0.5.0", tmp_path)
    home = Home(next(tmp_path.rglob("cluster.json")).parent)
    charter, key = home.read_charter(), home.key_file.read_bytes()
    log = {file: file.read_bytes() for file in node_of(home).log.iterdir()}
    assert log and not charter.has_etcd
    with pytest.raises(SetupError, match="not this server's key"):
        start_with(home, OTHER)
    assert home.read_charter() == charter
    assert {file: file.read_bytes() for file in node_of(home).log.iterdir()} == log
    assert start_with(home, key)
