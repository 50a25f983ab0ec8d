"""With no notary, a witness lacks a dead server's true topic at our join, and then dies too.
In the control it has the topic.
"""

import asyncio

from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.conftest import new_user
from tests.federation.dead_servers import MEMBER, OldRoom
from tests.federation.test_objections_to_keys import impatient, shows_topic_after_a_search
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["impatient", "new_user"]


@known_bug("dead-objector-bars-key")
async def test_the_topic_comes_in_the_end(impatient, authority, new_user):
    with Federation(authority.issue(), Target.of(impatient)) as peers:
        alice, old = await new_user(impatient), await OldRoom.hosted(peers)
        carol = (witness := await peers.add_server()).user("carol")
        old.room.add(witness.signer, carol, MEMBER, {"membership": "join"}, carol)
        topic = old.add(old.mod, "m.room.topic", {"topic": "true"}, "")
        if not CONTROL:
            witness.lacks |= {topic.id, old.room.state[MEMBER, old.mod].id}
        old.host.known_keys.append(old.gone.signer)
        (await old.join(alice)).ok()
        await asyncio.to_thread(impatient.stop)
        peers.kill(witness)
        bug_unless(await shows_topic_after_a_search(impatient, old, alice))
