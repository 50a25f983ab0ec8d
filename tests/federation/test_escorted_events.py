"""A room key is never overtaken by an event of its transaction, though both take one commit."""

import asyncio
from types import SimpleNamespace

import orjson
import pytest

from cairn.cluster.budget.reservations import charge, held, most_for_one
from cairn.cluster.shard.budget_classes import INBOX
from cairn.federation.fetch.shard.fetch_requests import attend
from cairn.federation.receive.front.edus import EDU_HANDLERS, EduHandler
from cairn.federation.receive.front.receiver import Receiver, _Delivery, _Share
from cairn.federation.receive.shard.receiving import let_through, set_aside
from cairn.protocol.errors import MatrixError, retry_later
from cairn.rooms.inbox.escorts import SET_ASIDE, Escort
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.registry import require_room
from cairn.runtime.errors import Unavailable
from tests.federation.scenes import Scene as PeerScene
from tests.federation.test_inbox_trays import Scene
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import Branch, new_room, receive


class SharedScene(Scene):
    """With a.test in the room."""

    async def set(self, count):
        def build(shard):
            room = new_room(shard)
            branch = Branch(room)
            receive(room, branch.member("@bob:a.test"))
            return room.room_id, [branch.say(body=str(number)) for number in range(count)]

        self.room_id, events = await self.run(build)
        await self.attend()
        return events


@pytest.fixture
async def scene(tmp_path):
    async with LocalCluster(tmp_path) as local:
        yield SharedScene(local)


def tips(scene):
    return scene.run(lambda shard: require_room(shard, scene.room_id).extremities)


async def test_events_set_aside_are_neither_judged_nor_fetched(scene):
    first, withheld, last = await scene.set(3)
    before, escort = await tips(scene), Escort("e", "a.test", b"{}")
    assert await scene.run(lambda shard: set_aside(shard, 0, escort, [first]))
    await scene.push("a.test", last)
    assert await scene.pull("a.test", withheld, first, withheld)
    assert await tips(scene) == before
    assert scene.asked() == [("a.test", withheld.event_id)]
    await scene.run(lambda shard: let_through(shard, 0, "e"))
    await scene.reaches(last)
    assert await scene.run(lambda shard: list(SET_ASIDE.under(shard))) == []


async def test_events_set_aside_get_through_an_inbox_that_their_children_have_filled(
    scene, monkeypatch
):
    withheld, acknowledged, child = await scene.set(3)
    escort = Escort("e", "a.test", b"{}")
    assert await scene.run(lambda shard: set_aside(shard, 0, escort, [acknowledged]))
    await scene.push("a.test", child)
    monkeypatch.setattr(Inbox, "has_space", lambda *_: False)
    await scene.run(lambda shard: let_through(shard, 0, "e"))
    assert await scene.pull("a.test", withheld, withheld)
    await scene.reaches(child)


async def test_what_is_set_aside_counts_against_its_origin(scene):
    def add(name, event, origin="a.test", edus=bytes(20_000)):
        return scene.run(lambda shard: set_aside(shard, 0, Escort(name, origin, edus), [event]))

    def holding():
        return scene.run(lambda shard: held(shard, INBOX, "a.test"))

    first, second = await scene.set(2)
    assert await add("e", first) and await add("e", first)
    assert 20_000 + len(first.json) <= await holding() < 22_000
    assert not await add("f", second, origin="outsider.test")
    await scene.local.reopen(0)
    await scene.run(lambda shard: let_through(shard, 0, "e"))
    assert await holding() == 0
    await scene.run(lambda s: charge(s, INBOX, "a.test", most_for_one(s, INBOX) - 10_000))
    assert not await add("g", second)


