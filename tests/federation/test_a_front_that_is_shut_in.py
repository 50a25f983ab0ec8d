"""One node has lost its route to other servers, and is otherwise well."""

from types import SimpleNamespace

import pytest

from cairn.cluster.front import Front
from cairn.federation import uplink
from cairn.federation.errors import NotConnected
from cairn.federation.outside import web
from cairn.federation.send.front import blame, sender
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.web import WebClient
from cairn.net.rpc.peers import Server
from tests.federation.test_own_outages import log, rig, skip  # noqa: F401
from tests.rigs.waiting import eventually

SERVERS = [f"s{number}.test" for number in range(12)]
ONLY = "only.test:1"
REAL_ATTEMPT = Transmitter._attempt


async def test_its_duties_go_to_a_front_that_reaches_others(rig, skip, tmp_path, monkeypatch):  # noqa: F811
    local, shut_in, attempt = rig.local, [], Transmitter._attempt

    async def attempt_unless_shut_in(self, transaction):
        """The first front to try is the one with no route."""
        shut_in[:] = shut_in or [self._equipment]
        return 0 if self._equipment is shut_in[0] else await attempt(self, transaction)

    monkeypatch.setattr(Transmitter, "_attempt", attempt_unless_shut_in)
    monkeypatch.setattr(blame, "SILENCE_S", 0.5)
    clusters = [local.add_front()[0] for _ in range(2)]
    await eventually(lambda: all(len(each.view.fronts()) == 3 for each in clusters))
    fronts = [
        Front(each.node, local.server_name, tmp_path / "key", local.settings, each)
        for each in (local.cluster, *clusters)
    ]
    senders = {front: front.service(sender.Sender) for front in fronts}
    try:
        await log(rig, [b"1"], SERVERS)
        await eventually(lambda: all(rig.taken[server] for server in SERVERS))
        [idle] = [front for front, each in senders.items() if each._equipment is shut_in[0]]
        await eventually(lambda: not any(map(idle.is_in_charge, range(3))))
        skip(blame.ASIDE_S, is_running=True)
        await eventually(lambda: any(map(idle.is_in_charge, range(3))))
    finally:
        for front in fronts:
            front.stop()


@pytest.fixture
async def nodes(rig, tmp_path, monkeypatch):  # noqa: F811
    """Two fronts that can call each other. `cut` pairs a front with a host out of its reach."""

    def dial(client, address):
        dialled.append(pair := (names[client], address.partition(":")[0]))
        if pair in cut:
            raise NotConnected(address, "No route to host")

    async def put(self, transaction, route):
        dial(self._equipment.web, route.address)
        return await take(self, transaction)

    async def fetch(self, method, url, **_):
        dial(self, url.split("/")[2])

    take, local, cut, dialled, servers = Transmitter._attempt, rig.local, set(), [], []
    monkeypatch.setattr(Transmitter, "_attempt", REAL_ATTEMPT)
    monkeypatch.setattr(Transmitter, "_put", put)
    monkeypatch.setattr(WebClient, "fetch", fetch)
    monkeypatch.setattr(uplink, "CHECK_INTERVAL_S", 0.05)
    clusters = [local.cluster, local.add_front()[0]]
    await eventually(lambda: all(len(each.view.fronts()) == 2 for each in clusters))
    key = tmp_path / "key"
    fronts = [Front(each.node, local.server_name, key, local.settings, each) for each in clusters]
    names = {web(front): front.name for front in fronts}
    for front, other in fronts, fronts[::-1]:
        servers.append(server := Server())
        server.provide(front.service(uplink.Uplink), uplink.try_server)
        await server.listen(address := f"{local._address(front.name)}.front", None)
        other.service(uplink.Uplink).other_nodes = [address].copy
        front.service(sender.Sender)
    await log(rig, [b"0"], [ONLY])
    await eventually(lambda: rig.taken[ONLY])
    first, second = sorted(fronts, key=lambda front: front.name != dialled[0][0])
    yield SimpleNamespace(sender=first, other=second, cut=cut, dialled=dialled)
    for front, server in zip(fronts, servers, strict=True):
        front.stop()
        server.close()


async def test_so_they_do_if_it_sends_to_one_server_and_until_its_route_is_back(rig, nodes):  # noqa: F811
    nodes.cut.add((nodes.sender.name, "only.test"))
    await log(rig, [b"1"], [ONLY])
    await eventually(lambda: b"1" in rig.taken[ONLY])
    await eventually(lambda: not any(map(nodes.sender.is_in_charge, range(2))))
    nodes.cut.clear()
    await eventually(lambda: any(map(nodes.sender.is_in_charge, range(2))))


@pytest.mark.parametrize("case", ["the server is dead", "it ignores only this front"])
async def test_a_front_with_a_route_keeps_them(rig, nodes, case):  # noqa: F811
    async def refuted():
        link._note("only.test:1", has_answered=False)
        assert not link.is_lost
        return nodes.dialled.count(proof) > 2

    link = nodes.sender.service(uplink.Uplink)
    nodes.cut.add((nodes.sender.name, "only.test"))
    if case == "the server is dead":
        nodes.cut.add(proof := (nodes.other.name, "only.test"))
    else:
        assert await link.reaches("healthy.test:1")
        proof = nodes.sender.name, "healthy.test"
    await eventually(refuted)


def test_servers_that_are_only_slow_shut_no_front_in(skip):  # noqa: F811
    faults = blame.OwnFaults()
    for server in SERVERS:
        faults.note_asked(server)
    skip(2 * blame.SILENCE_S, is_running=True)
    assert not faults.is_shut_in()
    for server in SERVERS:
        faults.note_unreached(server)
    assert faults.is_shut_in()
