"""A member leaves an unanswered join after another member's first join is signed.
The leave follows a message that is slow to arrive. In the control, the leave comes first.
"""

from tests.membership.test_crossing_a_first_join import half_join
from tests.membership.test_servers_agree import agree, members, shown
from tests.rigs.basics import need, q
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import text

FETCHES = "/get_missing_events/", "/backfill/", "/event/", "/state"


@known_bug("left-join-returns")
def test_a_member_who_left_during_a_first_join_stays_out(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ada, ben, bob = members(home, home, far)
    home.gate.rule = lambda request: 504 if "/send/" in request.path else None
    leave, others = half_join(ben, room := bob.room(), far), far.gate.rule

    def leave_after_a_message():
        bob.say(room)
        leave()

    def rule(request):
        if "/send_join/" in request.path and ada.id.encode() in request.body and not CONTROL:
            return leave_after_a_message()
        return 504 if any(part in request.path for part in FETCHES) else others(request)

    far.gate.rule = rule
    if CONTROL:
        leave_after_a_message()
    ada.join(room, far)
    need(bob.membership(room, ben.id) == "leave", "the leave")
    status, _ = ben.ask("PUT", f"/rooms/{q(room)}/send/m.room.message/1", text("hi"))
    got = shown(ben, room), status
    home.gate.open()
    far.gate.open()
    agree(ben, ada, room, "leave")
    agree(ben, bob, room, "leave")
    verdict(("leave", 403), got, got == ("leave", 403))
