"""A node with three fronts gives each one job, and any of its ports still answers everything."""

import asyncio
import os
import socket

import psutil
import pytest

from cairn.cluster.directory import View
from cairn.cluster.front_roles import Role, fronts_with
from cairn.rooms.outbox.lanes import MOST_SENDERS, share_lanes
from cairn.services.sync.sessions import mark_of
from sim.target import Target
from tests.client.readers import SLIDING, bodies, timeline
from tests.client.test_roaming_syncs import issuer
from tests.client.test_sliding_sync import Connection, window
from tests.client.test_sync_on_a_cluster import through
from tests.rigs.cairn import running_cairn
from tests.rigs.machines import Machines, Visitor

WRITER, POLLER = "node1/front0", "node1/front1"


def fronts(node, *numbers):
    return [f"{node}/front{number}" for number in numbers]


def test_a_node_with_too_few_fronts_or_a_missing_one_does_the_work_with_the_rest():
    live = fronts("a", 0, 1, 2) + fronts("b", 0, 1) + fronts("c", 1, 2)
    assert fronts_with(Role.SENDING, live) == ["a/front2", "b/front0", "b/front1", "c/front2"]
    assert fronts_with(Role.WRITES, live) == ["a/front0", *live[3:]]


def test_every_front_for_sending_sends_and_no_other():
    senders = fronts_with(Role.SENDING, fronts("a", *range(12)))
    assert sorted(share_lanes(senders, MOST_SENDERS)) == fronts("a", 2, 6, 9)


def test_at_level_7_work_is_shared_as_the_earlier_release_does(monkeypatch):
    monkeypatch.setattr(View, "outward_fronts", lambda view: fronts("a", 0, 1, 2))
    before, after = View(level=7), View(level=8)
    assert before.fronts_for(Role.SENDING) == before.fronts_for(Role.WRITES) == fronts("a", 0, 1, 2)
    assert after.fronts_for(Role.SENDING) == ["a/front2"]


@pytest.fixture(scope="module")
def server(tmp_path_factory, authority):
    settings = {"processes.fronts": "3"}
    with running_cairn(tmp_path_factory.mktemp("roles"), authority, settings=settings) as server:
        yield server


def fronts_by_priority(server):
    children = psutil.Process(server.status()["nodes"][0]["pid"]).children()
    found = [each for each in children if each.cmdline()[-1:] == ["cairn.node.front_worker"]]
    return sorted(found, key=psutil.Process.nice)


async def hear_until_from(front, reader, speaker, room):
    """Every message must come exactly once meanwhile, whichever front answers."""
    async with asyncio.timeout(120):
        while True:
            poll = asyncio.create_task(reader.until(lambda reply: timeline(reply, room)))
            await speaker.say(room, text := os.urandom(4).hex())
            reply = await poll
            assert bodies(timeline(reply, room)) == [text]
            if issuer(reply) == mark_of(front):
                return


def test_writes_go_first_and_sending_last(server):
    wanted = [min(19, os.nice(0) + more) for more in (0, 8, 12)]
    assert [each.nice() for each in fronts_by_priority(server)] == wanted


async def test_a_session_lives_on_the_front_for_polls_whichever_port_is_asked(server, enrol):
    bob, node = await enrol(server, "bob"), server.status()["nodes"][0]
    at_polls = through(server, {"client_url": node["poll_url"]}, bob)
    room = await at_polls.create_room()
    assert issuer(await at_polls.now()) == mark_of(POLLER)
    bob.since = at_polls.since
    await hear_until_from(POLLER, bob, at_polls, room)
    bob.since = None
    assert issuer(await bob.now()) == mark_of(POLLER)
    assert (await bob.request("GET", "/sync?since=nonsense")).status == 400

    secure = Target(server.server_name, (node["tls_poll_url"],), server.authority.certificate)
    http = secure.connect()
    assert (await http.request("GET", "/ready")).status == 200
    assert (await http.request("GET", "/_cairn/admin/v1/metrics")).status == 401
    http.close()
    at_polls.close()


async def test_syncs_go_on_while_the_front_for_polls_is_away_and_return_to_it(server, enrol):
    ada = await enrol(server, "ada")
    room = await ada.create_room()
    await ada.now()
    await hear_until_from(POLLER, ada, ada, room)
    poller = fronts_by_priority(server)[1]
    poller.suspend()
    try:
        await hear_until_from(WRITER, ada, ada, room)
    finally:
        poller.kill()
    await hear_until_from(POLLER, ada, ada, room)


async def test_a_sliding_sync_waits_at_the_front_for_polls_and_ends_with_its_session(server, enrol):
    eve = await enrol(server, "eve")
    room, sliding = await eve.create_room(), Connection(eve, lists=window(9, timeline_limit=9))
    await eve.now()
    await hear_until_from(POLLER, eve, eve, room)
    await sliding.next()
    poll = asyncio.create_task(sliding.next(30_000))
    await eve.say(room, "passed on")
    assert bodies((await poll)["rooms"][room]["timeline"]) == ["passed on"]

    # A front ends a connection's earlier request when the next one reaches it.
    at_polls = through(server, {"client_url": server.status()["nodes"][0]["poll_url"]}, eve)
    poll = asyncio.create_task(sliding.next(300_000))
    async with asyncio.timeout(50):
        while not poll.done():
            await at_polls.ask("POST", SLIDING, sliding.body, pos=sliding.pos, timeout=100)
    assert (await poll)["rooms"] == {}
    at_polls.close()

    poll = asyncio.create_task(
        eve.ask("POST", SLIDING, sliding.body, pos=sliding.pos, timeout=300_000)
    )
    await asyncio.wait([poll], timeout=0.5)
    await eve.call("POST", "logout", body={})
    assert (await asyncio.wait_for(poll, 50)).status == 401


def test_a_node_runs_though_another_program_has_a_port_for_polls(world):
    cluster = Machines(world, "a", settings={"processes.fronts": "3"})
    with socket.create_server((cluster.host("a"), cluster.port + 76)):
        ada = Visitor(cluster.up())
        room = ada.room()
        assert room in ada.ok("GET", "/sync")["rooms"]["join"]
    assert "has no ports for long-polls" in cluster.log("a")
