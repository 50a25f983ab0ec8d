"""The server through which we join forges an event of a dead server, and nobody else can be asked.

In the control: it offers no key for the forgery.
"""

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.dead_servers import OldRoom
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("forged-at-join")
async def test_joins_server_forges_a_dead_servers_event(cairn, peers, new_user):  # noqa: F811
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    with old.forging() as made_up:
        old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
    old.host.known_keys += [old.gone.signer] if CONTROL else [old.gone.signer, made_up]
    (await old.join(alice)).ok()
    bug_if(("m.room.topic", "") in await alice.state(old.room.id))
