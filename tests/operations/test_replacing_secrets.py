"""A copy of a cluster's secrets, as a removed machine has, is shut out once they are replaced."""

import shutil
from asyncio import to_thread

import pytest

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import Credentials
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.reports import gather_reports
from cairn.cluster.ownership.directory import ROTATIONS_KEY
from cairn.net.rpc.peers import Dialer
from cairn.node.etcd.control import Control
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from sim.target import Target
from tests.node.notes import Notes, healthy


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

    new = Access(Home(server.data))
    # An intruder need not check the servers, so it is their check of the intruder that is tested.
    own = old.credentials
    old.credentials = Credentials(new.credentials.authority, own.certificate, own.key)
    old.dialer = Dialer(old.credentials.context(is_server=False))
    assert not any((await gather_reports(old)).values())
    for node in new.charter.roster.nodes:
        member, intruder = (Control(node.log_address, each.credentials) for each in (new, old))
        assert await persist(lambda member=member: member.read(ROTATIONS_KEY), 0.1, 60)
        with pytest.raises(Unavailable):
            await intruder.read(ROTATIONS_KEY)
        await member.close()
        await intruder.close()
    for access, status in ((new, 200), (old, 401)):
        token = f"Bearer {access.home.admin_secret()}"
        http = Target.of(server).connect()
        assert (await http.request("GET", "/_synapse/admin/v2/users", b"", token)).status == status
        http.close()
        await access.close()
