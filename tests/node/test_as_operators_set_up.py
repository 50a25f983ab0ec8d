"""Commands under sudo, names that lead to IPv6, and a zone with a node that is leaving."""

import os
import socket
from contextlib import closing

import pytest

from cairn.cluster.deployment.health import Health
from cairn.cluster.deployment.home import write_whole
from cairn.cluster.deployment.reports import NodeReport
from cairn.cluster.directory import View
from cairn.cluster.roster import NodeEntry, Roster
from cairn.net.rpc.peers import Server, accepts_connections
from sim.servers.ports import free_port


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_leaves_a_private_directorys_files_to_its_owner(tmp_path):
    (home := tmp_path / "home").mkdir(0o700)
    (home / "old").touch()
    for path in (home, home / "old"):
        os.chown(path, 4321, 4321)
    for name in ("old", "new"):
        write_whole(home / name, b"content")
    assert {path.stat().st_uid for path in home.iterdir()} == {4321}


async def test_a_node_with_a_name_listens_on_ipv6_too():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs IPv6")
    with closing(Server()) as server:
        await server.listen(f"0.0.0.0:{(port := free_port())}", None)
        assert await accepts_connections(f"127.0.0.1:{port}")
        assert await accepts_connections(f"[::1]:{port}")


def test_a_zone_with_a_leaving_voter_is_not_called_spare():
    nodes = [NodeEntry(name, name, 1, 2, 3, is_leaving=name == "a") for name in "abcd"]
    zones = {"a": "east", "b": "west", "c": "north", "d": "east"}
    report = NodeReport(1, "", "", {}, 1 << 40, True, "voting", [], [], True, voter_count=4)
    health = Health(Roster(2, nodes, zones=zones), dict.fromkeys("abcd", report), View(), 0)
    assert health.spare_zones() == ["north", "west"]
