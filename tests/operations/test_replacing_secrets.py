"""A copy of a cluster's secrets, as a removed machine has, is shut out once they are replaced."""

import asyncio
import json
import shutil
import socket
import subprocess
import sys
from asyncio import to_thread
from pathlib import Path

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.move.pairing import ARRIVAL_PORT, addresses_of
from cairn.net.rpc.peers import split_address
from cairn.node.founding import create_access_secrets
from cairn.node.life_signs import find_living
from sim.clients import Client
from sim.target import Target
from tests.node.notes import Notes, healthy
from tests.operations.old_secrets import assert_shut_out
from tests.rigs.waiting import eventually

CAIRN = Path(sys.executable).with_name("cairn")


async def test_old_secrets_open_nothing_and_the_data_stays(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=2)
    notes = await Notes(server).register(4)
    await notes.write()
    shutil.copytree(server.data / "secrets", tmp_path / "copy/secrets")
    shutil.copy(server.data / "cluster.json", tmp_path / "copy")
    old = Access(Home(tmp_path / "copy"))
    assert "Stop every node" in server.run("key", "replace-secrets", check=False).stderr
    assert Home(server.data).admin_secret() == old.home.admin_secret()

    await to_thread(server.stop)
    server.run("key", "replace-secrets")
    await to_thread(server.start)
    await healthy(server)
    await to_thread(server.run, "key", "rotate")
    await notes.check()

    await assert_shut_out(old.home, Home(server.data))


def test_a_standby_is_refused_as_its_pairing_secret_would_stay(start_cairn):
    server = start_cairn(standby=True)
    server.stop()
    assert "create a new standby" in server.run("key", "replace-secrets", check=False).stderr


async def test_a_cluster_that_has_moved_in_can_do_without_its_pairing_secret(start_cairn):
    old = await to_thread(start_cairn, shards=1)
    new = await to_thread(start_cairn, standby=True, server_name=old.server_name)
    await to_thread(old.run, "move", "start", "--to", new.data)
    await to_thread(old.run, "move", "cutover")
    await healthy(new)
    home = Home(new.data)
    await eventually(lambda: to_thread(home.key_file.exists))
    key = new.run("key", "export").stdout
    for server in (old, new):
        await to_thread(server.stop)
    assert "pairing.secret is unchanged" in new.run("key", "replace-secrets").stdout

    home.pairing_file.unlink()
    await to_thread(new.start)
    await Client(Target.of(new)).register("ada")
    assert new.run("key", "export").stdout == key
    [address] = addresses_of(home.read_charter(), ARRIVAL_PORT)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(split_address(address)).close()


def test_a_node_with_other_secrets_is_not_taken_for_dead(start_cairn, tmp_path):
    server = start_cairn(nodes=3, shards=1)
    shutil.copytree(server.data / "secrets", tmp_path / "copy/secrets")
    shutil.copy(server.data / "cluster.json", tmp_path / "copy")
    access = Access(home := Home(tmp_path / "copy"))
    nodes = access.charter.roster.nodes
    for cluster_id, living in ((access.charter.cluster_id, nodes), ("another", [])):
        create_access_secrets(home, cluster_id)
        found = asyncio.run(find_living(Access(home), nodes, []))
        assert found == [node.name for node in living]
        command = [CAIRN, "status", "--json", "--dir", home.path]
        said = subprocess.run(command, capture_output=True, timeout=120, check=False).stdout
        problems = json.loads(said)["problems"]
        assert [each.split()[0] for each in problems if "secrets/ differ" in each] == found
