"""A decline times out at the inviter's server. The member then joins, and a second server answers
the repeated decline with a 500. The first server takes it after all. In the control, it does not.
"""

import json

from sim.matrix.events import Event
from tests.federation.conftest import peers
from tests.federation.test_invites_that_go_stale import alice, host, reply, script
from tests.federation.test_overtaken_handshakes import MEMBER, post, resident
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["alice", "host", "peers", "resident", "script"]


@known_bug("handshake-settled-by-guess", strict=False)
async def test_an_acknowledged_join_stands(peers, alice, host, resident, script):
    async def fail(request):
        declines.append(Event.parse(json.loads(request.body), 11))
        return reply(500 if second.name in request.headers["authorization"] else 504, {})

    room, second, declines = host.room, await peers.add_server(), []
    script(send_leave=fail)
    await post(alice, room.id, "leave")
    joined = await alice.ask("POST", f"/_matrix/client/v3/join/{room.id}", {}, via=second.name)
    if joined.status != 200:
        return
    later = room.build(host.server.signer, host.bob, "m.room.message", {"body": "later"})
    assert await host.link.send([*declines[: not CONTROL], later]) == {}
    await alice.sync(0)
    own = (await alice.read(room.id, "state", MEMBER, alice.user_id)).ok()
    bug_if(own["membership"] != "join")
