"""A member declines while the room's server takes no leave, and another member of ours then joins.
The room's state brings the invite back. In the control the decline arrives first.
"""

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("crossed-handshakes")
def test_the_decline_stands(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, zoe, fay = Member(home, "ada"), Member(home, "zoe"), Member(far, "fay")
    fay.do(room := fay.room("private_chat"), "invite", ada.id)
    fay.do(room, "invite", zoe.id)
    need(until(lambda: room in ada.invites()), "the invite")
    far.gate.rule = lambda request: 502 if "_leave/" in request.path and not CONTROL else None
    ada.ok("POST", f"/rooms/{room}/leave", {})
    zoe.join(room, far)
    has_returned = until(lambda: room in ada.invites(), 10)
    verdict("no invite", "the invite" if has_returned else "none", not has_returned)
