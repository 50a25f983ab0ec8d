"""A join is held on its way to the room's server, while its client hangs up and declines the
invite. It then lands, and she is joined here after all. In the control the hold is at `make_join`.
"""

import threading

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("crossed-handshakes")
def test_slow_join_undoes_a_decline(world):
    home, far = world.cairn(), world.gated(world.cairn())
    world.start()
    ada, fay = Member(home, "ada"), Member(far, "fay")
    fay.do(room := fay.room(), "invite", ada.id)
    need(until(lambda: room in ada.invites()), "the invite")
    held, released = [], threading.Event()
    world.cleanups.callback(released.set)

    def hold(request):
        if ("/make_join/" if CONTROL else "/send_join/") in request.path and not held:
            held.append(request)
            released.wait()

    def is_joined():
        here = room in ada.ok("GET", "/joined_rooms")["joined_rooms"]
        return here or fay.membership(room, ada.id) == "join"

    far.gate.rule = hold
    need(ada.once("POST", f"/rooms/{q(room)}/join", {}, timeout=3)[0] == 0, "the hang-up")
    need(until(lambda: held), "the held join")
    ada.ok("POST", f"/rooms/{q(room)}/leave", {})
    need(fay.membership(room, ada.id) == "leave", "the decline")
    released.set()
    need(until(lambda: hasattr(held[0], "status")), "the late join's answer")
    got = until(is_joined, 10 if CONTROL else 60)
    verdict("joined nowhere", (got, fay.membership(room, ada.id)), not got)
