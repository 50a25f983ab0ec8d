"""A decline is held on its way to the room's server, and its client hangs up. Another member joins,
so the invite is then accepted with no handshake. The decline lands, and puts her out there.
In the control the hold is at `make_leave`.
"""

import threading

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("crossed-handshakes")
def test_slow_decline_undoes_a_later_join(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, zoe, fay = Member(home, "ada"), Member(home, "zoe"), Member(far, "fay")
    fay.do(room := fay.room("private_chat"), "invite", ada.id)
    fay.do(room, "invite", zoe.id)
    need(until(lambda: room in ada.invites()), "the invite")
    held, released = [], threading.Event()
    world.cleanups.callback(released.set)

    def hold(request):
        if ("/make_leave/" if CONTROL else "/send_leave/") in request.path and not held:
            held.append(request)
            released.wait()

    far.gate.rule = hold
    need(ada.once("POST", f"/rooms/{q(room)}/leave", {}, timeout=3)[0] == 0, "the hang-up")
    need(until(lambda: held), "the held decline")
    zoe.join(room, far)
    ada.ok("POST", f"/rooms/{q(room)}/join", {})
    said = ada.say(room)
    need(until(lambda: fay.sees(room, said)), "her message")
    released.set()
    need(until(lambda: hasattr(held[0], "status")), "the late decline's answer")
    until(lambda: fay.membership(room, ada.id) != "join", 10)
    there = fay.membership(room, ada.id)
    verdict("join", there, there == "join")
