"""After Complement's `TestSyncOmitsStateChangeOnFilteredEvents`: a join comes late, and a filter
leaves out the event after it. In the control the join comes on time.
"""

from urllib.parse import quote

from tests.federation.conftest import new_user, peers
from tests.federation.scenes import Scene, text
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["new_user", "peers"]


@known_bug("conformance-failures")
async def test_it_comes_under_state(cairn, peers, new_user):
    async def deliver():
        assert await scene.link.send([join]) == {}
        await alice.wait_for_event(room_id, join.id)

    scene = await Scene.set(alice := await new_user(cairn), peers)
    room_id, join = scene.room.id, scene.join("carol")
    if CONTROL:
        await deliver()
    await alice.send(room_id, text("shown"))
    if not CONTROL:
        await deliver()
    await alice.call("PUT", "rooms", room_id, "send", "unwanted", "1", body={})
    wanted = '{"room": {"timeline": {"not_types": ["unwanted"], "limit": 1}}}'
    reply = (await alice.request("GET", f"/sync?filter={quote(wanted)}")).ok()
    state = reply["rooms"]["join"][room_id]["state"]["events"]
    bug_unless(join.id in [event["event_id"] for event in state])
