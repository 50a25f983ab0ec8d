import asyncio
from collections import Counter

import pytest

from cairn.federation.send.front.sender import ACKNOWLEDGE_INTERVAL_S
from cairn.protocol.canonical import encode_canonical
from sim.remote.federation import Federation
from sim.target import Target
from sim.wire.client import Response
from tests.federation.scenes import COMPACTED, Scene, crash, outbound_log_is_trimmed, text
from tests.rigs.waiting import eventually


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


async def another(scene, peers):
    peer = await peers.add_server()
    link, user = peers.link(peer), peer.user("bob")
    return Scene(scene.alice, peer, link, await link.join(scene.room.id, user), user)


async def to_device(scene, number):
    body = {"messages": {scene.bob: {"*": {"number": number}}}}
    await scene.alice.call("PUT", "sendToDevice", "m.test", f"t{number}", body=body)


def device_numbers(scene):
    edus = [edu["content"] for edu in scene.peer.edus if edu["edu_type"] == "m.direct_to_device"]
    # As a server would, drop a repeat only if it has the same message ID.
    return list({e["message_id"]: e["messages"][scene.bob]["*"]["number"] for e in edus}.values())


async def test_every_server_gets_every_event_in_order(scene, peers):
    scenes = [scene] + [await another(scene, peers) for _ in range(20)]
    peers.kill(scenes.pop().peer)
    scenes[1].peer.delay_seconds = 0.3
    said = [str(n) for n in range(120)]
    for body in said:
        await scene.alice.send(scene.room.id, text(body))
    await eventually(lambda: all(len(s.heard()) >= len(said) for s in scenes))
    assert all(s.heard() == said for s in scenes)
    assert peers.commons.verified_pdus >= len(said) * len(scenes)


async def test_one_400_from_a_proxy_loses_no_to_device_message(scene, monkeypatch):
    receive, is_ready, refused = scene.peer._receive, asyncio.Event(), []

    async def through_a_proxy(transaction_id, transaction, thorough):
        await is_ready.wait()
        if len(transaction.get("edus", ())) > 1 and not refused:
            refused.append(transaction)
            return Response(400, b"<html>Bad Request</html>")
        return await receive(transaction_id, transaction, thorough)

    monkeypatch.setattr(scene.peer, "_receive", through_a_proxy)
    for number in range(30):
        await to_device(scene, number)
    is_ready.set()
    await eventually(lambda: len(device_numbers(scene)) == 30, 60)
    assert refused and device_numbers(scene) == list(range(30))


async def test_a_join_is_relayed_and_a_newcomer_gets_nothing_older(scene, peers):
    await scene.alice.send(scene.room.id, text("before"))
    newcomer = await another(scene, peers)
    await scene.peer.wait_for_pdu(lambda pdu: pdu["sender"] == newcomer.bob)
    await scene.alice.send(scene.room.id, text("after"))
    await eventually(newcomer.heard)
    assert [pdu["content"] for pdu in newcomer.peer.pdus] == [text("after")]


async def test_a_server_hears_of_its_removal_and_then_nothing(scene, peers):
    stays = await another(scene, peers)
    await scene.alice.call("POST", "rooms", scene.room.id, "kick", body={"user_id": scene.bob})
    await scene.alice.send(scene.room.id, text("private"))
    await scene.peer.wait_for_pdu(lambda pdu: pdu["content"].get("membership") == "leave")
    await eventually(stays.heard)
    await to_device(scene, 1)
    await eventually(lambda: device_numbers(scene))
    assert scene.heard() == []


async def test_a_short_outage_loses_nothing(scene, peers):
    peers.kill(scene.peer)
    for number in range(20):
        await scene.alice.send(scene.room.id, text(number))
        await to_device(scene, number)
    await peers.revive(scene.peer)
    await eventually(lambda: len(scene.heard()) == len(device_numbers(scene)) == 20)
    assert scene.heard() == [str(n) for n in range(20)]
    assert device_numbers(scene) == list(range(20))


async def test_a_server_that_was_written_off_is_caught_up_when_it_speaks(
    start_cairn, authority, new_user
):
    cairn = start_cairn(settings={"federation.patience": "1s"})
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        scene.peer.refused = {"send"}
        for number in range(30):
            await scene.alice.send(scene.room.id, text(number))
            await to_device(scene, number)
            await asyncio.sleep(0.1)
        await outbound_log_is_trimmed(cairn)
        assert peers.commons.requests["send"] < 10
        crash(cairn)
        scene.peer.refused = set()
        await scene.link.send([])
        await eventually(lambda: scene.heard() and len(device_numbers(scene)) == 30)
        assert device_numbers(scene) == list(range(30))
        await scene.alice_says("live again")
        # The two fronts start one by one, so each may send an event, but only that same event.
        sent = [encode_canonical(p) for p in scene.peer.pdus if p["type"] == "m.room.message"]
        assert list(dict.fromkeys(scene.heard())) == [*map(str, range(30)), "live again"]
        assert [count <= 2 for count in Counter(sent).values()] == [True] * 31
        assert not peers.commons.faults


