"""`cairn node drain` and `cairn node resume`."""

import asyncio
import http.client
import json
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock
from urllib.parse import urlsplit

import pytest

from cairn.cluster.commit.ledger_links import Recruiter
from cairn.cluster.commit.ledger_service import serve_ledger
from cairn.cluster.deployment.health import Health
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.reports import NodeReport
from cairn.cluster.directory import View
from cairn.cluster.roster import NodeEntry, Roster
from cairn.net.http.request import HttpRequest
from cairn.net.http.server import HttpServer
from cairn.net.rpc.peers import Dialer, Server, accepts_connections
from cairn.node.drain import operator
from cairn.node.drain.marks import new_mark, read_marks, set_mark
from cairn.node.drain.sparing import can_be_spared
from cairn.node.ports import check_ports, local_node, reserve_lanes
from cairn.storage.ledger import Ledger
from sim.promises.rig import leads
from tests.cluster.ledger import add
from tests.node.notes import Notes, healthy, says, status_when
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


def health_of(nodes, down="", drained="", unrepaired=0):
    roster = Roster(1, [NodeEntry(n, n, 1, 2, 3, is_storage=n != "F") for n in nodes])
    reports = {
        n: None if n in down else NodeReport(1, "run", "", {}, 1 << 40, n != "F", "", [], [], True)
        for n in nodes
    }
    return Health(roster, reports, View(drained={n: new_mark("run") for n in drained}), unrepaired)


@pytest.mark.parametrize(
    ("nodes", "trouble", "is_allowed"),
    [
        ("ab", {}, False),
        ("abc", {}, True),
        ("abc", {"down": "b"}, False),
        ("abc", {"drained": "b"}, False),
        ("abc", {"unrepaired": 1}, False),
        ("abcF", {"down": "F"}, True),
        ("abcd", {}, True),
        ("abcd", {"down": "b"}, False),
        ("abcde", {}, True),
        ("abcde", {"down": "b"}, False),
        ("abcde", {"drained": "b"}, False),
        ("abcdefg", {"down": "b", "drained": "b"}, True),
        ("abcdefg", {"down": "b", "drained": "c"}, False),
    ],
)
def test_the_rule_for_refusing(nodes, trouble, is_allowed):
    assert can_be_spared(health_of(nodes, **trouble), "a") == is_allowed


def test_a_front_node_can_always_be_spared():
    assert can_be_spared(health_of("abcF", down="a"), "F")


@pytest.mark.parametrize("down", ["", "b"])
async def test_a_standby_that_awaits_its_move_has_no_work_but_keeps_the_rule(monkeypatch, down):
    health = replace(health_of("abc", down), is_standby=True)
    monkeypatch.setattr(operator, "examine", AsyncMock(return_value=health))
    draining = operator.drain_node(SimpleNamespace(charter=health), "a", False, print)
    if down:
        with pytest.raises(SetupError, match="b is down"):
            await draining
    else:
        assert "can be stopped" in await draining


async def test_of_two_drains_that_saw_the_same_cluster_only_one_begins(tmp_path):
    async with LocalCluster(tmp_path) as local:
        await asyncio.gather(*[set_mark(local.log, {}, name, new_mark("run")) for name in "ab"])
        assert len(await read_marks(local.log)) == 1


async def test_a_drained_node_serves_again_when_no_other_is_left(tmp_path):
    async with LocalCluster(tmp_path, workers=2) as local:
        await set_mark(local.log, {}, "w0", new_mark("run"))
        await eventually(lambda: {seat.owner for seat in local.cluster.view.plan} == {"w1"})
        assert await local.call(add, "a", 1) == 1
        await local.crash("w1")
        assert await local.call(add, "a", 1) == 2


