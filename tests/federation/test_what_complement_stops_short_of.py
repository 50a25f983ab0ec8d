"""Complement's tests of these fail on how Cairn asks or words things, before their real checks."""

from urllib.parse import quote

import pytest

from tests.federation.scenes import Scene, bodies, text


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


async def shown(scene):
    return [event["event_id"] for event in await scene.alice.history(scene.room.id)]


async def test_state_whose_auth_chain_has_a_hole_is_not_taken(scene, peers):
    """After `TestCorruptedAuthChain`: each name cites the last, and nobody gives the second."""
    room, signer, bob = scene.room, scene.peer.signer, scene.bob
    join = room.state["m.room.member", bob]
    auth = room.auth_events(bob, "m.room.message", {}, None)
    first, lost, *beyond = [
        room.add(signer, bob, "m.room.member", {"membership": "join", "displayname": name}, bob)
        for name in "ABCDE"
    ]
    parent = room.build(signer, bob, "m.room.message", text("parent"), auth=auth)
    child = room.build(signer, bob, "m.room.message", text("child"), parents=[parent], auth=auth)
    room._state_before[child.id] = room._state_before[parent.id] = room.state_before(child.id)
    room.events.pop(parent.id)
    scene.peer.lacks |= {lost.id}
    scene.peer.refused = {"get_missing_events", "backfill", "state", "event_auth"}
    assert await scene.link.send([child]) == {}
    await scene.alice.wait_for_event(room.id, child.id)
    assert peers.commons.requests["state_ids"] and peers.commons.requests["event"] > len(beyond)
    assert (await scene.alice.state(room.id))["m.room.member", bob] in (join.id, first.id)
    assert not {event.id for event in beyond} & set(await shown(scene))


async def test_a_missing_parent_with_a_float_is_not_shown(scene):
    """After `TestOutboundFederationIgnoresMissingEventWithBadJSONForRoomVersion6`."""
    scene.room.add(scene.peer.signer, scene.bob, "m.room.message", text("bad") | {"n": 1.1})
    child = scene.say("child")
    assert await scene.link.send([child]) == {}
    await scene.alice.wait_for_event(scene.room.id, child.id)
    assert await bodies(scene.alice, scene.room.id) == ["child"]


async def test_a_filtered_sync_has_the_state_of_a_late_fork(scene):
    """After `TestSyncOmitsStateChangeOnFilteredEvents`."""
    late = scene.join("carol")
    for body in ("one", "two"):
        await scene.alice.send(scene.room.id, text(body))
    assert await scene.link.send([late]) == {}
    await scene.alice.wait_for_event(scene.room.id, late.id)
    await scene.alice.call("PUT", "rooms", scene.room.id, "send", "unwanted", "1", body={})
    wanted = '{"room": {"timeline": {"not_types": ["unwanted"], "limit": 1}}}'
    reply = (await scene.alice.request("GET", f"/sync?filter={quote(wanted)}")).ok()
    news = reply["rooms"]["join"][scene.room.id]
    given = news["state"]["events"] + news["timeline"]["events"]
    assert [event["event_id"] for event in given].count(late.id) == 1
