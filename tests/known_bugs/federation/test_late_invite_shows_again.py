"""An invite times out at the proxy of a Synapse that is not in the room. Its retry is declined, and
then the first arrives, and shows as an invite. In the control the first is lost.
"""

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("late-invites")
def test_late_invite_shows_again(world):
    home, peer = world.cairn(), world.gated(world.synapse())
    world.start()
    ada, dan, late = Member(home, "ada"), Member(peer, "dan"), []
    room = ada.room("private_chat")

    def time_out(request):
        if "/v2/invite/" in request.path and not late:
            late.append(request)
            return 504
        return None

    def is_invited():
        return room in dan.sync(100).get("rooms", {}).get("invite", {})

    peer.gate.rule = time_out
    path, body = f"/rooms/{q(room)}/invite", {"user_id": dan.id}
    need(ada.once("POST", path, body)[0] == 502, "a failed invite")
    ada.ok("POST", path, body)
    need(until(is_invited), "the second invite")
    dan.do(room, "leave")
    need(ada.membership(room, dan.id) == "leave", "the decline")
    if not CONTROL:
        need(peer.gate.respond(late[0])[0] == 200, "the late invite's answer")
    bug_if(until(is_invited, 5 if CONTROL else 60))
