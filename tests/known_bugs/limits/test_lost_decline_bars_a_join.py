"""An inviter's template makes a decline cite an event that nobody has, and no server takes it.
That may be newer power levels, so even a public room is not joined. The control cites none.
"""

from tests.federation.conftest import peers
from tests.federation.test_invites_that_go_stale import alice, host, script
from tests.federation.test_overtaken_handshakes import decline_in_vain, resident
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["alice", "host", "peers", "resident", "script"]


@known_bug("lost-decline-bars-a-join")
async def test_a_public_room_is_joined(peers, alice, host, resident, script):
    resident.also_cites = [] if CONTROL else ["$" + "A" * 43]
    join = await decline_in_vain(peers, alice, host, resident, script, join_rule="public")
    status = (await join()).status
    assert status in (200, 502)
    bug_unless(status == 200)
