"""The answer to an invite is held up. Its user declines, but his server cannot reach ours, and the
retry is the event that it has ended. In the control he does not decline.
"""

import threading

from tests.known_bugs.rigs.basics import need, q, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("late-invites")
def test_the_retry_is_shown(world):
    home, far = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    ada, dan = Member(home, "ada"), Member(far, "dan")
    room, held, released = ada.room("private_chat"), [], threading.Event()
    world.cleanups.callback(released.set)

    def hold_the_first_answer(request):
        if "/v2/invite/" in request.path and not held:
            held.append(request)
            far.gate.respond(request)
            released.wait()

    far.gate.rule = hold_the_first_answer
    home.gate.rule = lambda request: 502 if "_leave/" in request.path else None
    ada.once("POST", f"/rooms/{q(room)}/invite", {"user_id": dan.id}, timeout=3)
    need(until(lambda: room in dan.invites()), "the first invite")
    if not CONTROL:
        dan.ok("POST", f"/rooms/{q(room)}/leave", {})
    ada.do(room, "invite", dan.id)
    is_shown = until(lambda: room in dan.invites(), 10)
    verdict("an invite", "one" if is_shown else "none", is_shown)
