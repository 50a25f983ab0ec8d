"""A decline cannot reach the room's server yet, and the same invite is made again there. It is
taken for a repeat, and the decline then ends it. In the control the decline arrives first.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("crossed-handshakes")
def test_the_second_invite_is_shown(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, fay = Member(home, "ada"), Member(far, "fay")
    fay.do(room := fay.room("private_chat"), "invite", ada.id)
    need(until(lambda: room in ada.invites()), "the invite")
    far.gate.rule = lambda request: 502 if "/send_leave/" in request.path and not CONTROL else None
    ada.ok("POST", f"/rooms/{room}/leave", {})
    fay.do(room, "invite", ada.id)
    far.gate.rule = lambda request: None
    until(lambda: room in ada.invites() or fay.membership(room, ada.id) == "leave")
    verdict("an invite", fay.membership(room, ada.id), room in ada.invites())
