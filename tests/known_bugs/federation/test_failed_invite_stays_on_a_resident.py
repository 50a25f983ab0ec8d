"""A server in the room takes our invite, but its answer is lost. The room has no such invite, and
that server is never told. In the control the server is not in the room.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest


@known_bug("stale-invites")
def test_failed_invite_stays_on_a_resident(world):
    cairn = world.serve()
    alice, peer = Member(cairn, "alice"), Guest(world, cairn)
    room, invitee = alice.room(), f"@dan:{peer.name}"
    if not CONTROL:
        peer.handshake(room)
    peer.routes["/v2/invite/"] = lambda path, body: (200, {})
    status, _ = alice.ask("POST", f"/rooms/{q(room)}/invite", {"user_id": invitee})
    need(status == 502, "a failed invite")
    bug_unless(until(lambda: any(pdu.get("state_key") == invitee for pdu in peer.pdus), 8))
