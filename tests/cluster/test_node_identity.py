"""A node answers only under its own host in the roster, so none is counted twice."""

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import create_authority, issue
from cairn.cluster.deployment.home import Charter, Home
from cairn.cluster.roster import NodeEntry, Roster
from cairn.net.rpc.peers import Server
from cairn.runtime.errors import Unavailable
from sim.servers.ports import free_port


async def test_another_name_for_a_nodes_machine_is_not_a_node(tmp_path):
    home, port = Home(tmp_path), free_port()
    real, alias = NodeEntry("a", "127.0.0.1", port, 1, 2), NodeEntry("c", "localhost", port, 1, 2)
    home.secrets.mkdir()
    create_authority(home, "id")
    fixed = {"cluster_id": "id", "server_name": "example.org", "engine": "sqlite", "shard_count": 1}
    kind = {"has_etcd": True, "is_local": False, "is_standby": False, "founders": []}
    home.write_charter(Charter(**fixed, **kind, budget_bytes=1, roster=Roster(1, [real, alias])))
    server, access = Server(), Access(home)
    await server.listen(real.address(), issue(home, real.host).context(is_server=True))
    try:
        await access.dialer.connect(real.address())
        with pytest.raises(Unavailable):
            await access.dialer.connect(alias.address())
    finally:
        server.close()
        await access.close()
