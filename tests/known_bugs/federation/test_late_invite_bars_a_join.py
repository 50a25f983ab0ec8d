"""An invite times out at the proxy of a Synapse that is in the room. A different one succeeds, and
then the first arrives. Its user cannot join. In the control the second is the same invite.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("late-invites")
def test_late_invite_bars_a_join(world):
    home, peer = world.cairn(), world.gated(world.synapse())
    world.start()
    ada, bob, dan = Member(home, "ada"), Member(peer, "bob"), Member(peer, "dan")
    ada.do(room := ada.room("private_chat"), "invite", bob.id)
    bob.join(room, home)
    late = []

    def time_out(request):
        if "/v2/invite/" in request.path and not late:
            late.append(request)
            return 504
        return None

    peer.gate.rule = time_out
    path, body = f"/rooms/{q(room)}/invite", {"user_id": dan.id}
    need(ada.once("POST", path, body)[0] == 502, "a failed invite")
    ada.ok("POST", path, body if CONTROL else body | {"reason": "Again"})
    need(until(lambda: bob.membership(room, dan.id) == "invite"), "the second invite")
    need(peer.gate.respond(late[0])[0] == 200, "the late invite's answer")
    status, _ = dan.try_join(room, home)
    verdict(200, status, status == 200)
