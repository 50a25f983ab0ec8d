"""An invite that is withdrawn while its user is accepting it stays in their /sync, although the
withdrawal got a 200.

An invite that is withdrawn while its user accepts it stays in their /sync, although the withdrawal
got a 200. In the control: it is withdrawn just before the join.
"""

import time

from tests.known_bugs.rigs.basics import need, until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import Member


@known_bug("crossed-invites", strict=False, slow=True)
def test_withdrawal_lost_in_failed_join(world):
    home, away = world.gated(world.cairn()), world.gated(world.cairn())
    world.start()
    carol, bob = Member(home, "carol"), Member(away, "bob")
    room = bob.room("private_chat")
    bob.do(room, "invite", carol.id)
    need(until(lambda: room in carol.invites(), 30), "the invite")

    def taken():
        return [
            each
            for each in home.gate.sends()
            if b'"membership":"leave"' in each.body and each.status == 200
        ]

    def withdraw():
        bob.do(room, "kick", carol.id)
        until(taken, 5, 0.05)

    if CONTROL:
        withdraw()
    else:  # Between make_join and send_join.
        once = [withdraw]
        away.gate.rule = lambda request: (
            once.pop()() if "/send_join/" in request.path and once else None
        )
    began = time.time()
    print("the join:", carol.try_join(room, away), f"after {time.time() - began:.0f} s")
    print(
        "the answer to the withdrawal:",
        need(until(taken, 30), "a 200 for the withdrawal")[0].reply.decode(),
    )
    need(bob.membership(room, carol.id) == "leave", "the withdrawal at the peer")

    def look():
        return [
            section
            for section, rooms in carol.sync_since().get("rooms", {}).items()
            if room in rooms and section != "leave"
        ]

    until(lambda: not look(), 60, 1)
    verdict(
        "carol is neither invited nor joined",
        f"her /sync has the room under {(got := look())}",
        not got,
    )
