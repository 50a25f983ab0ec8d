"""The first promise: an acknowledged event survives the loss of any five of twelve nodes."""

import asyncio
import itertools
import random
import time

import pytest

from sim.clients import Client
from sim.target import Target
from tests.node.notes import healthy

ROOMS = 24
RESUME_WITHIN_S = 60


class Chatter:
    """One member talking in one room."""

    async def start(self, server, number):
        self.client = await Client(Target.of(server)).register(f"member{number}")
        self.room_id = await self.client.create_room()
        self.saved = {}
        self.last_sent_at = 0.0
        self.longest_wait_s = 0.0
        self.is_wanted = True
        return self

    async def talk(self):
        rng = random.Random(self.client.user_id)
        for number in itertools.takewhile(lambda _: self.is_wanted, itertools.count()):
            body, sent_at = f"{number} {rng.randbytes(1500).hex()}", time.monotonic()
            event_id = await self.client.send(self.room_id, {"msgtype": "m.text", "body": body})
            self.saved[event_id], self.last_sent_at = body, sent_at
            self.longest_wait_s = max(self.longest_wait_s, time.monotonic() - sent_at)
            await asyncio.sleep(0.05)

    async def check(self):
        events = await self.client.history(self.room_id)
        messages = [event for event in events if event["type"] == "m.room.message"]
        assert [(m["event_id"], m["content"]["body"]) for m in messages] == [*self.saved.items()]


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_five_nodes_are_erased_under_load_and_then_five_others(start_cairn, engine):
    # A small budget makes records leave the log for the vault within the test's short life.
    server = start_cairn(nodes=12, engine=engine, budget="5GB")
    chatters = await asyncio.gather(*[Chatter().start(server, number) for number in range(ROOMS)])
    talking = asyncio.gather(*[chatter.talk() for chatter in chatters])

    async def until(condition):
        while not all(map(condition, chatters)):
            if talking.done():
                talking.result()
            await asyncio.sleep(0.1)

    async def erase(nodes):
        await asyncio.to_thread(server.erase, *nodes)
        erased_at = time.monotonic()
        async with asyncio.timeout(RESUME_WITHIN_S):
            await until(lambda chatter: chatter.last_sent_at > erased_at)
        print(f"Every room took a send {time.monotonic() - erased_at:.1f} s after the loss")

    await until(lambda chatter: len(chatter.saved) > 80)
    nodes = random.Random(engine).sample((await asyncio.to_thread(server.nodes)), 10)
    assert all(any(node.directory.glob("vault/[!.]*/*")) for node in nodes)
    await erase(nodes[:5])
    server.restart(*nodes[:5])
    restarted_at = time.monotonic()
    await healthy(server)
    print(f"Healthy {time.monotonic() - restarted_at:.1f} s after the restart")
    await erase(nodes[5:])

    for chatter in chatters:
        chatter.is_wanted = False
    await talking
    await asyncio.gather(*[chatter.check() for chatter in chatters])
    print(f"Longest wait of a send: {max(chatter.longest_wait_s for chatter in chatters):.1f} s")
