"""A room goes on serving a user's last presence and status after the user has left it, or it has
grown past 16 members.
"""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("stale-presence")
def test_presence_frozen_in_room(world):
    c = world.serve()
    alice, bob, carol = (Member(c, name) for name in ("alice", "bob", "carol"))
    grown, left = alice.room(), carol.room()
    bob.do(grown, "join")
    bob.do(left, "join")

    def put(user, **body):
        return user.ok("PUT", f"/presence/{q(user.id)}/status", body)

    def shown(reader, user):
        found = [
            e["content"]
            for e in reader.sync(fresh=True).get("presence", {}).get("events", [])
            if e["sender"] == user.id
        ]
        return (found[-1]["presence"], found[-1].get("status_msg")) if found else ("offline", None)

    for user in (alice, carol):
        put(user, presence="online", status_msg="at the clinic")
        assert until(lambda: shown(bob, user) == ("online", "at the clinic"), 10)
    for n in range(14 if CONTROL else 15):  # To 16 members, or to 17.
        Member(c, f"member{n}").do(grown, "join")
    if not CONTROL:
        carol.do(left, "leave")
    time.sleep(2)
    for user in (alice, carol):
        put(user, presence="offline")
    time.sleep(5)
    dave = Member(c, "dave")
    dave.do(left, "join")
    got = {
        "alice, whose room grew, to bob": shown(bob, alice),
        "carol, who left, to dave, who joined later": shown(dave, carol),
    }
    print(
        "expected: both are offline with no status, as /presence says:",
        bob.ok("GET", f"/presence/{q(alice.id)}/status"),
        dave.ok("GET", f"/presence/{q(carol.id)}/status"),
    )
    for name, value in got.items():
        print(f"got: a first /sync shows {name}: {value}")
    bug_if(any(value != ("offline", None) for value in got.values()))
