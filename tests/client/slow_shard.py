"""One device's reader of one room, whose shard answers only when it is told to."""

import asyncio
from types import SimpleNamespace

from cairn.accounts.memberships import Membership
from cairn.rooms.sync.catch_up import Answer
from cairn.rooms.views.news import View
from cairn.rooms.views.updates import merge
from cairn.services.sync import rooms
from cairn.services.sync.tail import Tail
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import Token


class SlowShard:
    def __init__(self, monkeypatch, news):
        self.news, self.is_leased, self.may_answer = news, True, asyncio.Event()
        self.tail = Tail("!a", 0)
        self.tail.restart(5)
        held = Membership("join", "$join", "@b:here", room_position=1)
        self.reader = SimpleNamespace(
            user_id="@b:here",
            memberships={0: {"!a": held}},
            tails={"!a": self.tail},
            position=0,
            ignored=frozenset(),
            rules=b"",
        )
        front = SimpleNamespace(
            tasks=SimpleNamespace(spawn=asyncio.create_task),
            feeds=SimpleNamespace(is_leased=lambda _: self.is_leased),
            cluster=SimpleNamespace(shard_of=lambda _: 0, tags=()),
        )
        hub = SimpleNamespace(
            front=front,
            attach=lambda *_: self.reader,
            follow_rooms=self._follow,
            tails=SimpleNamespace(mending=set()),
        )
        monkeypatch.setattr(rooms, "ask_in_parts", self._ask)
        monkeypatch.setattr(rooms, "RESUMING_GRACE_S", 0.0)
        self.rooms = rooms.RoomReader(Watcher(hub, "@b:here", ""), rooms.Scope(lambda _: View(10)))
        self.rooms.resume(Token(shards={0: 2}), full_state=False)

    def push(self, *updates):
        self.tail.append(merge(SimpleNamespace(server_name="here"), list(updates)))

    async def harvest(self):
        return await self.rooms.harvest(is_strict=False)

    async def answered(self):
        self.may_answer.set()
        while True:
            harvest = await self.harvest()
            if self.rooms.token.shards[0] > 2:
                return harvest
            await asyncio.sleep(0)

    async def _follow(self, reader, room_ids):
        return [self.tail]

    async def _ask(self, cluster, shard, question):
        news = self.news
        await self.may_answer.wait()
        return Answer(self.tail.position, news)
