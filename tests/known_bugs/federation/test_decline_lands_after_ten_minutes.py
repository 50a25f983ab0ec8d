"""A decline keeps timing out at a proxy. Over ten minutes later the member joins, and the decline
lands. She is joined here and not there. In the control she tries to join at once.
"""

import time

import pytest

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


def memberships_after_a_late_decline(world, meanwhile, version=None):
    """Whether she is joined here, and whether there."""
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, fay, late = Member(home, "ada"), Member(far, "fay"), []
    fay.do(room := fay.room("private_chat", version), "invite", ada.id)
    need(until(lambda: room in ada.invites()), "the invite")

    def time_out(request):
        if "/send_leave/" in request.path:
            late.append(request)
            return 504
        return None

    far.gate.rule = time_out
    ada.do(room, "leave")
    meanwhile(ada, fay, room)
    ada.ask("POST", f"/join/{q(room)}?via={far.server_name}", {})
    far.gate.open()
    far.gate.respond(late[0])
    time.sleep(3)
    here = room in ada.ok("GET", "/joined_rooms")["joined_rooms"]
    return here, fay.membership(room, ada.id) == "join"


@known_bug("crossed-handshakes", slow=True)
@pytest.mark.timeout(900)
def test_decline_lands_after_ten_minutes(world):
    here, there = memberships_after_a_late_decline(
        world, lambda *_: time.sleep(0 if CONTROL else 680)
    )
    verdict("the same on both", (here, there), here == there)
