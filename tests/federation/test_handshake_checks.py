"""What another server cannot get stored, or signed, through a handshake."""

from urllib.parse import quote

import orjson
import pytest

from sim.matrix.events import Event
from tests.federation.scenes import Scene
from tests.rigs.waiting import eventually


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


def member_event(scene, sender, content, about=None):
    return scene.room.build(
        scene.peer.signer, sender, "m.room.member", content, state_key=about or sender
    )


async def hand_in(scene, endpoint, event):
    path = f"/v2/{endpoint}/{quote(scene.room.id, safe='')}/{quote(event.id, safe='')}"
    return await scene.link.request("PUT", path, event.pdu)


async def test_a_template_needs_our_room_their_user_and_a_shared_version(scene):
    read, room_id = scene.link.read, scene.room.id
    assert (await read("make_join", room_id, "@eve:example.org", ver="12")).status == 403
    assert (await read("make_join", "!none:example.org", scene.bob, ver="12")).status == 404
    reply = (await read("make_join", room_id, scene.bob, ver="9")).json()
    assert (reply["errcode"], reply["room_version"]) == ("M_INCOMPATIBLE_ROOM_VERSION", "12")


async def test_each_endpoint_takes_only_its_own_kind_of_event(scene):
    leave = member_event(scene, scene.bob, {"membership": "leave"})
    kick = member_event(scene, scene.bob, {"membership": "leave"}, scene.alice.user_id)
    for endpoint, event in (
        ("send_join", leave),
        ("send_join", scene.say(0)),
        ("send_leave", kick),
    ):
        assert (await hand_in(scene, endpoint, event)).status == 400
    assert (await hand_in(scene, "send_leave", leave)).ok() == {}


async def test_a_banned_user_cannot_join_at_a_point_before_the_ban(scene):
    eve = scene.peer.user("eve")
    join = member_event(scene, eve, {"membership": "join"})
    await scene.alice.call("POST", "rooms", scene.room.id, "ban", body={"user_id": eve})
    assert (await hand_in(scene, "send_join", join)).status == 403


async def test_naming_our_user_as_authoriser_gets_no_signature(scene):
    allow = [{"type": "m.room_membership", "room_id": await scene.alice.create_room()}]
    rules = {"join_rule": "restricted", "allow": allow}
    rules_id = await scene.alice.set_state(scene.room.id, "m.room.join_rules", rules)
    await eventually(lambda: rules_id in scene.room.events)
    content = {"membership": "join", "join_authorised_via_users_server": scene.alice.user_id}
    join = member_event(scene, scene.peer.user("eve"), content)
    assert (await hand_in(scene, "send_join", join)).status == 403
    assert join.id in await scene.link.send([join])
    assert (await scene.link.read("event", join.id)).status == 404


async def test_a_third_party_invite_in_our_name_is_not_stored(scene):
    eve = scene.peer.user("eve")
    signed = {"mxid": eve, "token": "t", "signatures": {}}
    content = {"membership": "invite", "third_party_invite": {"signed": signed}}
    invite = member_event(scene, scene.alice.user_id, content, eve)
    assert invite.id in await scene.link.send([invite])
    assert (await scene.link.read("event", invite.id)).status == 404


@pytest.mark.parametrize(("is_in_space", "expected"), [(True, 200), (False, 403)])
async def test_a_leave_may_arrive_between_the_two_steps_of_a_rejoin(
    cairn, peers, new_user, is_in_space, expected
):
    scene = await Scene.set(await new_user(cairn), peers)
    space_id = await scene.alice.create_room(preset="public_chat")
    if is_in_space:
        await scene.link.join(space_id, scene.bob)
    allow = [{"type": "m.room_membership", "room_id": space_id}]
    rules = {"join_rule": "restricted", "allow": allow}
    rules_id = await scene.alice.set_state(scene.room.id, "m.room.join_rules", rules)
    await eventually(lambda: rules_id in scene.room.events)
    leave = member_event(scene, scene.bob, {"membership": "leave"})
    offer = (await scene.link.read("make_join", scene.room.id, scene.bob, ver="12")).ok()
    assert await scene.link.send([leave]) == {}
    fields = {key: value for key, value in offer["event"].items() if key != "origin"}
    reply = await hand_in(scene, "send_join", Event.sign(fields, 12, scene.peer.signer))
    assert reply.status == expected


async def test_a_join_that_we_authorise_leaves_room_for_our_key(scene):
    space_id = await scene.alice.create_room(preset="public_chat")
    await scene.link.join(space_id, eve := scene.peer.user("eve"))
    allow = [{"type": "m.room_membership", "room_id": space_id}]
    rules = {"join_rule": "restricted", "allow": allow}
    rules_id = await scene.alice.set_state(scene.room.id, "m.room.join_rules", rules)
    await eventually(lambda: rules_id in scene.room.events)
    offer = (await scene.link.read("make_join", scene.room.id, eve, ver="12")).ok()
    fields = {key: value for key, value in offer["event"].items() if key != "origin"}

    def join_with(size):
        content = fields["content"] | {"filler": "x" * size}
        return Event.sign(fields | {"content": content}, 12, scene.peer.signer)

    largest = 65_536 - len(orjson.dumps(join_with(0).pdu))
    assert (await hand_in(scene, "send_join", join_with(largest - 300))).status == 413
    assert (await hand_in(scene, "send_join", join_with(largest - 1024))).status == 200
