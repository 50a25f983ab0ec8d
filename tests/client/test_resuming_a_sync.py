"""A device whose session has gone gets its slow rooms too."""

import asyncio
from types import SimpleNamespace

from cairn.accounts.memberships import Membership
from cairn.rooms.client.catch_up import Answer
from cairn.rooms.client.news import News, View
from cairn.services.sync import rooms
from cairn.services.sync.hub import Reader
from cairn.services.sync.tokens import Token
from cairn.services.sync.watcher import Watcher


async def test_a_new_session_waits_for_a_shard_longer_than_a_long_poll_does(monkeypatch):
    async def catch_up(operation, shard, question):
        await asyncio.sleep(0.1 * shard)
        return Answer(1, [News(want.room_id) for want in question.wants])

    async def follow_rooms(*_):
        return []

    monkeypatch.setattr(rooms, "GRACE_S", 0.01)
    monkeypatch.setattr(rooms, "RESUMING_GRACE_S", 600)
    reader, joined = Reader("@ada:a", 0), Membership("join", "$join", "@ada:a", 0, b"", "12")
    reader.memberships = {0: {"!quick": joined}, 1: {"!slow": joined}}
    front = SimpleNamespace(
        cluster=SimpleNamespace(call=catch_up), tasks=SimpleNamespace(spawn=asyncio.create_task)
    )
    hub = SimpleNamespace(front=front, attach=lambda *_: reader, follow_rooms=follow_rooms)
    session = rooms.RoomReader(Watcher(hub, "@ada:a", "phone"), rooms.Scope(lambda _: View(10)))
    session.resume(Token(), full_state=False)
    harvest = await session.harvest(is_strict=False)
    assert {excerpt.news.room_id for excerpt in harvest.joined} == {"!quick", "!slow"}
