"""A server signs so slowly that a task sends one of a new room's invites beside the request."""

import threading

from tests.moderation.moderating import newcomer
from tests.rigs.basics import until


def test_a_new_room_has_its_invites_at_the_reply(world):
    far, home = world.gated(world.cairn()), world.cairn()
    world.start()
    alice, guests = newcomer(home), [newcomer(far).id for _ in range(2)]
    asked, has_reply = [], threading.Event()

    def sign_slowly(request):
        """Each is answered only once the other front has had its chance to overtake it."""
        if "/invite/" in request.path:
            asked.append(request.path)
            if request.path == asked[0]:
                until(lambda: len(set(asked)) == 2, 20)
            else:
                has_reply.wait(3)

    far.gate.rule = sign_slowly
    status, reply = alice.once("POST", "/createRoom", {"invite": guests}, timeout=180)
    assert status == 200, reply
    state = alice.ok("GET", f"/rooms/{reply['room_id']}/state")
    has_reply.set()
    assert sum(event["content"].get("membership") == "invite" for event in state) == 2
