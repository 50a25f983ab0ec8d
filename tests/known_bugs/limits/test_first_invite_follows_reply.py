"""A cutover comes while a slow server signs a new room's 40 invites. The control rehearses it."""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_bugs.steps import pair
from tests.moderation.moderating import newcomer
from tests.rigs.basics import need, until
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("first-invite-follows-reply", strict=False, slow=True)
def test_a_new_room_has_its_invites_at_the_reply(world):
    far, asked = world.gated(world.cairn()), []
    old, new = pair(world, {})
    alice, guests = newcomer(old), [newcomer(far).id for _ in range(40)]
    old.must("move", "start", "--to", new.data)

    def sign_slowly(request):
        if "/invite/" in request.path:
            time.sleep(1)
            asked.append(request)

    far.gate.rule = sign_slowly
    with ThreadPoolExecutor() as pool:
        request = pool.submit(alice.once, "POST", "/createRoom", {"invite": guests}, timeout=180)
        need(until(lambda: asked, 30), "the first invite")
        old.must("move", "cutover", *["--rehearse"] * CONTROL)
        status, reply = request.result()
    need(status == 200, f"the room: {reply}")

    def invited():
        state = alice.ok("GET", f"/rooms/{reply['room_id']}/state")
        return sum(event["content"].get("membership") == "invite" for event in state)

    got = invited()
    need(until(lambda: invited() == 40, 180), "the late invites")
    verdict(40, got, got == 40)
