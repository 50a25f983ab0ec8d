"""Every class with a share is flooded at once, with rows of the size that SQLite pads most."""

import asyncio
import os
from contextlib import suppress
from types import SimpleNamespace

import pytest

from cairn.federation.send.shard import absences
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.to_device import _queue, queue_messages
from sim.clients import Client
from sim.matrix.events import Event
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.scenarios.abusers import junk
from sim.scenarios.rig import sampling
from sim.target import Target
from sim.wire.client import RefusedError
from tests.budget.test_shares import MB, SMALL, is_kept, upload
from tests.federation.scenes import Scene, invite_over_federation, text, to_device_edu
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

ROUNDS, BATCH, ROW_BYTES = 10, 20, 2100
"""Each flood is larger than its share."""


async def to_device(link, sender, client):
    with suppress(RefusedError):
        for step in range(ROUNDS):
            messages = {client.user_id: {"*": junk(ROW_BYTES)}}
            edus = [to_device_edu(sender, f"{step}.{n}", messages) for n in range(BATCH)]
            await link.send([], edus)


async def invites(link, server, client):
    for _ in range(3 * ROUNDS):
        room = hosting.found(Room, server.signer, sender := server.user("x"), 11, {})
        content = {"membership": "invite", "reason": junk(ROW_BYTES)["body"]}
        event = room.add(server.signer, sender, "m.room.member", content, client.user_id)
        await invite_over_federation(link, room, event)


async def events_without_parents(scene):
    def orphan():
        pdu = scene.room.build(scene.peer.signer, scene.bob, "m.room.message", junk(ROW_BYTES)).pdu
        missing = {"prev_events": ["$" + junk(100)["body"][:43]]}
        return Event.sign(pdu | missing, scene.room.version, scene.peer.signer)

    with suppress(RefusedError):
        for _ in range(ROUNDS):
            await scene.link.send([orphan() for _ in range(BATCH)])


async def to_device_by_a_member(eve, user_id):
    for step in range(ROUNDS * BATCH):
        body = {"messages": {user_id: {"*": junk(ROW_BYTES)}}}
        if (await eve.request("PUT", f"/sendToDevice/x/{len(user_id)}.{step}", body)).status != 200:
            return


async def uploads(server, eve):
    for _ in range(ROUNDS):
        if (await upload(server, eve, MB // 2)).status != 200:
            return


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_they_cost_a_bystander_no_message_and_no_send(start_cairn, authority, engine):
    settings = SMALL | {"history.min_age": "0s"}
    server = start_cairn(budget="30MB", shards=2, engine=engine, settings=settings)
    ada, eve = [await Client(Target.of(server)).register(name) for name in ("ada", "eve")]
    room = await ada.create_room()
    kept = [await ada.send(room, junk(20_000)) for _ in range(200)]

    async def is_surveyed():
        return (await asyncio.to_thread(server.report, "budget", "show"))["layers"]["uploads"]

    with (
        Federation(authority.issue(), Target.of(server)) as peers,
        sampling(server.disk_bytes, 0.2) as samples,
    ):
        scene, stranger = await Scene.set(eve, peers), await peers.add_server()
        eve.patience_seconds = scene.link.patience_seconds = peers.link(
            stranger
        ).patience_seconds = 0
        peers.kill(gone := await peers.add_server())
        await asyncio.gather(
            to_device(scene.link, scene.bob, eve),
            events_without_parents(scene),
            invites(scene.link, scene.peer, eve),
            to_device(peers.link(stranger), stranger.user("x"), eve),
            invites(peers.link(stranger), stranger, eve),
            to_device_by_a_member(eve, eve.user_id),
            to_device_by_a_member(eve, gone.user("x")),
            uploads(server, eve),
        )
        await eventually(is_surveyed)
        await ada.send(room, text("still here"))
        owners = await asyncio.to_thread(server.report, "budget", "owners")
    for name in "uploads", "outbound", "to-device", "invites", "strangers":
        assert owners[name]["held_bytes"], name
    assert max(samples) < 30 * MB
    assert all([await is_kept(ada, room, each) for each in kept])


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_a_burst_for_a_server_that_is_gone_stops_at_the_share(tmp_path, engine):
    def queue(shard, sender, size):
        edus = {"gone.test": [b'{"a":"%s"}' % (b"x" * size)]}
        queue_messages(shard, sender, os.urandom(16), edus, [])

    def work(shard):
        with pytest.raises(MatrixError, match="larger than"):
            queue(shard, "@eve:cairn.test", MB)
        with pytest.raises(Unavailable):
            for _ in range(50):
                queue(shard, "@eve:cairn.test", 60_000)
                shard.wait(asyncio.sleep(0.05))  # Loans may come meanwhile.
        queue(shard, "@ada:cairn.test", 2000)

    async with LocalCluster(tmp_path, shards=1, engine=engine, budget=30 * MB) as local:
        await local.on_shard(0, work)


async def test_a_member_at_their_limit_on_one_shard_parks_no_large_request_on_another(tmp_path):
    async def queue(size):
        edus = {server: [b'{"a":"%s"}' % (b"x" * size)]}
        await _queue(SimpleNamespace(cluster=local.cluster), eve, os.urandom(16), edus)

    eve, server = "@eve:cairn.test", "gone.test"
    async with LocalCluster(tmp_path, shards=2, budget=30 * MB) as local:
        other = 1 - local.cluster.shard_of(server)
        await local.on_shard(other, lambda shard: absences.count(shard, eve, "dead.test", MB // 2))
        with pytest.raises(MatrixError, match="Too much is waiting"):
            await queue(400_000)
        await queue(2000)
