"""Stock clients and an unmodified Synapse chat right through a cutover."""

import asyncio
import contextlib
import itertools
from urllib.parse import quote

import aiohttp
import nio

from tests.move.moving_rig import in_thread, move, start_pair

CHECKPOINTS = "/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{}/checkpoints"


class Member:
    """Its client never retries, so any refusal fails the test."""

    def __init__(self, server, name):
        config = nio.AsyncClientConfig(max_limit_exceeded=0, max_timeouts=0)
        self.client = nio.AsyncClient(server.client_url, config=config)
        self.name = name
        self.said = {}
        self.heard = []

    async def say(self, room_id, number):
        content = {"msgtype": "m.text", "body": f"{self.name} {number}"}
        reply = await self.client.room_send(room_id, "m.room.message", content, str(number))
        assert isinstance(reply, nio.RoomSendResponse), reply
        return reply.event_id

    async def talk(self, room_id, until):
        for number in itertools.count():
            if until.is_set():
                return
            self.said[number] = await self.say(room_id, number)
            await asyncio.sleep(0.2)

    async def listen(self, room_id, until):
        while not until.is_set():
            await self.hear(room_id)

    async def hear(self, room_id):
        reply = await self.client.sync(3000, {"room": {"timeline": {"limit": 100}}})
        assert isinstance(reply, nio.SyncResponse), reply
        if room := reply.rooms.join.get(room_id):
            assert not room.timeline.limited
            events = room.timeline.events
            self.heard += [e.event_id for e in events if isinstance(e, nio.RoomMessageText)]

    async def checkpoints(self, room_id):
        url = self.client.homeserver + CHECKPOINTS.format(quote(room_id))
        headers = {"Authorization": f"Bearer {self.client.access_token}"}
        async with aiohttp.request("GET", url, headers=headers, raise_for_status=True) as reply:
            return await reply.json()

    async def state(self, room_id):
        return sorted(e["event_id"] for e in (await self.client.room_get_state(room_id)).events)


async def test_nobody_notices_a_cutover(start_cairn, start_synapse):
    (old, new), synapse = await asyncio.gather(
        start_pair(start_cairn, {"engine": "sqlite"}, {"nodes": 3}), in_thread(start_synapse)
    )
    ada, bob = Member(old, "ada"), Member(synapse, "bob")
    async with contextlib.AsyncExitStack() as clients:
        for member in (ada, bob):
            clients.push_async_callback(member.client.close)
            await member.client.register(member.name, "a long enough password")
        room_id = (
            await ada.client.room_create(alias="a", preset=nio.RoomPreset.public_chat)
        ).room_id
        assert isinstance(await bob.client.join(f"#a:{old.server_name}"), nio.JoinResponse)
        for member in (ada, bob):
            while room_id not in member.client.rooms:
                await member.client.sync(1000)
            # Synapse can show a room with a token from before its faster join ended.
            # Its next sync then shows the room again, as new and `limited`.
            await member.client.sync(0)
        earlier = [await ada.say(room_id, number) for number in range(-20, 0)]
        for member in (ada, bob):
            while earlier[-1] not in member.heard:
                await member.hear(room_id)
            member.heard.clear()
        await in_thread(old.run, "compact", "--keep-newest", "10")
        token = ada.client.next_batch
        page = [
            e.source["event_id"]
            for e in (await ada.client.room_messages(room_id, token, limit=5)).chunk
        ]
        checkpoints, state = await ada.checkpoints(room_id), await ada.state(room_id)
        assert checkpoints["checkpoints"]

        done = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for member in (ada, bob):
                tasks.create_task(member.talk(room_id, done))
                tasks.create_task(member.listen(room_id, done))
            await move(old, "start", "--to", new.data)
            await move(old, "cutover")
            await asyncio.sleep(2)
            done.set()

        ada.client.homeserver = new.client_url
        said = sorted([*ada.said.values(), *bob.said.values()])
        async with asyncio.timeout(60):
            for member in (ada, bob):
                while len(member.heard) < len(said):
                    await member.hear(room_id)
        assert sorted(ada.heard) == sorted(bob.heard) == said
        assert await ada.say(room_id, 0) == ada.said[0]
        again = await ada.client.room_messages(room_id, token, limit=5)
        assert [event.source["event_id"] for event in again.chunk] == page
        assert await ada.checkpoints(room_id) == checkpoints
        assert await ada.state(room_id) == await bob.state(room_id) == state
        await in_thread(new.run, "verify", "--against", synapse.server_name)
    assert "backoff" not in synapse.log.read_text().lower().replace("-", "")
