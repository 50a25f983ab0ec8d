"""A copy of an invite arrives after 16 later ones have come and ended. The control has 15."""

from tests.federation.conftest import peers
from tests.federation.test_invites_that_go_stale import alice, host, shown_as
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug

__all__ = ["alice", "host", "peers"]


@known_bug("handshakes-are-forgotten")
async def test_it_stays_ended(alice, host):
    reasons = map(str, range(16 if CONTROL else 17))
    invites = [await host.offer(host.member(alice, "invite", reason=each)) for each in reasons]
    await host.link.send([host.member(alice, "leave")])
    await host.offer(invites[0])
    bug_if(await shown_as(alice, host.room.id))
