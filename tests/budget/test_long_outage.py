"""Sends go on past the room for outages while nodes stay down, with no operator."""

import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor

from sim.clients import Client
from sim.scenarios.abusers import junk
from sim.target import Target
from tests.budget.test_shares import MB, SMALL, is_kept, is_served, upload
from tests.node.notes import says, status_when
from tests.rigs.basics import count, q
from tests.rigs.machines import Machines, Visitor

MESSAGES, ROOMS = 7000, 8
DEADLINE_S = 420
"""Sends that only trickle through have stopped too."""


def test_sends_go_on_in_a_long_outage(world):
    settings = {"history.min_age": "0s"}
    cluster = Machines(world, "abcde", "--budget", "2GB", shards=4, settings=settings).up()
    alice = Visitor(cluster)
    rooms = [alice.room() for _ in range(ROOMS)]
    cluster.kill("d", "e")
    cluster.wait("ready")
    deadline = time.monotonic() + DEADLINE_S

    def write(room):
        for number in range(MESSAGES // ROOMS):
            path = f"/rooms/{q(room)}/send/m.room.message/{next(count)}"
            content = {"msgtype": "m.text", "body": os.urandom(31_000).hex()}
            status, reply = alice.patiently("PUT", path, content, seconds=60)
            assert status == 200, reply
            assert time.monotonic() < deadline, f"too slow: {number} messages in this room"

    with ThreadPoolExecutor(ROOMS) as writers:
        list(writers.map(write, rooms))
    assert not (cluster.status()["history"] or {}).get("complete_since_ms")


async def test_so_they_do_on_a_full_cluster_of_three_which_cannot_evict(start_cairn):
    """Files fill it sooner than messages would. Theirs take four fifths of the space on two."""
    settings = {"history.min_age": "0s", "shares.uploads": "0.6", "eviction.after": "2s"}
    server = start_cairn(nodes=3, shards=2, budget="1200MB", settings=SMALL | settings)
    ada, *others = [await Client(Target.of(server)).register(f"u{n}") for n in range(5)]
    quiet, busy = await ada.create_room(), [await each.create_room() for each in others]
    first, files = await ada.send(quiet, junk()), []

    async def talk(rounds):
        for _ in range(rounds):
            async with asyncio.timeout(90):
                await asyncio.gather(*map(lambda who, room: who.send(room, junk()), others, busy))

    await talk(150)
    server.kill(dead := server.nodes()[-1])
    await status_when(server, lambda status: status["ready"] and says("is down")(status))
    await status_when(server, says("old messages may be dropped"))
    for each in others * 7:
        files.append(await upload(server, each, 4 * MB))
    await talk(250)
    assert {reply.status for reply in files} == {200}
    status = await status_when(server, says(f"{dead.name} no longer counts"))
    assert status["disk_bytes"] < status["budget_bytes"]

    server.restart(dead)
    await status_when(server, lambda status: status["can_lose"] == 1)
    await talk(1)
    assert server.disk_bytes() < status["budget_bytes"]
    assert await is_kept(ada, quiet, first)
    assert await is_served(server, ada, files[0])
