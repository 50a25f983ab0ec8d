"""A message is redacted while no member of ours is in the room. After their return, a cut comes
before any server gives that history. In the control the servers give it at once.
"""

from contextlib import suppress

from tests.federation.conftest import new_user, peers
from tests.federation.test_hidden_redactions import Scene
from tests.federation.test_serving_history import compact
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.waiting import eventually

__all__ = ["new_user", "peers"]


@known_bug("redaction-while-away-is-missed")
async def test_the_device_is_told(cairn, peers, new_user):
    async def is_told():
        await alice.history(room.id)
        alice.since = token
        timeline = (await alice.sync(0))["rooms"]["join"][room.id]["timeline"]["events"]
        return secret.id in [event.get("redacts") for event in timeline]

    scene = await Scene.set(peers)
    await (alice := await new_user(cairn)).join((room := scene.room).id)
    await peers.link(scene.senders).send([secret := scene.say("a secret")])
    await alice.wait_for_event(room.id, secret.id, 60)
    token = (await alice.sync(0))["next_batch"]
    (await alice.request("POST", f"/rooms/{room.id}/leave", {})).ok()
    await eventually(lambda: "leave" in room.state["m.room.member", alice.user_id].raw.decode())
    scene.redact(scene.moderators, "admin", secret, {})
    scene.say("later")
    scene.moderators.refused = scene.senders.refused = set() if CONTROL else {"backfill"}
    await alice.join(room.id)
    if CONTROL:
        await eventually(is_told, 60)
    for number in range(8):
        await alice.send(room.id, {"msgtype": "m.text", "body": str(number)})
    await compact(cairn, room.id, 2)
    scene.moderators.refused = scene.senders.refused = set()
    with suppress(TimeoutError):
        await eventually(is_told, 5)
    bug_unless(await is_told())
