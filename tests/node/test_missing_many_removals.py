"""A node that was down during several removals still recognises the others."""

import shutil
from contextlib import closing

from msgspec.structs import replace

from cairn.cluster.deployment import certificates, reserve_keys
from cairn.cluster.deployment.home import Home
from cairn.cluster.roster import NodeEntry, Roster
from cairn.net.rpc.peers import Server
from sim.servers.ports import free_ports
from tests.node.test_secrets_as_people_save_them import KEY, founded


async def test_it_comes_back_after_six(tmp_path):
    (tmp_path / "up").mkdir()
    up, port = founded(tmp_path / "up", KEY), free_ports(1)
    roster = Roster(2, [NodeEntry(name, "127.0.0.1", port, 1, 2) for name in "ab"])
    up.write_charter(replace(up.read_charter(), roster=roster))
    down = Home(shutil.copytree(up.path, tmp_path / "down"))
    (down.nodes / "b").mkdir(parents=True)
    (down.nodes / "b/reserve-0.pem").write_bytes(reserve := certificates.next_key(down, roster))
    for _ in range(6):
        trust = certificates.new_trust(up)
        listed = [certificates.draw_key(up, roster, trust), certificates.public_half(reserve)]
        trust = replace(trust, certificates=listed)
        roster = replace(roster, version=roster.version + 1, trust=trust)
    up.write_charter(replace(up.read_charter(), roster=roster))
    with closing(Server()) as server:
        server.provide(up, reserve_keys.read_roster)
        tls = certificates.issue(up, "127.0.0.1", roster=roster).context(is_server=True)
        await server.listen(f"127.0.0.1:{port}", tls)
        assert await reserve_keys.come_back(down, "b")