async def test_a_drained_ledger_is_used_only_while_the_others_are_too_few(tmp_path, monkeypatch):
    async def crew_becomes(nodes, drained):
        async with asyncio.timeout(60):
            while True:
                crew = await recruiter.crew(addresses, set(addresses), drained)
                if crew and {link.node for link in crew.links} == set(nodes):
                    return
                await asyncio.sleep(0.02)

    monkeypatch.chdir(tmp_path)
    servers, addresses = {n: Server() for n in "abc"}, {n: f"unix:{n}.socket" for n in "abc"}
    for name, server in servers.items():
        serve_ledger(server, Ledger(tmp_path / name, 1 << 20))
        await server.listen(addresses[name], None)
    recruiter = Recruiter("a", dialer := Dialer(None))
    await crew_becomes("abc", [])
    await crew_becomes("ac", ["b"])
    servers["c"].close()
    await crew_becomes("ab", ["b"])
    dialer.close()
    for server in servers.values():
        server.close()


async def test_a_starting_node_keeps_its_port_but_refuses_callers_until_a_front_serves():
    async def accepts():
        return await accepts_connections(f"{node.host}:{node.port}")

    node = local_node("a", True, [])
    ports = (node.host, node.port), (node.host, node.federation_port)
    [lane] = reserve_lanes(*ports, 1)
    assert not await accepts()
    with pytest.raises(SetupError):
        check_ports(*ports)
    (server := HttpServer(HttpRequest, None, [], None, None)).serve(lane.plain, None)
    await eventually(accepts)
    await server.drain(1)
    lane.tls.close()


def entry_of(status, node):
    return next(each for each in status["nodes"] if each["name"] == node.name)


def connect(entry):
    return http.client.HTTPConnection(urlsplit(entry["client_url"]).netloc, timeout=120)


def readiness(entry):
    (connection := connect(entry)).request("GET", "/ready", headers={"Connection": "close"})
    with connection.getresponse() as reply:
        return reply.status


async def test_the_logs_leader_is_drained_resumed_and_restarted(start_cairn):
    def run(*arguments, **options):
        return asyncio.to_thread(server.run, "node", *arguments, **options)

    def is_at_work(status):
        entry = entry_of(status, node)
        return status["healthy"] and entry["shards"] and not entry["drain"]

    server = start_cairn(nodes=3)
    notes, [idler] = await Notes(server).register(), (await Notes(server).register(1)).users
    await healthy(server)
    other, _, node = sorted(server.nodes(), key=leads)
    poll = connect(entry_of(server.status(), node))
    path, token = "/_matrix/client/v3/sync?set_presence=offline", f"Bearer {idler.access_token}"
    poll.request("GET", path, headers={"Authorization": token})
    since = json.load(poll.getresponse())["next_batch"]
    poll.request("GET", f"{path}&timeout=300000&since={since}", headers={"Authorization": token})

    async with notes.writing():
        for _ in range(2):
            assert "is drained" in (await run("drain", node.name)).stdout
        entry = entry_of(status := await asyncio.to_thread(server.status), node)
        assert (entry["drain"], entry["shards"], readiness(entry)) == ("drained", 0, 503)
        assert says(f"cairn node resume {node.name}")(status)
        assert not leads(node)
        with poll.getresponse() as reply:
            assert (reply.status, reply.headers["connection"]) == (200, "close")
        refused = await run("drain", other.name, check=False)
        assert refused.returncode
        assert f"{node.name} is drained" in refused.stderr
        assert "no node typo" in (await run("drain", "typo", check=False)).stderr

        assert "no longer drained" in (await run("resume", node.name)).stdout
        assert "is not drained" in (await run("resume", node.name)).stdout
        await status_when(server, is_at_work)
        await eventually(lambda: readiness(entry) == 200)

        await run("drain", node.name)
        server.kill(other)
        assert "do not stop it yet" in (await run("drain", node.name, check=False)).stderr
        server.restart(other)
        await healthy(server)
        server.kill(node)
        assert "is down" in (await run("drain", node.name)).stdout
        server.restart(node)
        await status_when(server, is_at_work)
    await notes.check()
