"""The server through which we join forges an event of a dead server, and with an accomplice it
outvotes an honest one. In the control it has none.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import MEMBER, OldRoom
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("forged-at-join")
async def test_joins_server_outnumbers_a_witness(cairn, peers, new_user):  # noqa: F811
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    honest, *accomplices = [await peers.add_server() for _ in range(1 if CONTROL else 2)]
    for server in honest, *accomplices:
        user = server.user("carol")
        old.room.add(server.signer, user, MEMBER, {"membership": "join"}, user)
    with old.forging() as made_up:
        honest.lacks.add(old.add(old.mod, "m.room.topic", {"topic": "forged"}, "").id)
    for server in old.host, *accomplices:
        server.known_keys += [old.gone.signer, made_up]
    (await old.join(alice)).ok()
    bug_if(("m.room.topic", "") in await alice.state(old.room.id))
