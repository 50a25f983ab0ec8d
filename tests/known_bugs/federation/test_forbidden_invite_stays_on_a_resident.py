"""A server in the room takes our invite, but the room no longer allows it by then. That server is
never told. In the control the server is not in the room.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.peers import Guest, redacted


@known_bug("stale-invites")
def test_forbidden_invite_stays_on_a_resident(world):
    cairn = world.serve()
    alice, peer = Member(cairn, "alice"), Guest(world, cairn)
    room, invitee, carol = alice.room(), f"@dan:{peer.name}", Member(cairn, "carol")
    levels = alice.ok("GET", f"/rooms/{q(room)}/state/m.room.power_levels/")
    alice.put_state(room, "m.room.power_levels", levels | {"invite": 0}, "")
    carol.join(room, cairn)
    if not CONTROL:
        peer.handshake(room)

    def take(path, body):
        alice.ok("POST", f"/rooms/{q(room)}/ban", {"user_id": carol.id})
        return 200, {"event": {"signatures": peer.sign(redacted(body["event"], 11))}}

    peer.routes["/v2/invite/"] = take
    status, _ = carol.ask("POST", f"/rooms/{q(room)}/invite", {"user_id": invitee})
    need(status == 403, "a failed invite")
    bug_unless(until(lambda: any(pdu.get("state_key") == invitee for pdu in peer.pdus), 8))
