"""A topic's key is found late, and the topic is then in the state of a deeper event beside it.

In the control that event is no deeper.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import OldRoom
from tests.federation.scenes import bodies, text
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("late-verified-state")
async def test_late_state_shows_on_another_fork(cairn, peers, new_user):  # noqa: F811
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    beside = old.say(old.bob, "start")
    late = old.add(old.mod, "m.room.topic", {"topic": "late"}, "")
    for body in range(1 if CONTROL else 2):
        signer, content = old.host.signer, text(body)
        beside = old.room.build(signer, old.bob, "m.room.message", content, parents=[beside])
        old.room.publish(beside)
    old.say(old.bob, "merge")
    (await old.join(alice)).ok()
    assert "start" in await bodies(alice, old.room.id)
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    await alice.history(old.room.id)
    reply = await peers.link(old.host).read("state_ids", old.room.id, event_id=beside.id)
    bug_if(late.id in reply.ok()["pdu_ids"])
