"""A server signs so slowly that a task sends one of a new room's invites beside the request."""

import threading
from concurrent.futures import ThreadPoolExecutor

from cairn.services.rooms.first_invites import INVITES_AT_ONCE
from tests.known_bugs.steps import pair
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import until


def test_a_new_room_has_its_invites_at_the_reply(world):
    far, home = world.gated(world.cairn()), world.cairn()
    world.start()
    alice, guests = newcomer(home), [newcomer(far).id for _ in range(INVITES_AT_ONCE + 1)]
    asked, has_reply = [], threading.Event()

    def sign_slowly(request):
        """Each is answered only once the other front has had its chance to overtake it."""
        if "/invite/" in request.path:
            asked.append(request.path)
            if request.path in asked[:INVITES_AT_ONCE]:
                until(lambda: len(set(asked)) == len(guests), 20)
            else:
                has_reply.wait(3)

    far.gate.rule = sign_slowly
    status, reply = alice.once("POST", "/createRoom", {"invite": guests}, timeout=180)
    assert status == 200, reply
    state = alice.ok("GET", f"/rooms/{reply['room_id']}/state")
    has_reply.set()
    assert sum(event["content"].get("membership") == "invite" for event in state) == len(guests)


def test_a_cutover_among_forty_invites_gives_one_room_with_them_all(world):
    far = world.gated(world.cairn())
    old, new = pair(world, {})
    operator, alice = Operator(far), newcomer(old)
    guests = [f"@guest{number}:{far.server_name}" for number in range(40)]
    for guest in guests:
        operator.ask("PUT", f"{ADMIN}/v2/users/{guest}", {})
    old.must("move", "start", "--to", new.data)
    asked, has_moved = set(), threading.Event()

    def hold_the_rest(request):
        if "/invite/" in request.path:
            asked.add(request.path)
            if len(asked) > 5:
                has_moved.wait(120)

    far.gate.rule = hold_the_rest
    with ThreadPoolExecutor(1) as pool:
        creating = pool.submit(alice.once, "POST", "/createRoom", {"invite": guests}, timeout=240)
        try:
            assert until(lambda: len(asked) > 5, 60)
            old.must("move", "cutover", "--force")
        finally:
            has_moved.set()
    status, reply = creating.result()
    assert status == 200, reply
    assert alice.ok("GET", "/joined_rooms")["joined_rooms"] == [reply["room_id"]]
    members = alice.ok("GET", f"/rooms/{reply['room_id']}/members?membership=invite")["chunk"]
    assert sorted(event["state_key"] for event in members) == sorted(guests)
