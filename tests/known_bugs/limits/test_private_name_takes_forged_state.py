"""A server with a private name and default settings joins through a host that has made up the key
and a topic of a server that is gone. The control names a notary.
"""

import asyncio
import json

from tests.federation.dead_servers import OldRoom
from tests.federation.hosted import peers_of
from tests.rigs.basics import until
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import Member
from tests.rigs.web import JSON, Listener


class Notary(Listener):
    def respond(self, request):
        return 200, b'{"server_keys":[]}', JSON


@known_bug("private-name-takes-forged-state")
async def test_the_forged_topic_is_left_out(world):
    home = world.cairn({"federation.notaries": json.dumps([Notary(world).name])} if CONTROL else {})
    world.start()
    alice = Member(home)
    with peers_of(home) as peers:
        old = await OldRoom.hosted(peers)
        old.host.known_keys.append(old.gone.signer)
        with old.forging() as made_up:
            old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
        old.host.known_keys.append(made_up)
        await asyncio.to_thread(alice.join, old.room.id)
        bug_if(
            await asyncio.to_thread(until, lambda: alice.state_content(old.room.id, "m.room.topic"))
        )
