"""A remote member's leave of our restricted room arrives between `make_join` and `send_join`.

They are in the allowed room, and get a 403. In the control the leave arrives first.
"""

from sim.matrix.events import Event
from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import Scene
from tests.federation.test_handshake_checks import hand_in, member_event
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rigs.waiting import eventually


@known_bug("restricted-rejoin")
async def test_rejoin_crosses_its_leave(cairn, peers, new_user):  # noqa: F811
    scene = await Scene.set(await new_user(cairn), peers)
    space_id = await scene.alice.create_room(preset="public_chat")
    await scene.link.join(space_id, scene.bob)
    allow = [{"type": "m.room_membership", "room_id": space_id}]
    rules = {"join_rule": "restricted", "allow": allow}
    rules_id = await scene.alice.set_state(scene.room.id, "m.room.join_rules", rules)
    await eventually(lambda: rules_id in scene.room.events)
    leave = member_event(scene, scene.bob, {"membership": "leave"})
    if CONTROL:
        need(await scene.link.send([leave]) == {}, "the leave")
    offer = (await scene.link.read("make_join", scene.room.id, scene.bob, ver="12")).ok()
    need(await scene.link.send([leave]) == {}, "the leave")
    fields = {key: value for key, value in offer["event"].items() if key != "origin"}
    reply = await hand_in(scene, "send_join", Event.sign(fields, 12, scene.peer.signer))
    verdict(200, reply.status, reply.status == 200)
