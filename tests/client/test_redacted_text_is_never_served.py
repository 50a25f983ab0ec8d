"""Once a redaction is acknowledged, nothing that a front has kept gives the text."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from cairn.rooms.actions import sending
from cairn.rooms.client.catch_up import Answer
from cairn.rooms.client.news import News, View
from cairn.rooms.client.updates import Stale, merge
from cairn.services.sync import rooms
from cairn.services.sync.tail import Tail
from cairn.services.sync.tokens import Token
from cairn.services.sync.watcher import Watcher
from tests.client.test_sync import shared_room
from tests.client.test_what_members_keep import compact, redact
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room


async def test_a_message_that_was_compacted_first(cairn, ada, bob):
    room = await shared_room(ada, bob)
    await bob.now()
    (secret,) = await ada.say(room, "SECRET")
    await compact(cairn, ada, room, secret)
    (await redact(ada, room, secret)).ok()
    assert "SECRET" not in json.dumps(await bob.sync(100))


@pytest.mark.parametrize("since_then", ["nothing", "a redaction", "a lapsed lease"])
async def test_an_answer_that_came_too_late_for_its_sync(monkeypatch, since_then):
    tail, is_paused, text = Tail("!a", 0), asyncio.Event(), b"SECRET"
    tail.restart(5)
    held = SimpleNamespace(membership="join", position=0, room_position=1, shown=b"")
    reader = SimpleNamespace(
        user_id="@b:here",
        memberships={0: {"!a": held}},
        tails={"!a": tail},
        position=0,
        ignored=frozenset(),
        rules=b"",
    )

    async def follow_rooms(reader, room_ids):
        return [tail]

    async def ask(cluster, shard, question):
        answer = Answer(5, [News("!a", [text])])
        await is_paused.wait()
        return answer

    feeds = SimpleNamespace(is_leased=lambda _: True)
    front = SimpleNamespace(
        tasks=SimpleNamespace(spawn=asyncio.create_task), feeds=feeds, cluster=None
    )
    hub = SimpleNamespace(
        front=front,
        attach=lambda *_: reader,
        follow_rooms=follow_rooms,
        tails=SimpleNamespace(mending=set()),
    )
    monkeypatch.setattr(rooms, "ask_in_parts", ask)
    monkeypatch.setattr(rooms, "RESUMING_GRACE_S", 0.0)
    sync = rooms.RoomReader(Watcher(hub, "@b:here", ""), rooms.Scope(lambda _: View(10)))
    sync.resume(Token(shards={0: 2}), full_state=False)
    assert not (await sync.harvest(is_strict=False)).joined

    is_paused.set()
    text = b"asked again"
    if since_then == "a redaction":
        tail.append(merge(SimpleNamespace(server_name="here"), [Stale(3, is_redacted=True)]))
    feeds.is_leased = lambda _: since_then != "a lapsed lease"
    while not (joined := (await sync.harvest(is_strict=False)).joined):
        await asyncio.sleep(0)
    assert joined[0].news.timeline == [b"SECRET" if since_then == "nothing" else text]


async def test_a_repeated_request_waits_for_the_fronts_like_the_first(tmp_path, monkeypatch):
    def send_twice(shard):
        request = (new_room(shard).room_id, ADA, "phone", "send", "1", "org.example", b"{}")
        first, waits = sending.send_message(shard, *request), []
        monkeypatch.setattr(type(shard), "await_effects", lambda _: waits.append(True))
        return sending.send_message(shard, *request) == first, waits

    async with LocalCluster(tmp_path) as local:
        assert await local.on_shard(0, send_twice) == (True, [True])
