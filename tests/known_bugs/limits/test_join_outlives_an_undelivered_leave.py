"""A member leaves an unanswered join, and another's first join brings the room before that leave
is delivered. In the control, it is delivered at once.
"""

from tests.membership.test_crossing_a_first_join import half_join
from tests.membership.test_servers_agree import agree, members, shown
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("left-join-returns")
def test_a_member_whose_leave_is_undelivered_stays_out(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ada, ben, bob = members(home, home, far)
    leave, others = half_join(ben, room := bob.room(), far), far.gate.rule
    if not CONTROL:
        far.gate.rule = lambda request: 504 if "/send_leave/" in request.path else others(request)
    leave()
    ada.join(room, far)
    got = shown(ben, room)
    far.gate.open()
    agree(ben, bob, room, "leave")
    verdict("leave", got, got == "leave")