async def test_sending_outlives_a_node(start_cairn, authority, new_user):
    cairn = start_cairn(nodes=3)
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        alice = await new_user(cairn)
        scenes = [await Scene.set(alice, peers) for _ in range(12)]
        for scene in scenes:
            scene.peer.refused = {"send"}
            await alice.send(scene.room.id, text("before"))
        await asyncio.sleep(5)  # The cursors pass these events, and name the servers that lag.
        await asyncio.to_thread(lambda: cairn.kill(cairn.nodes()[1]))
        for scene in scenes:
            scene.peer.refused = set()
            await alice.send(scene.room.id, text("after"))
        await eventually(lambda: all("after" in scene.heard() for scene in scenes), 60)
        assert all(list(dict.fromkeys(s.heard())) == ["before", "after"] for s in scenes)
        assert not peers.commons.faults


async def test_after_a_crash_events_go_to_those_who_were_there(start_cairn, authority, new_user):
    cairn = start_cairn()
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        early = await Scene.set(await new_user(cairn), peers)
        alice, room_id = early.alice, early.room.id
        early.peer.refused = {"send"}
        await alice.send(room_id, text("first"))
        late = await another(early, peers)
        late.peer.refused = {"send"}
        await alice.call("POST", "rooms", room_id, "kick", body={"user_id": early.bob})
        await alice.send(room_id, text("second"))
        crash(cairn)
        early.peer.refused = late.peer.refused = set()
        await early.peer.wait_for_pdu(lambda pdu: pdu["content"].get("membership") == "leave")
        await eventually(late.heard)
        await to_device(early, 1)
        await eventually(lambda: device_numbers(early))
        # A front that takes over a lane may repeat events, as the fronts start one by one.
        assert ({*early.heard()}, {*late.heard()}) == ({"first"}, {"second"})
        assert not peers.commons.faults


async def test_a_receipt_that_is_waiting_outlives_a_crash(start_cairn, authority, new_user):
    cairn = start_cairn()
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        read = await scene.alice_says("read")
        scene.peer.refused = {"send"}
        await scene.alice.call(
            "POST", "rooms", scene.room.id, "receipt", "m.read", read.id, body={}
        )
        await asyncio.sleep(3 * ACKNOWLEDGE_INTERVAL_S)  # The cursors pass it.
        crash(cairn)
        scene.peer.refused = set()
        await eventually(lambda: any(read.id in str(edu) for edu in scene.peer.edus))


async def test_a_server_that_was_put_out_may_read_up_to_that_event_and_no_further(scene):
    before, room_id = await scene.alice_says("before"), scene.room.id
    await scene.alice.call("POST", "rooms", room_id, "ban", body={"user_id": scene.bob})
    await scene.peer.wait_for_pdu(lambda pdu: pdu["content"].get("membership") == "ban")
    ban = (await scene.alice.state(room_id))["m.room.member", scene.bob]
    after = await scene.alice.send(room_id, text("after"))

    async def statuses(event_id):
        reads = [
            scene.link.read("event", event_id),
            scene.link.read("state_ids", room_id, event_id=event_id),
            scene.link.get_missing_events(room_id, [], [ban, event_id]),
        ]
        return [reply.status for reply in await asyncio.gather(*reads)]

    assert await statuses(before.id) == [200, 200, 200]
    assert await statuses(after) == await statuses("$unknown") == [404, 403, 403]


async def test_nor_does_a_checkpoint_tell_it_of_later_events(cairn, scene):
    said, room_id = [await scene.alice_says(number) for number in range(8)], scene.room.id
    await scene.alice.call("POST", "rooms", room_id, "ban", body={"user_id": scene.bob})
    await scene.alice.send(room_id, text("after"))
    await asyncio.to_thread(cairn.run, "compact", "--room", room_id, "--keep-newest", "0")
    answer = (await scene.link.read("event", said[0].id)).json()[COMPACTED]
    assert ("checkpoint" in answer, answer["checkpoint_ref"]["number"]) == (False, 1)
