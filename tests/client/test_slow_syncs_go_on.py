"""A sync that needs more than one request's time gains with each try, and is never stale."""

from types import SimpleNamespace

import pytest

from cairn.cluster.front import Front
from cairn.rooms.ephemeral.receipts import add_receipt
from cairn.rooms.registry import require_room
from cairn.rooms.sync import catch_up
from cairn.rooms.sync.catch_up import Question, Want
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.sight import Sight
from cairn.runtime.errors import Unavailable
from cairn.services.sync import asking
from cairn.services.sync.tails import Tails
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, BEN, new_room

ROOMS = [f"!{number}:cairn.test" for number in range(12)]
CALLS_IN_A_TRY = 5


def send(shard, room_id, sender, kind, content, state_key=None):
    room = require_room(shard, room_id)
    with room.writing():
        return room.send(sender, kind, content, state_key).event.event_id


def say(shard, room_id, body):
    return send(shard, room_id, ADA, "m.room.message", {"msgtype": "m.text", "body": body})


def gist(answer):
    """Events are told apart by their content, as their ages differ from one answer to the next."""
    return {
        news.room_id: (
            [event.partition(b'"body":')[2].partition(b",")[0] for event in news.timeline],
            news.receipts,
            answer.unread[news.room_id].counts,
        )
        for news in answer.joined
    }


@pytest.mark.parametrize("meanwhile", ["nothing", "writes", "receipts", "a failover"])
async def test_each_try_goes_on_from_the_last(tmp_path, monkeypatch, meanwhile):
    for module in (catch_up, asking):
        monkeypatch.setattr(module, "PART_S", -1.0)  # So each call gives one room.
    viewer, said, calls_left = Viewer(BEN, "PHONE"), {}, 0

    def found(shard):
        wants = []
        for number, room_id in enumerate(ROOMS):
            room = new_room(shard, "11", str(number))
            send(shard, room_id, BEN, "m.room.member", {"membership": "join"}, BEN)
            said[room_id] = say(shard, room_id, "first")
            wants.append(Want(room_id, Sight(room, viewer).standing.position, is_new=True))
        return Question(viewer, [View(10)], wants, None)

    def write(shard):
        say(shard, ROOMS[0], "second")
        send(shard, ROOMS[1], ADA, "m.room.redaction", {"redacts": said[ROOMS[1]]})
        add_receipt(shard, ROOMS[2], BEN, "m.read.private", said[ROOMS[2]], "")

    async def read_everywhere(number):
        """Ada's receipts move, which must not undo any work."""
        for room_id in ROOMS:
            await local.call(add_receipt, room_id, ADA, "m.read", said[room_id], f"$t{number}")

    async def call(operation, *args):
        nonlocal calls_left
        if operation is catch_up.catch_up and (calls_left := calls_left - 1) < 0:
            raise Unavailable("The request's time is up")
        return await type(cluster).call(cluster, operation, *args)

    async def attempt(calls=CALLS_IN_A_TRY):
        nonlocal calls_left
        calls_left = calls
        await hub.tails.follow(ROOMS)
        try:
            return await asking.ask_in_parts(hub, 0, question)
        except Unavailable:
            return None

    async with LocalCluster(tmp_path, shards=1) as local:
        question, (cluster, _) = await local.on_shard(0, found), local.add_front()
        front = Front("f", local.server_name, tmp_path / "key", local.settings, cluster)
        hub = SimpleNamespace(front=front, tails=Tails(front, lambda: None))
        monkeypatch.setattr(cluster, "call", call)
        for room_id in ROOMS:
            hub.tails.take(room_id)
        try:
            assert await attempt() is None
            assert await attempt() is None
            if meanwhile == "a failover":
                await local.reopen(0)
            if meanwhile != "nothing":
                await local.on_shard(0, write)
            for number in range(len(ROOMS)):
                if meanwhile == "receipts":
                    await read_everywhere(number)
                if answer := await attempt():
                    break
            assert answer is not None
            monkeypatch.setattr(catch_up, "PART_S", 1000.0)
            fresh = await local.call(catch_up.catch_up, 0, question)
            assert len(answer.joined) == len(ROOMS)
            assert gist(answer) == gist(fresh)
        finally:
            front.tasks.cancel()
            front.feeds.tasks.cancel()
