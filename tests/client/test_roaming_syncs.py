"""A device whose requests reach changing fronts, as behind a proxy."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.net.rpc.peers import Dialer, Server
from cairn.runtime.errors import Unavailable
from cairn.services.sync import homes
from cairn.services.sync.sessions import SyncRequest
from cairn.services.sync_tokens import ISSUER, parse_token
from tests.client.readers import bodies, timeline
from tests.client.test_filling_limited_syncs import SHORT, fill
from tests.client.test_sync_on_a_cluster import through


def issuer(reply):
    return parse_token(reply["next_batch"], 1 << 16).streams[ISSUER]


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_a_roaming_device_keeps_one_session_until_its_front_fails(start_cairn, enrol, fault):
    server = start_cairn(nodes=3, settings={"up.restart_nodes": "false"})
    bob = await enrol(server, "bob")
    fronts = [through(server, node, bob) for node in server.status()["nodes"]]
    room = await fronts[0].create_room()
    marks = [issuer(await front.now()) for front in fronts]
    since = fronts[2].since
    await asyncio.sleep(2)  # For every front to hear of the others.

    async def hear(text, number):
        nonlocal since
        fronts[number].since = since
        poll = asyncio.create_task(fronts[number].until(lambda reply: timeline(reply, room)))
        await fronts[0].say(room, text)
        reply = await poll
        assert bodies(timeline(reply, room)) == [text]
        since = reply["next_batch"]
        return marks.index(issuer(reply))

    # Now and then a front adopts a device at random.
    homes_seen = [await hear(f"roaming {n}", n % 3) for n in range(12)]
    assert max(map(homes_seen.count, range(3))) > 4
    assert [await hear(f"settling {n}", 2) for n in range(3)][-1] == 2
    assert [await hear(f"settling {n}", 1) for n in range(3)][-1] == 1

    fronts[2].since = since
    poll = asyncio.create_task(fronts[2].until(lambda reply: timeline(reply, room)))
    await asyncio.sleep(0.3)
    getattr(server, fault)(server.nodes()[1])
    await fronts[0].say(room, "after")
    reply = await poll
    assert bodies(timeline(reply, room)) == ["after"]
    assert issuer(reply) == marks[2]
    for front in fronts:
        front.close()


async def test_a_gap_is_filled_by_the_front_that_gave_the_sync(start_cairn, enrol):
    server = start_cairn(nodes=3)
    bob = await enrol(server, "bob")
    home, other, _ = fronts = [through(server, node, bob) for node in server.status()["nodes"]]
    room, served_by = await home.create_room(), None
    await home.now(SHORT)
    async with asyncio.timeout(120):
        while served_by != "front":  # Until the other front has heard of this one.
            since = home.since
            await home.set_state(room, "m.room.topic", {"topic": since})
            await home.say(room, "0", "1", "2")
            events, served_by = await fill(other, room, await home.now(SHORT), since)
            assert bodies(events) == ["0"]
    for front in fronts:
        front.close()


async def test_a_drained_front_for_polls_still_answers_for_its_own_node(tmp_path):
    services = SimpleNamespace(sync=lambda _: asyncio.sleep(0, b"{}"), is_stopping=asyncio.Event())
    host = homes.Host(SimpleNamespace(service=lambda _: services), lambda: True, lambda: False)
    server, dialer, address = Server(), Dialer(None), f"unix:{tmp_path}/s"
    server.provide(host, homes.sync_here, homes.sync_for_own_node)
    await server.listen(address, None)
    request = SyncRequest("@a:b", "D", "s1", 30, "", "state", False, "online")
    assert await homes.pass_on(dialer, address, request, is_own_node=True) == b"{}"
    with pytest.raises(Unavailable, match="drained"):
        await homes.pass_on(dialer, address, request)
    server.close(), dialer.close()


async def test_a_poll_that_was_passed_on_ends_when_its_client_leaves(tmp_path):
    started, ended = asyncio.Event(), asyncio.Event()

    async def park(request):
        started.set()
        try:
            await asyncio.Event().wait()
        finally:
            ended.set()

    services = SimpleNamespace(sync=park, is_stopping=asyncio.Event())
    host = homes.Host(SimpleNamespace(service=lambda _: services), lambda: True, lambda: True)
    server, dialer, address = Server(), Dialer(None), f"unix:{tmp_path}/s"
    server.provide(host, homes.sync_here, homes.abandon)
    await server.listen(address, None)
    request = SyncRequest("@a:b", "D", "s1", 30, "", "state", False, "online")
    poll = asyncio.create_task(homes.pass_on(dialer, address, request))
    await started.wait()
    poll.cancel()
    await asyncio.wait_for(ended.wait(), 10)
    assert not host.polls
    server.close(), dialer.close()
