"""A state event is acknowledged and never shown, if nobody gives its parent or the state there.

In the control it is a message.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.scenes import Scene
from tests.federation.test_gaps_and_cuts import forget
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


@known_bug("missing-parent")
async def test_stranded_state_event(cairn, peers, new_user):  # noqa: F811
    scene = await Scene.set(await new_user(cairn), peers)
    forgotten, event = scene.say("forgotten"), scene.say(1) if CONTROL else scene.join("carol")
    forget(scene, forgotten, event, knows_state=False)
    last = scene.say("last")
    assert await scene.link.send([event, last]) == {}
    await scene.alice.wait_for_event(scene.room.id, last.id)
    bug_unless(event.id in [each["event_id"] for each in await scene.alice.history(scene.room.id)])