async def test_another_front_finishes_an_escort_after_a_crash(scene, monkeypatch):
    (event,) = await scene.set(1)
    before, escort = await tips(scene), Escort("e", "a.test", orjson.dumps({"t": [{"n": 1}]}))
    assert await scene.run(lambda shard: set_aside(shard, 0, escort, [event]))
    await scene.local.reopen(0)
    assert await scene.run(lambda shard: attend(shard, 0)) == [escort]
    tries = []

    async def handle(front, origin, contents):
        tries.append((origin, contents, await tips(scene)))
        if len(tries) == 1:
            raise Unavailable("The device's shard has no owner")

    def call(operation, *args):
        return scene.run(lambda shard: operation(shard, *args))

    monkeypatch.setitem(EDU_HANDLERS, "t", EduHandler(handle, is_durable=True))
    receiver = Receiver(SimpleNamespace(cluster=SimpleNamespace(call=call)))
    with pytest.raises(Unavailable):
        await receiver.finish(0, escort)
    await receiver.finish(0, escort)
    assert tries == [("a.test", [{"n": 1}], before)] * 2
    await scene.reaches(event)


async def test_a_transaction_whose_edus_are_refused_is_set_aside_once(scene, monkeypatch):
    first, second = await scene.set(2)

    async def refuse(front, origin, contents):
        raise retry_later("The share is full", 5000)

    async def verify(pdus, delivery):
        return pdus

    async def deliver(origin, pdus, receipts, ahead):
        await receiver._store(0, _Share(pdus, {}), _Delivery(origin, None, {}, ahead))

    def call(operation, *args):
        return scene.run(lambda shard: operation(shard, *args))

    monkeypatch.setitem(EDU_HANDLERS, "t", EduHandler(refuse, is_durable=True))
    receiver = Receiver(SimpleNamespace(cluster=SimpleNamespace(call=call)))
    receiver._verify, receiver._deliver = verify, deliver
    edus = [{"edu_type": "t", "content": {"n": 1}}]
    for events in [[first]] * 5 + [[first, second]]:
        with pytest.raises(MatrixError, match="full"):
            await receiver.receive("a.test", {"pdus": events, "edus": edus})
    rows = await scene.run(lambda shard: list(SET_ASIDE.under(shard)))
    assert sorted(len(events) for _, (_, events) in rows) == [1, 2]


async def test_keys_reach_a_device_in_order_and_ahead_of_their_events(cairn, peers, new_user):
    room = await PeerScene.set(await new_user(cairn), peers)
    await room.alice.sync(0)

    def key(number):
        messages = {room.alice.user_id: {"*": {"n": number}}}
        content = {"sender": room.bob, "type": "t", "message_id": str(number), "messages": messages}
        return {"edu_type": "m.direct_to_device", "content": content}

    async def speak():
        for number in range(0, 60, 3):
            edus = [key(number + more) for more in range(3)]
            assert await room.link.send([room.say(number + 2)], edus) == {}

    speaking, keys, said = asyncio.create_task(speak()), [], []
    async with asyncio.timeout(30):
        while 59 not in said:
            reply = await room.alice.sync(1000)
            keys += [e["content"]["n"] for e in reply.get("to_device", {}).get("events", [])]
            for joined in reply.get("rooms", {}).get("join", {}).values():
                said += [int(e["content"]["body"]) for e in joined["timeline"]["events"]]
            assert set(said) <= set(keys)
    await speaking
    assert keys == list(range(60))


async def test_events_set_aside_are_in_their_room_before_they_are_acknowledged(scene, monkeypatch):
    (event,) = await scene.set(1)

    async def store(front, origin, contents):
        pass

    async def verify(pdus, delivery):
        return pdus

    async def deliver(origin, pdus, receipts, ahead):
        await receiver._store(0, _Share(pdus, {}), _Delivery(origin, None, {}, ahead))

    def call(operation, *args):
        return scene.run(lambda shard: operation(shard, *args))

    monkeypatch.setitem(EDU_HANDLERS, "t", EduHandler(store, is_durable=True))
    never = SimpleNamespace(spawn=lambda work: work.close())
    receiver = Receiver(SimpleNamespace(cluster=SimpleNamespace(call=call), tasks=never))
    receiver._verify, receiver._deliver = verify, deliver
    await receiver.receive("a.test", {"pdus": [event], "edus": [{"edu_type": "t", "content": {}}]})
    assert event.event_id in await tips(scene)
