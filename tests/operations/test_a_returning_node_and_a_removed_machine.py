"""A node that missed a removal takes nothing from that machine, even if it answers first."""

import asyncio
import signal
from asyncio import to_thread
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.access import Access, roster_version
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.reports import node_report
from cairn.net.rpc.peers import Server
from cairn.node.etcd.standing import Phase, Standing, standing
from cairn.node.revocation import read_admin_secret
from cairn.runtime.errors import Unavailable
from tests.operations.test_removed_machines import said_by
from tests.operations.test_shutting_out_waits_for_nobody import has_ended
from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor


async def test_it_waits_for_most_storage_nodes_and_then_comes_back(world):
    cluster = Machines(world, "abcde").up()
    alice, home = Visitor(cluster), Home(cluster.home("c"))
    event_id = alice.say(room := alice.room())
    assert until(lambda: any(cluster.data("c").glob("reserve-*")), 60)
    cluster.kill("c", "e")
    cluster.wait("ready")
    said_by(cluster, "a", "node", "replace", "e", "--host", cluster.host("y"))
    assert has_ended(Home(cluster.home("a")))
    cluster.signal(signal.SIGSTOP, *"abd")

    removed, known = Access(Home(cluster.home("e")), "e"), home.read_charter().roster
    false = replace(known, version=1000, nodes=[known.find("c"), known.find("e")])
    at_c, call = known.find("c").address(), removed.dialer.call

    async def claim():
        return Standing(Phase.OUTSIDE, False, False, false)

    with closing(Server()) as server:
        server.provide(SimpleNamespace(standing=claim), standing)
        server.provide(removed.home, roster_version)
        await removed.credentials.listen(server, known.find("e").address())
        cluster.start("c")

        def has_decided():
            return home.read_charter().roster != known or "serves nobody" in cluster.log("c")

        assert await to_thread(until, has_decided, 90)
        assert home.read_charter().roster == known
        assert (await call(at_c, node_report)).log_state.startswith("waiting for a, b, d")
        for refused in (standing, read_admin_secret):
            with pytest.raises(Unavailable, match="is starting"):
                await call(at_c, refused)
        with pytest.raises(ConnectionRefusedError):
            await asyncio.open_connection(*cluster.address("c"))

        cluster.signal(signal.SIGCONT, *"abd")
        secret = Home(cluster.home("a")).admin_secret()
        assert await to_thread(until, lambda: home.admin_secret() == secret, 120)
    await removed.close()
    cluster.wait("ready")
    alice.via = "c"
    assert alice.sees(room, event_id)
